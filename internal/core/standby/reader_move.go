package standby

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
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
)

// OpenReaderSession is OpenSession for a live reader, which gets a standby and is moved off a slow node.
// isFallingBehind is polled.
func (s *Service) OpenReaderSession(isFallingBehind func() bool, onAdvice func(Advice)) *Session {
	session := s.OpenSession(nil, onAdvice)
	session.isFallingBehind, session.load = isFallingBehind, flow.AssumedBitrate // The readers of a node thus spread over several standbys.
	s.readerCount++
	s.lastReaderID++
	session.advice.ReaderID = s.lastReaderID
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
	if s.advice.MoveTo == "" {
		return
	}
	service.nextReaderMoveAt = max(service.nextReaderMoveAt, now-tickInterval) + readerMoveInterval
	service.env.Metrics.Add(&advisedMoves, 1)
	if s.advice.ReaderID != 0 && s.advice.Standby != "" {
		service.env.Router.Send(s.advice.Standby, &readerAdvice{s.advice.ReaderID, s.advice.MoveTo})
	}
}

// readerAdvice repeats Advice.MoveTo to a reader's standby. On the reader's own connection it waits behind chunks.
type readerAdvice struct {
	ReaderID uint32          `cbor:"1,keyasint"`
	MoveTo   topology.NodeID `cbor:"2,keyasint"`
}

func (*readerAdvice) Route() env.Route { return env.Route{Kind: 231, Lane: env.LaneControl} }

// WatchReaderNode is WatchOwner, and calls onMove if node advises the reader readerID to move.
func (s *Service) WatchReaderNode(node topology.NodeID, readerID uint32, onChange func(protocol.OwnerState), onMove func(topology.NodeID)) (*Watch, error) {
	w, err := s.WatchOwner(node, onChange)
	if err == nil {
		w.readerID, w.onMove = readerID, onMove
	}
	return w, err
}

func (s *Service) handleReaderAdvice(from env.Sender, message *readerAdvice) {
	owner, found := s.owners.Get(from.Node)
	if !found {
		return
	}
	for w := range owner.watches.All() {
		if w.onMove != nil && w.readerID == message.ReaderID {
			w.onMove(message.MoveTo)
		}
	}
}

// chooseReaderNode returns a random replica candidate that is on time, in this region if possible, or "".
func (s *Service) chooseReaderNode() topology.NodeID {
	candidates := slices.DeleteFunc(s.Peers.ListReplicaCandidates(), func(node topology.NodeID) bool {
		status := s.Peers.GetStatus(node)
		return !s.canServeClients(node) || !s.Peers.IsHealthy(node) || status.IsDelayed || status.WasOutlier || s.Peers.IsStarved(node)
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
