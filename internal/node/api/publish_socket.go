package api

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
	writeFrame(frame protocol.Frame) error
	// close waits for the encoder to close first, so that no reset overtakes the last frame.
	close()
	// getProtocol returns the name for protocol.ConnectionStatus.
	getProtocol() string
}

// webSocket has one frame per message.
type webSocket struct {
	conn   *websocket.Conn
	buffer []byte
}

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

func (s *webSocket) writeFrame(frame protocol.Frame) error {
	s.buffer = protocol.AppendFrame(s.buffer[:0], frame)
	return s.conn.Write(context.Background(), websocket.MessageBinary, s.buffer)
}

func (s *webSocket) close() { _ = s.conn.Close(websocket.StatusNormalClosure, "") }

func (*webSocket) getProtocol() string { return "websocket" }

// quicSocket has delimited frames on one stream.
type quicSocket struct {
	conn   *encoderConn
	buffer []byte
}

func (s *quicSocket) readFrame(admitChunk func(protocol.ChunkHeader) error) (protocol.Frame, error) {
	return protocol.ReadAdmittedDelimitedFrame(s.conn, admitChunk)
}

func (s *quicSocket) writeFrame(frame protocol.Frame) error {
	s.buffer = protocol.AppendDelimitedFrame(s.buffer[:0], frame)
	_, err := s.conn.Write(s.buffer)
	return err
}

func (s *quicSocket) close() {
	s.conn.startClosing()
	_, _ = io.Copy(io.Discard, s.conn)
	_ = s.conn.Close()
}

func (*quicSocket) getProtocol() string { return protocol.TransportQUIC }
