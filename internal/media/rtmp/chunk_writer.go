package rtmp

import (
	"bufio"
	"encoding/binary"
	"net"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/flv"
)

const (
	// sendTimeout applies to each write, which is at most one chunk. As for HTTP, a peer thus stays connected at 70 kbit/s.
	sendTimeout = 30 * time.Second
	// sendBufferBytes holds an average frame of a 6 Mbps stream.
	sendBufferBytes = 32 << 10
)

// chunkWriter splits messages into chunks of outputChunkBytes as their bytes arrive. gortmplib's writer needs
// a copy of the whole message, which would cost each reader the size of the largest frame.
type chunkWriter struct {
	buffer   *bufio.Writer
	streamID uint32
	// lastMilliseconds has the time of the last message of each chunk stream.
	lastMilliseconds map[byte]uint32
	header           []byte
	// continuationHeader precedes each further chunk of the current message. The current chunk has freeBytes left.
	continuationHeader []byte
	freeBytes          int
}

// deadlineWriter gives each write sendTimeout.
type deadlineWriter struct{ conn net.Conn }

func (w deadlineWriter) Write(data []byte) (int, error) {
	_ = w.conn.SetWriteDeadline(time.Now().Add(sendTimeout)) // If the connection is closed, the write fails too.
	return w.conn.Write(data)
}

func newChunkWriter(conn net.Conn) *chunkWriter {
	return &chunkWriter{buffer: bufio.NewWriterSize(deadlineWriter{conn}, sendBufferBytes), streamID: publishStreamID, lastMilliseconds: map[byte]uint32{}}
}

// writeMessage writes the body of tag, and then sample unless that is nil.
func (w *chunkWriter) writeMessage(tag flv.Tag, sample *demux.Frame) error {
	bodyBytes := len(tag.Body)
	if sample != nil {
		bodyBytes += sample.CountSampleBytes()
	}
	w.writeHeader(tag, bodyBytes)
	_, err := w.Write(tag.Body)
	if err != nil || sample == nil {
		return err
	}
	return sample.WriteSample(w)
}

// writeHeader prefers a relative time, because peers disagree on the extended timestamps that absolute ones need after 4.6 hours.
func (w *chunkWriter) writeHeader(tag flv.Tag, bodyBytes int) {
	// The writer of the dialog uses none of these chunk streams, whose headers depend on earlier ones.
	const audioChunkStreamID, videoChunkStreamID, dataChunkStreamID = 6, 7, 8
	const relativeFormat, continuationFormat = 1 << 6, 3 << 6
	id := byte(dataChunkStreamID)
	switch tag.Type {
	case flv.TypeAudio:
		id = audioChunkStreamID
	case flv.TypeVideo:
		id = videoChunkStreamID
	}
	last, hasLast := w.lastMilliseconds[id]
	firstByte, timestamp, isRelative := id, tag.Milliseconds, hasLast && tag.Milliseconds >= last
	if isRelative {
		firstByte, timestamp = relativeFormat|id, tag.Milliseconds-last
	}
	w.header = binary.BigEndian.AppendUint32(w.header[:0], uint32(firstByte)<<24|min(timestamp, extendedTimestampMarker))
	w.header = binary.BigEndian.AppendUint32(w.header, uint32(bodyBytes)<<8|uint32(tag.Type))
	if !isRelative {
		w.header = binary.LittleEndian.AppendUint32(w.header, w.streamID)
	}
	w.continuationHeader = append(w.continuationHeader[:0], continuationFormat|id)
	if timestamp >= extendedTimestampMarker {
		w.header, w.continuationHeader = binary.BigEndian.AppendUint32(w.header, timestamp), binary.BigEndian.AppendUint32(w.continuationHeader, timestamp)
	}
	w.lastMilliseconds[id], w.freeBytes = tag.Milliseconds, outputChunkBytes
	_, _ = w.buffer.Write(w.header) // buffer keeps its error.
}

// reserveBytes returns how many of byteCount further bytes fit the current chunk, after it has started one if needed.
func (w *chunkWriter) reserveBytes(byteCount int) int {
	if w.freeBytes == 0 {
		_, _ = w.buffer.Write(w.continuationHeader) // buffer keeps its error.
		w.freeBytes = outputChunkBytes
	}
	byteCount = min(byteCount, w.freeBytes)
	w.freeBytes -= byteCount
	return byteCount
}

// Write continues the body of the current message.
func (w *chunkWriter) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		var count int
		count, err = w.buffer.Write(data[writtenBytes:][:w.reserveBytes(len(data)-writtenBytes)])
		writtenBytes += count
	}
	return writtenBytes, err
}

// WriteByte continues the body of the current message.
func (w *chunkWriter) WriteByte(value byte) error {
	w.reserveBytes(1)
	return w.buffer.WriteByte(value)
}
