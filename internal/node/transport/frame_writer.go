package transport

import "slices"

const (
	// encryptThresholdBytes keeps encoded frames in the CPU cache until they are encrypted.
	encryptThresholdBytes = 32 << 10
	// From minUncopiedBytes on, a body or tail is encrypted where it is, in records of its own.
	minUncopiedBytes = 4 << 10
)

// frameWriter encrypts frames into the batch of one connection. Small ones share a record.
type frameWriter struct {
	connection *connection
	pool       *bufferPool
	buffer     *[]byte
	plaintext  []byte
	err        error
}

func startFrameWriter(connection *connection) frameWriter {
	pool := getBufferPool(connection.lane)
	connection.socket.beginBatch(pool)
	buffer := pool.getBuffer()
	return frameWriter{connection: connection, pool: pool, buffer: buffer, plaintext: (*buffer)[:0]}
}

// getBodyBuffer returns an empty slice at the position of the next body, so that addFrame need not move it.
func (w *frameWriter) getBodyBuffer() []byte {
	w.plaintext = slices.Grow(w.plaintext, frameHeaderBytes)
	return w.plaintext[len(w.plaintext):][frameHeaderBytes:frameHeaderBytes]
}

// addFrame keeps no reference to the frame's data.
func (w *frameWriter) addFrame(added *frame) {
	w.plaintext = added.appendHeader(w.plaintext)
	w.addPart(added.body)
	w.addPart(added.tail)
	if len(w.plaintext) >= encryptThresholdBytes {
		w.encryptPlaintext()
	}
}

func (w *frameWriter) addPart(part []byte) {
	if len(part) < minUncopiedBytes {
		w.plaintext = append(w.plaintext, part...)
		return
	}
	w.encryptPlaintext()
	w.encryptBytes(part)
}

func (w *frameWriter) encryptPlaintext() {
	w.encryptBytes(w.plaintext)
	w.plaintext = w.plaintext[:0]
}

func (w *frameWriter) encryptBytes(data []byte) {
	switch c := w.connection; {
	case w.err != nil || len(data) == 0:
	case c.sendCipher != nil:
		w.err = c.socket.writeSealed(c.sendCipher, data)
	default:
		_, w.err = c.tls.Write(data)
	}
}

// finish completes the batch, and returns the first error.
func (w *frameWriter) finish() error {
	w.encryptPlaintext()
	w.pool.putBuffer(w.buffer)
	return w.err
}
