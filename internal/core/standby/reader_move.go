package standby

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/protocol"
)

const (
	// readerMoveInterval limits the handshakes that the readers of a slow node cause to 200 per second.
	readerMoveInterval = 5 * time.Millisecond
	// readerUpdateTicks, 100 ms, is the period at which a reader's lag is sampled.
	readerUpdateTicks = 2
	// The node is the likely cause once minLaggingCount readers, and one in maxReadersPerLagging, fall behind together.
	minLaggingCount, maxReadersPerLagging = 2, 10
	// outlierAdviceTicks, 500 ms, let a reader follow the advice of its own node, which names a nearer one than the standby.
	outlierAdviceTicks = 10
)

// OpenReaderSession is OpenSession for a live reader, which gets a standby and is moved off a slow node.
// isFallingBehind is polled.
func (s *Service) OpenReaderSession(isFallingBehind func() bool, onAdvice func(Advice)) *Session {
	session := s.OpenSession(nil, onAdvice)
	session.isFallingBehind, session.load = isFallingBehind, flow.AssumedBitrate // The readers of a node thus spread over several standbys.
	s.readerCount++
	return session
}

func (s *Session) setLagging(isLagging bool) {
	switch {
	case isLagging && !s.isLagging:
		s.service.laggingCount++
	case !isLagging && s.isLagging:
		s.service.laggingCount--
	}
	s.isLagging = isLagging
}

func (s *Session) closeReader() {
	if s.isFallingBehind != nil {
		s.setLagging(false)
		s.isFallingBehind = nil
		s.service.readerCount--
	}
}

// updateReaderMove sends every live reader away from an outlier, and one that falls behind away from a node
// on which others do too. It withdraws any advice that the reader has not followed.
func (s *Session) updateReaderMove() {
	service, now := s.service, s.service.env.Now()
	if now >= s.moveAdvisedAt+moveTimeout {
		s.advice.MoveTo = ""
	}
	s.setLagging(s.isFallingBehind())
	isNodeLagging := service.laggingCount >= max(minLaggingCount, service.readerCount/maxReadersPerLagging)
	mustMove := service.Peers.IsOutlier() || s.isLagging && isNodeLagging
	if !mustMove || s.advice.MoveTo != "" || now < service.nextReaderMoveAt {
		return
	}
	s.advice.MoveTo, s.moveAdvisedAt = service.chooseReaderNode(), now
	if s.advice.MoveTo != "" {
		service.nextReaderMoveAt = max(service.nextReaderMoveAt, now-tickInterval) + readerMoveInterval
		service.env.Metrics.Add(&advisedMoves, 1)
	}
}

// WatchReaderNode calls onNotice in each tick in which node is silent, or has stayed an outlier. The advice
// of an outlier may be queued behind chunks on its full link. The caller must call Close.
func (s *Service) WatchReaderNode(node topology.NodeID, onNotice func(protocol.Notice)) (*Watch, error) {
	w, err := s.WatchOwner(node, func(protocol.OwnerState) {})
	if err == nil {
		w.onReaderNotice = onNotice
	}
	return w, err
}

func (w *Watch) updateReader(node topology.NodeID) {
	if w.onReaderNotice == nil {
		return
	}
	w.outlierTicks++
	if monitor := w.service.Peers; !monitor.GetStatus(node).IsOutlier || monitor.IsOutlier() {
		w.outlierTicks = 0
	}
	if shouldMove := w.outlierTicks > outlierAdviceTicks; shouldMove || w.owner.state == protocol.OwnerSilent {
		w.onReaderNotice(protocol.Notice{Owner: w.owner.state, ShouldMove: shouldMove})
	}
}

// chooseReaderNode returns a random partner that is on time, in this region if possible, or "".
func (s *Service) chooseReaderNode() topology.NodeID {
	candidates := slices.DeleteFunc(s.Peers.ListPartners(), func(node topology.NodeID) bool {
		status := s.Peers.GetStatus(node)
		return !s.canServeClients(node) || !s.Peers.IsHealthy(node) || status.IsDelayed || status.WasOutlier
	})
	isInOtherRegion := func(node topology.NodeID) bool { return s.getNode(node).Region != s.getNode(s.env.Self).Region }
	if inRegion := slices.DeleteFunc(slices.Clone(candidates), isInOtherRegion); len(inRegion) > 0 {
		candidates = inRegion
	}
	if len(candidates) == 0 {
		return ""
	}
	return candidates[s.env.Random.IntN(len(candidates))]
}
