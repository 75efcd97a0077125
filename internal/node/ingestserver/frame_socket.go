package ingestserver

import (
	"context"
	"io"

	"github.com/coder/websocket"

	"github.com/covey-live/baton/protocol"
)

// frameSocket is the framing of an encoderConn, which has the deadlines. One goroutine may read
// while one writes.
type frameSocket interface {
	readFrame(admitChunk func(protocol.ChunkHeader) error) (protocol.Frame, error)
	// writeFrame encodes frame in buffer.
	writeFrame(buffer *[]byte, frame protocol.Frame) error
	// close waits for the encoder to close first, so that no reset overtakes the last frame.
	close()
	// getProtocol returns the name for protocol.ConnectionStatus.
	getProtocol() string
}

// webSocket has one frame per message.
type webSocket struct{ conn *websocket.Conn }

func (s *webSocket) readFrame(admitChunk func(protocol.ChunkHeader) error) (protocol.Frame, error) {
	messageType, message, err := s.conn.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	if messageType != websocket.MessageBinary {
		return nil, protocol.Errorf(protocol.CodeMalformedFrame, "received a text message, expected a binary one")
	}
	return protocol.ReadAdmittedFrame(message, admitChunk)
}

func (s *webSocket) writeFrame(buffer *[]byte, frame protocol.Frame) error {
	*buffer = protocol.AppendFrame((*buffer)[:0], frame)
	return s.conn.Write(context.Background(), websocket.MessageBinary, *buffer)
}

func (s *webSocket) close() { _ = s.conn.Close(websocket.StatusNormalClosure, "") }

func (*webSocket) getProtocol() string { return "websocket" }

// quicSocket has delimited frames on one stream.
type quicSocket struct{ conn *encoderConn }

func (s *quicSocket) readFrame(admitChunk func(protocol.ChunkHeader) error) (protocol.Frame, error) {
	return protocol.ReadAdmittedDelimitedFrame(s.conn, admitChunk)
}

func (s *quicSocket) writeFrame(buffer *[]byte, frame protocol.Frame) error {
	*buffer = protocol.AppendDelimitedFrame((*buffer)[:0], frame)
	_, err := s.conn.Write(*buffer)
	return err
}

func (s *quicSocket) close() {
	s.conn.startClosing()
	_, _ = io.Copy(io.Discard, s.conn)
	_ = s.conn.Close()
}

func (*quicSocket) getProtocol() string { return "quic" }
