package standby

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

const (
	// lateCommitTicks without a commit, 150 to 200 ms, make an owner probe the stream's acceptors.
	lateCommitTicks = 4
	// sparseBitrate, 256 kbps in bytes per second, is where frequent heartbeats cost as much as the stream.
	sparseBitrate = 32_000
	// maxDenseChunkInterval is the longest at which the acks of a stream replace those heartbeats.
	maxDenseChunkInterval = 3 * protocol.OwnerHeartbeatInterval / 2
	// updateTicks, 400 ms, is the period at which a session is updated while its node commits and no peer changes.
	updateTicks = 8
	// probeMargin is how much longer than its round trip an acceptor may take to answer.
	probeMargin = 120 * time.Millisecond
)

// Advice is protocol.Advice with nodes in place of their URLs.
type Advice struct {
	Standby, MoveTo     topology.NodeID
	IsStalled, IsSparse bool
	ReaderID            uint32
}

// Publisher is the ingest side of a session.
type Publisher interface {
	GetStream() string
	// GetPreferredNode returns the node of another region that the session left for a standby, or "".
	GetPreferredNode() topology.NodeID
	// GetBitrate returns bytes per second.
	GetBitrate() int64
	// EstimateBitrate returns flow.Session.EstimateBitrate, which may be too low for a late session.
	EstimateBitrate() int64
	// GetChunkInterval returns the least time between the timestamps of two acks, or 0 if it is unknown.
	GetChunkInterval() time.Duration
	// GetLoad returns flow.Session.GetLoad.
	GetLoad() int64
	// ListReplicas returns those of the open segment, or nil before a takeover has chosen them.
	ListReplicas() []topology.NodeID
	// GetLateness returns how far the acks have fallen behind the stream's own best.
	GetLateness() time.Duration
	// GetUncommittedAge returns for how long the oldest written chunk has waited, or 0.
	GetUncommittedAge() time.Duration
	// IsWaiting reports whether a takeover or a chunk is waiting.
	IsWaiting() bool
	// RecordAdvice gets the client's current advice.
	RecordAdvice(Advice)
}

// Session is one client of this node.
type Session struct {
	service   *Service
	publisher Publisher
	onAdvice  func(Advice)
	// isFallingBehind replaces publisher for a reader, and isLagging is its last result.
	isFallingBehind func() bool
	isLagging       bool

	advice, sentAdvice Advice
	load               int64
	// reviewAt is the earliest time at which the cost of the standby is next compared.
	reviewAt time.Duration
	// waitTicks counts the ticks for which the publisher has waited without progress.
	waitTicks int
	// minUncommittedAge is the lowest that an outlier has seen since no chunk waited, or 0.
	minUncommittedAge time.Duration
	// skipTicks counts down to the next periodic update.
	skipTicks int
	// returnAt is the earliest time of the next advice to return home, and moveAdvisedAt that of the last to move.
	returnAt, moveAdvisedAt time.Duration
}

// OpenSession calls onAdvice, in later events, whenever the advice for a client changes. The caller must call Close.
func (s *Service) OpenSession(publisher Publisher, onAdvice func(Advice)) *Session {
	session := &Session{service: s, publisher: publisher, onAdvice: onAdvice, returnAt: s.env.Now() + returnDelay}
	s.sessions.Set(session, struct{}{})
	s.scheduleTick()
	return session
}

// Close releases the standby. It may be called more than once.
func (s *Session) Close() {
	if _, isOpen := s.service.sessions.Get(s); isOpen && s.publisher != nil && s.advice.MoveTo != "" && s.service.Peers.IsOutlier() {
		s.service.departureTimes = append(s.service.departureTimes, s.service.env.Now())
	}
	s.assignStandby("", 0)
	s.closeReader()
	s.service.sessions.Delete(s)
}

func (s *Service) updateSessions() {
	if count := s.CountCommits(); count != s.commitCount {
		s.commitCount, s.committedAt = count, s.env.Now()
	}
	s.hasStalledSession = false
	if s.Peers.IsOutlier() {
		s.shedSessions()
	}
	isUrgent := s.hasPeerChange || s.env.Now()-s.committedAt >= tickInterval/2
	for session := range s.sessions.All() {
		session.skipTicks--
		if isUrgent || session.skipTicks <= 0 || session.advice.IsStalled {
			session.update()
		}
	}
	s.hasPeerChange = false
}

func (s *Session) update() {
	var replicas []topology.NodeID
	if s.publisher != nil {
		replicas = s.publisher.ListReplicas()
		if load := s.publisher.GetLoad(); load != s.load {
			s.assignStandby(s.advice.Standby, load)
		}
		s.advice.IsSparse = isSparse(s.publisher)
		if !s.service.Peers.IsOutlier() {
			s.minUncommittedAge = 0
		}
		s.updateStall()
		s.updateReturn()
	} else {
		s.updateReaderMove()
	}
	// A takeover soon has replicas, and a standby that is named before them would be replaced.
	if s.publisher == nil || replicas != nil || s.advice.Standby != "" || s.waitTicks >= lateCommitTicks {
		s.updateStandby(replicas)
		s.skipTicks = updateTicks
	}
	if s.publisher == nil {
		s.skipTicks = readerUpdateTicks
	}
	if s.publisher != nil {
		s.publisher.RecordAdvice(s.advice)
	}
	if s.advice != s.sentAdvice {
		s.sentAdvice = s.advice
		s.onAdvice(s.advice)
	}
}

func isSparse(publisher Publisher) bool {
	interval := publisher.GetChunkInterval()
	return publisher.EstimateBitrate() < sparseBitrate && (interval == 0 || interval > maxDenseChunkInterval)
}

// updateStall sends the client on if all commits have stopped and no majority answers. With a majority the
// owner can roll, which succeeds even where a takeover would not: after the loss of both other replicas.
func (s *Session) updateStall() {
	s.waitTicks++
	if !s.publisher.IsWaiting() || s.service.Peers.IsShortageConfirmed() {
		s.waitTicks = 0
	}
	waitTicks := s.countStalledTicks()
	if waitTicks >= lateCommitTicks && s.publisher.GetLateness() > probeMargin {
		s.service.hasStalledSession = true
	}
	isStalled := waitTicks >= lateCommitTicks && !s.probeAcceptors(time.Duration(waitTicks-lateCommitTicks)*tickInterval)
	if isStalled && !s.advice.IsStalled {
		s.service.env.Metrics.Add(&stalledStreams, 1)
	}
	s.advice.IsStalled = isStalled
}

// countStalledTicks is 0 while the node commits for other sessions. It is then congested, and moves would add to that.
func (s *Session) countStalledTicks() int {
	return min(s.waitTicks, int((s.service.env.Now()-s.service.committedAt)/tickInterval))
}

// probeAcceptors reports whether a majority has answered, or still may after probeDuration.
func (s *Session) probeAcceptors(probeDuration time.Duration) bool {
	monitor := s.service.Peers
	acceptors, responsiveCount := s.service.GetAcceptors(s.publisher.GetStream()), 0
	for _, node := range acceptors {
		pongAge := monitor.ProbeNode(node)
		if min(pongAge, probeDuration) < monitor.GetStatus(node).RoundTrip+probeMargin+s.service.env.ReplyMargin {
			responsiveCount++
		}
	}
	return responsiveCount > len(acceptors)/2
}
