package dial

import (
	"bufio"
	"context"
	"sync"

	"github.com/covey-live/baton/protocol"
)

// Buffers belong to a connection only while it sends a frame.
var (
	writerPool  = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}
	messagePool = sync.Pool{New: func() any { return new([]byte) }}
)

// Socket exchanges ingest frames over an upgraded link. One goroutine may send while one receives.
type Socket struct {
	codec frameCodec
	// peeked is the result of the next ReceiveFrame, if PeekFrame has started to read it.
	peeked *peekedFrame
}

// frameCodec is the framing of one transport.
type frameCodec interface {
	// writeFrames may use buffer.
	writeFrames(buffer *[]byte, frames []protocol.Frame) error
	readFrame() (protocol.Frame, error)
	// close follows that of the link's transport.
	close()
}

type peekedFrame struct {
	ready chan struct{}
	frame protocol.Frame
	err   error
}

// Upgrade sets l.Socket. The request carries first, a Hello or a Join, unless it is nil.
func (l *Link) Upgrade(ctx context.Context, stream string, first protocol.Frame) error {
	if l.QUIC != nil {
		return l.openQUICStream(stream, first)
	}
	return l.openWebSocket(ctx, stream, first)
}

// SendFrame passes small frames to the transport in one write.
func (s *Socket) SendFrame(frames ...protocol.Frame) error {
	buffer := messagePool.Get().(*[]byte)
	defer messagePool.Put(buffer)
	return s.codec.writeFrames(buffer, frames)
}

// PeekFrame returns a channel that is closed once ReceiveFrame would not block. A caller that stops
// waiting may pass the socket to another receiver. The read ends when the link is closed.
func (s *Socket) PeekFrame() <-chan struct{} {
	if s.peeked == nil {
		peeked := &peekedFrame{ready: make(chan struct{})}
		s.peeked = peeked
		go func() {
			defer close(peeked.ready)
			peeked.frame, peeked.err = s.codec.readFrame()
		}()
	}
	return s.peeked.ready
}

// ReceiveFrame blocks until a frame arrives or the link is closed.
func (s *Socket) ReceiveFrame() (protocol.Frame, error) {
	peeked := s.peeked
	if peeked == nil {
		return s.codec.readFrame()
	}
	<-peeked.ready
	s.peeked = nil
	return peeked.frame, peeked.err
}
