package ingestserver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
)

// resumeTokenInterval is the age at which a resume token is signed again, so that connected
// encoders do not depend on a retired key.
const resumeTokenInterval = 30 * time.Second

// minHeartbeatInterval suppresses a heartbeat after another Receipt. Statuses come at least every
// 200 ms, so an idle socket is silent for at most 250 ms.
const minHeartbeatInterval = protocol.OwnerHeartbeatInterval / 2

// frameSender tells an encoder how the status of its connection has changed. It keeps no queue:
// a later Ack or Session replaces one that is not sent yet.
type frameSender struct {
	server *Server
	stream string
	socket frameSocket
	conn   *encoderConn
	isV2   bool

	// attemptConnection is set once the socket belongs to a version 2 attempt.
	attemptConnection atomic.Pointer[attemptConnection]

	mutex         sync.Mutex
	isJoin        bool
	receipt       protocol.Receipt
	sent          publish.Status
	sentLive      *protocol.LiveStatus
	receiptSentAt time.Time
	tokenSentAt   time.Time
	buffer        []byte
}

// observeConnection gets the statuses of the publish.Connection that was opened for this socket.
func (s *frameSender) observeConnection(status publish.Status) {
	s.mutex.Lock()
	attemptConnection, isJoin := s.attemptConnection.Load(), s.isJoin
	if attemptConnection == nil {
		s.sendChanges(status, true)
	}
	s.mutex.Unlock()
	if attemptConnection != nil && !isJoin {
		attemptConnection.attempt.sendStatus(status)
	}
}

// attach switches to the statuses of an attempt. A joined socket gets its first Receipt at once.
func (s *frameSender) attach(attemptConnection *attemptConnection, isJoin bool, status publish.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.attemptConnection.Store(attemptConnection)
	s.isJoin = isJoin
	if isJoin && !s.sent.IsClosed {
		s.sent, s.tokenSentAt = publish.Status{IsResumed: true}, time.Now()
		s.writeReceipt()
		s.sendChanges(status, true)
	}
}

func (s *frameSender) sendStatus(status publish.Status, isInUse bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendChanges(status, isInUse)
}

func (s *frameSender) sendReceipt() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.sent.IsClosed && s.attemptConnection.Load() != nil { // Otherwise attach is about to write one.
		s.writeReceipt()
	}
}

func (s *frameSender) sendRedirect(targetURL string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.sent.IsClosed {
		s.sendFrame(&protocol.Session{RedirectTo: targetURL})
	}
}

// The remaining methods of frameSender require the mutex.

func (s *frameSender) writeReceipt() {
	s.attemptConnection.Load().attempt.fillReceipt(&s.receipt)
	s.sendFrame(&s.receipt)
	s.sendLiveStatus()
	s.receiptSentAt = time.Now()
}

func (s *frameSender) sendChanges(status publish.Status, isInUse bool) {
	if s.sent.IsClosed {
		return
	}
	hasReceipts := s.attemptConnection.Load() != nil
	previous := s.sent
	s.sent, s.buffer = status, s.buffer[:0]
	if status.IsResumed && !previous.IsResumed && !s.isJoin {
		s.sendFrame(&protocol.Resume{
			ResumeToken: s.createResumeToken(), Node: string(s.server.Publisher.GetNode().ID),
			Epoch: status.State.Epoch, CommittedOffset: status.ResumeOffset, IsLiveFirst: status.IsLiveFirst, URL: s.server.Publisher.GetNode().ClientURL,
		})
		previous.Committed, previous.StateVersion = status.ResumeOffset, status.StateVersion
	}
	if hasReceipts {
		if isInUse || time.Since(s.receiptSentAt) > minHeartbeatInterval {
			s.writeReceipt()
		}
	} else if status.Committed != previous.Committed {
		s.sendFrame(&protocol.Ack{CommittedOffset: status.Committed})
	}
	// On a join, the token from before Resume could arrive after it, and replace the newer one.
	if status.StateVersion != previous.StateVersion && (status.IsResumed || !s.isJoin) || (status.IsResumed && time.Since(s.tokenSentAt) > resumeTokenInterval) {
		session := &protocol.Session{ResumeToken: s.createResumeToken()}
		if !status.IsResumed {
			session.Latest = status.Latest
		}
		s.sendFrame(session)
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
	case len(s.buffer) == 0 && !hasReceipts:
		s.sendFrame(&protocol.Heartbeat{})
	}
}

func (s *frameSender) createResumeToken() string {
	s.tokenSentAt = time.Now()
	return encodeResumeToken(s.server.Keyring, s.stream, s.sent.State)
}

func (s *frameSender) createLastFrame() protocol.Frame {
	if s.sent.Err == nil {
		return &protocol.Ended{EndOffset: s.sent.GetAckedOffset()}
	}
	return s.server.newRefuse(s.sent.Err)
}

func (s *Server) newRefuse(err error) *protocol.Refuse {
	refuse := protocol.NewRefuse(err)
	if refuse.Code == protocol.CodeOverloaded || refuse.Code == protocol.CodeDraining {
		refuse.Alternatives = s.Publisher.ListAlternatives()
	}
	if refuse.Code == protocol.CodeOverloaded {
		refuse.RetryAfterMilliseconds = uint32(flow.RetryDelay.Milliseconds())
	}
	return refuse
}

func (s *frameSender) sendFrame(frame protocol.Frame) {
	err := s.socket.writeFrame(&s.buffer, frame)
	if err != nil {
		// The receiver then fails and closes the connection. On a full socket, Close blocks for 5 s to send
		// TLS's close_notify, which must not delay the attempt's other sockets.
		go s.conn.Close()
	}
}
