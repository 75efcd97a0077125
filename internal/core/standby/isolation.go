package standby

import (
	"cmp"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// isIsolated reports that the session waits, and that no majority of its acceptors answers. The reachability of other
// nodes then says nothing about which of them the client can use.
func (s *Session) isIsolated() bool {
	service := s.service
	return s.advice.IsStalled || s.countStalledTicks() > 0 && !service.Peers.IsMajorityReachable(service.GetAcceptors(s.publisher.GetStream()))
}

// ensureRemoteStandby keeps the standby of an isolated session, unless an acceptor, reachable or not, is less
// likely to be isolated with this node. Of such acceptors it names the nearest.
func (s *Session) ensureRemoteStandby() {
	service := s.service
	nodes := slices.Clone(service.GetAcceptors(s.publisher.GetStream()))
	service.Peers.SortByRoundTrip(nodes)
	best := slices.MinFunc(slices.Insert(nodes, 0, s.advice.Standby), func(a, b topology.NodeID) int {
		return cmp.Compare(service.rankIsolationRisk(a), service.rankIsolationRisk(b))
	})
	if best != s.advice.Standby {
		s.assignStandby(best, s.load)
	}
}

// rankIsolationRisk is 0 for another region, 1 for another site, and 2 for any node that cannot be a standby.
func (s *Service) rankIsolationRisk(id topology.NodeID) int {
	switch node, self := s.getNode(id), s.getNode(s.env.Self); {
	case node.ID == "" || node.State != topology.NodeActive || node.Site == self.Site || s.Peers.GetStatus(id).IsDraining:
		return 2
	case node.Region == self.Region:
		return 1
	default:
		return 0
	}
}
