package standby

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	// lateCommitTicks without a commit, 150 to 200 ms, make an owner probe the stream's acceptors.
	lateCommitTicks = 4
	// sparseBitrate, 256 kbps in bytes per second, is where frequent heartbeats cost as much as the stream.
	sparseBitrate = 32_000
	// updateTicks, 400 ms, is the period at which a session is updated while its node commits and no peer changes.
	updateTicks = 8
	// probeMargin is how much longer than its round trip an acceptor may take to answer.
	probeMargin = 120 * time.Millisecond
)

// Advice is protocol.Advice with nodes in place of their URLs.
type Advice struct {
	Standby, MoveTo     topology.NodeID
	IsStalled, IsSparse bool
}

// Publisher is the ingest side of a session.
type Publisher interface {
	GetStream() string
	// GetHome returns the node of another region that the session left for a standby, or "".
	GetHome() topology.NodeID
	// GetBitrate returns bytes per second.
	GetBitrate() int64
	// IsWaiting reports whether a takeover or a chunk is waiting.
	IsWaiting() bool
	// RecordAdvice says whether the client is being asked to leave.
	RecordAdvice(isStalled, isMoveAdvised bool)
}

// Session is one client of this node.
type Session struct {
	service   *Service
	publisher Publisher
	onAdvice  func(Advice)

	advice, sentAdvice Advice
	bytesPerSecond     int64
	// waitTicks counts the ticks for which the publisher has waited without progress.
	waitTicks int
	// skipTicks counts down to the next periodic update.
	skipTicks      int
	hasReservation bool
	// movableAt is the earliest time of the next advice to move, and moveAdvisedAt that of the last.
	movableAt, moveAdvisedAt time.Duration
}

// OpenSession calls onAdvice, in later events, whenever the advice for a client changes. publisher
// is nil for a reader, which only gets a standby. The caller must call Close.
func (s *Service) OpenSession(publisher Publisher, onAdvice func(Advice)) *Session {
	session := &Session{service: s, publisher: publisher, onAdvice: onAdvice, movableAt: s.env.Now() + moveCooldown}
	s.sessions.Set(session, struct{}{})
	s.scheduleTick()
	return session
}

// Close releases the reservation. It may be called more than once.
func (s *Session) Close() {
	s.assignStandby("")
	s.service.sessions.Delete(s)
}

func (s *Service) updateSessions() {
	s.updateOverload()
	if count := s.CountCommits(); count != s.commitCount {
		s.commitCount, s.committedAt = count, s.env.Now()
	}
	isUrgent, unreservedCount := s.hasPeerChange || s.env.Now()-s.committedAt >= tickInterval/2, 0
	for session := range s.sessions.All() {
		if session.skipTicks--; isUrgent || session.skipTicks <= 0 || session.advice.IsStalled {
			session.update()
		}
		if !session.hasReservation {
			unreservedCount++
		}
	}
	s.hasPeerChange = false
	s.env.Metrics.Set(&unreserved, float64(unreservedCount))
}

func (s *Session) update() {
	if s.publisher != nil {
		s.updateBitrate()
		s.updateStall()
		s.updateMove()
		s.publisher.RecordAdvice(s.advice.IsStalled, s.advice.MoveTo != "")
	}
	if s.hasReservation, s.skipTicks = s.updateStandby(), updateTicks; s.advice != s.sentAdvice {
		s.sentAdvice = s.advice
		s.onAdvice(s.advice)
	}
}

func (s *Session) updateBitrate() {
	if current := s.publisher.GetBitrate(); current != s.bytesPerSecond {
		s.service.addAssignment(s.advice.Standby, 0, current-s.bytesPerSecond)
		s.bytesPerSecond, s.advice.IsSparse = current, current < sparseBitrate
	}
}

// updateStall sends the client on if all commits have stopped and no majority answers. With a majority the
// owner can roll, which succeeds even where a takeover would not: after the loss of both other replicas.
func (s *Session) updateStall() {
	if s.waitTicks++; !s.publisher.IsWaiting() || s.service.hasRecentlyStalled() {
		s.waitTicks = 0
	}
	// A node that still commits for other sessions is congested, and moves would add to that.
	waitTicks := min(s.waitTicks, int((s.service.env.Now()-s.service.committedAt)/tickInterval))
	isStalled := waitTicks >= lateCommitTicks && !s.probeAcceptors(time.Duration(waitTicks-lateCommitTicks)*tickInterval)
	if isStalled && !s.advice.IsStalled {
		s.service.env.Metrics.Add(&stalledStreams, 1)
	}
	s.advice.IsStalled = isStalled
}

// probeAcceptors reports whether a majority has answered, or still may after probeDuration.
func (s *Session) probeAcceptors(probeDuration time.Duration) bool {
	monitor := s.service.Peers
	acceptors, responsiveCount := s.service.GetAcceptors(s.publisher.GetStream()), 0
	for _, node := range acceptors {
		if min(monitor.ProbeNode(node), probeDuration) < monitor.GetStatus(node).RoundTrip+probeMargin+s.service.env.ReplyMargin {
			responsiveCount++
		}
	}
	return responsiveCount > len(acceptors)/2
}
