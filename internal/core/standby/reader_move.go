package standby

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// readerMoveInterval limits the handshakes that the readers of an outlier cause to 200 per second.
const readerMoveInterval = 5 * time.Millisecond

// updateReaderMove sends a live reader away while this node is an outlier and late, and withdraws
// any advice that the reader has not followed.
func (s *Session) updateReaderMove() {
	service, now := s.service, s.service.env.Now()
	if now >= s.moveAdvisedAt+moveTimeout {
		s.advice.MoveTo = ""
	}
	if s.advice.MoveTo != "" || !service.isLateOutlier(service.env.Self) || now < service.nextReaderMoveAt {
		return
	}
	if s.advice.MoveTo, s.moveAdvisedAt = service.chooseReaderNode(), now; s.advice.MoveTo != "" {
		service.nextReaderMoveAt = max(service.nextReaderMoveAt, now-tickInterval) + readerMoveInterval
		service.env.Metrics.Add(&advisedMoves, 1)
	}
}

func (s *Service) isLateOutlier(node topology.NodeID) bool {
	status := s.Peers.GetStatus(node)
	return status.IsOutlier && status.IsDelayed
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
