package quicsocket

import (
	"io"
	"sync"
)

// sendBufferBytes holds the receipts for a connection whose path has failed, until its read times out.
const sendBufferBytes = 128 << 10

// sendBuffer gives a stream the send buffer of a TCP socket. quic-go buffers only one packet beyond its
// congestion window, and a blocked write would delay the acks on the other connections of an attempt.
type sendBuffer struct {
	stream io.Writer

	mutex sync.Mutex
	// changed is signaled when unsent shrinks or err is set.
	changed   sync.Cond
	unsent    []byte
	isSending bool
	err       error
}

func newSendBuffer(stream io.Writer) *sendBuffer {
	b := &sendBuffer{stream: stream}
	b.changed.L = &b.mutex
	return b
}

// Write blocks only while the buffer is full. It returns the error of an earlier write to the stream, such as a timeout.
func (b *sendBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.err == nil && len(b.unsent) >= sendBufferBytes {
		b.changed.Wait()
	}
	if b.err != nil {
		return 0, b.err
	}
	b.unsent = append(b.unsent, data...)
	if !b.isSending {
		b.isSending = true
		go b.sendBytes()
	}
	return len(data), nil
}

func (b *sendBuffer) sendBytes() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.err == nil && len(b.unsent) > 0 {
		data := b.unsent
		b.mutex.Unlock()
		byteCount, err := b.stream.Write(data)
		b.mutex.Lock()
		b.unsent, b.err = b.unsent[:copy(b.unsent, b.unsent[byteCount:])], err
		b.changed.Broadcast()
	}
	b.isSending = false
}
