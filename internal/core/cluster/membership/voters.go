package membership

import "github.com/covey-live/baton/internal/core/cluster/topology"

// ListVoters returns the acceptors of the cluster map. Every change needs a majority of them.
func (s *Service) ListVoters() []topology.NodeID {
	return s.env.Topology.Map().GetAcceptors(mapValueName)
}
