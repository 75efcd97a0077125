package membership

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// finishUpgrade raises the map's MinRelease once every node runs the current release. It reads the map from a
// quorum first, because this node's may lack added nodes that run an older one.
func (s *Service) finishUpgrade() {
	if !s.canRaiseMinRelease() {
		return
	}
	s.refreshMap(func(err error) { // U1: a map from a quorum
		if err == nil && s.canRaiseMinRelease() {
			s.lease.RaiseMinRelease(topology.CurrentRelease)
		}
	})
}

// canRaiseMinRelease requires that each node is reachable, because a stopped one may start with an older release.
func (s *Service) canRaiseMinRelease() bool {
	clusterMap := s.env.Topology.Map()
	if clusterMap.MinRelease >= topology.CurrentRelease || !slices.Contains(clusterMap.GetAcceptors(mapValueName), s.env.Self) {
		return false
	}
	return !slices.ContainsFunc(clusterMap.Nodes, func(node topology.Node) bool {
		status := s.peers.GetStatus(node.ID)
		return !clusterMap.IsLost(node.ID) && (!status.IsReachable || status.Release < topology.CurrentRelease) // U1: every node
	})
}
