package loadmodel

import (
	"time"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/protocol"
)

// session is the node's end of a publisher's connection, as package publish provides it. It implements ingest.Encoder.
type session struct {
	*socket
	publisher *Publisher
	owner     *ingest.Owner
	standby   *standby.Session
	advice    standby.Advice
	sentAt    time.Duration
	isEnded   bool
}

func (s *session) start(hello ingest.Hello) {
	s.owner, s.onClose = s.engine.Ingest.Connect(hello, s), s.disconnect
	s.standby = s.engine.Standby.OpenSession(s.owner, func(advice standby.Advice) {
		s.advice = advice
		s.sendFrame(func() { s.publisher.handleAdvice(advice) })
	})
	s.sendHeartbeat()
}

func (s *session) disconnect() {
	s.isEnded = true
	s.standby.Close()
	s.owner.Disconnect()
}

func (s *session) sendFrame(handle func()) {
	s.sentAt = s.publisher.cluster.Now()
	s.sendDown(func() {
		s.publisher.receivedAt = s.publisher.cluster.Now()
		handle()
	})
}

// sendHeartbeat has no timer of the node, because one tick serves all its connections.
func (s *session) sendHeartbeat() {
	c, maxGap := s.publisher.cluster, 2*protocol.OwnerHeartbeatInterval+protocol.Advice{IsSparse: s.advice.IsSparse}.GetHeartbeatDelay()
	if s.isEnded || !s.node.IsRunning() {
		return
	}
	if c.Now() >= s.sentAt+maxGap {
		s.node.Env.AfterFunc(0, func() {
			s.sendFrame(func() {})
			s.sendHeartbeat()
		})
		return
	}
	c.AfterFunc(s.sentAt+maxGap-c.Now(), s.sendHeartbeat)
}

func (s *session) Resume(state ingest.ResumeState, committed protocol.Offset) {
	s.sendFrame(func() { s.publisher.handleResume(state, committed) })
}

func (s *session) Ack(committed protocol.Offset) {
	s.sendFrame(func() { s.publisher.handleAck(committed) })
}

func (s *session) UpdateState(state ingest.ResumeState) {
	s.sendFrame(func() { s.publisher.state = state })
}

func (s *session) Close(err error) {
	s.isEnded = true
	if s.standby != nil {
		s.standby.Close()
	}
	s.sendFrame(func() { s.publisher.handleClose(err) })
}
