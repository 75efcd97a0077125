package api

import (
	"context"
	"time"

	"github.com/coder/websocket"

	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
)

// resumeTokenInterval is the age at which a resume token is signed again, so that connected
// encoders do not depend on a retired key.
const resumeTokenInterval = 30 * time.Second

// frameSender tells an encoder how the status of its connection has changed. It keeps no queue:
// a later Ack or Session replaces one that is not sent yet.
type frameSender struct {
	server *Server
	stream string
	socket *websocket.Conn
	conn   *encoderConn
	isV2   bool

	sent        publish.Status
	tokenSentAt time.Time
	buffer      []byte
}

func (s *frameSender) sendStatus(status publish.Status) {
	previous := s.sent
	s.sent, s.buffer = status, s.buffer[:0]
	if status.IsResumed && !previous.IsResumed {
		s.sendFrame(&protocol.Resume{
			ResumeToken: s.createResumeToken(), Node: string(s.server.Publisher.GetNode().ID),
			Epoch: status.State.Epoch, CommittedOffset: status.ResumeOffset,
		})
		previous.Committed, previous.StateVersion = status.ResumeOffset, status.StateVersion
	}
	if status.Committed != previous.Committed {
		s.sendFrame(&protocol.Ack{CommittedOffset: status.Committed})
	}
	if status.StateVersion != previous.StateVersion || (status.IsResumed && time.Since(s.tokenSentAt) > resumeTokenInterval) {
		s.sendFrame(&protocol.Session{ResumeToken: s.createResumeToken()})
	}
	if status.Advice != previous.Advice {
		s.sendFrame(&s.sent.Advice)
	}
	if status.Notice != previous.Notice || status.WatchCount != previous.WatchCount {
		s.sendFrame(&s.sent.Notice)
	}
	switch {
	case status.IsClosed:
		s.conn.startClosing()
		s.sendFrame(s.createLastFrame())
	case status.IsDraining && !previous.IsDraining:
		s.sendFrame(&protocol.Drain{Alternatives: s.server.Publisher.ListAlternatives()})
	case len(s.buffer) == 0:
		s.sendFrame(&protocol.Heartbeat{})
	}
}

func (s *frameSender) createResumeToken() string {
	s.tokenSentAt = time.Now()
	return encodeResumeToken(s.server.Keyring, s.stream, s.sent.State)
}

func (s *frameSender) createLastFrame() protocol.Frame {
	if s.sent.Err == nil {
		return &protocol.Ended{EndOffset: s.sent.Committed}
	}
	return s.server.newRefuse(s.sent.Err)
}

func (s *Server) newRefuse(err error) *protocol.Refuse {
	refuse := protocol.NewRefuse(err)
	if refuse.Code == protocol.CodeOverloaded || refuse.Code == protocol.CodeDraining {
		refuse.Alternatives = s.Publisher.ListAlternatives()
	}
	return refuse
}

func (s *frameSender) sendFrame(frame protocol.Frame) {
	s.buffer = protocol.AppendFrame(s.buffer[:0], frame)
	if s.socket.Write(context.Background(), websocket.MessageBinary, s.buffer) != nil {
		_ = s.conn.Close() // The receiver then fails and closes the connection.
	}
}
