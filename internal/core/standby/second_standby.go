package standby

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// updateSecondStandby keeps a healthy one. It gets heartbeats, but has no share of the load.
func (s *Session) updateSecondStandby(replicas []topology.NodeID) {
	current := s.advice.SecondStandby
	if s.publisher == nil || current != s.advice.Standby && s.service.canServeClients(current) && s.service.rankStandby(current) == 0 {
		return
	}
	candidates := slices.DeleteFunc(s.listCandidates(replicas), func(node topology.NodeID) bool { return node == s.advice.Standby })
	if len(candidates) > 0 {
		s.assignSecondStandby(s.chooseBest(candidates, replicas))
	}
}

func (s *Session) assignSecondStandby(node topology.NodeID) {
	s.service.addWatcher(s.advice.SecondStandby, -1)
	s.advice.SecondStandby = node
	s.service.addWatcher(node, 1)
}

func (s *Service) addWatcher(node topology.NodeID, count int) {
	if node != "" {
		s.addAssignment(node, count, 0)
		s.assignedCount -= count
	}
}
