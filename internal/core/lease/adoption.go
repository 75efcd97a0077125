package lease

import (
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// A store of release 1 or 2 does not name its cluster, so an operator may adopt a namesake's, whose records would
// replace the cluster's. Every member has run release 4 once the minimum release has risen (U1), so such a store
// can be a member's only until then. It exchanges nothing but that minimum until it knows (U5). It sends no
// heartbeat either, so the minimum cannot rise meanwhile.

// predatesClusterIDs is true for the state that release 1 or 2 has written. Every later one sets one of these fields at its start.
func (l localState) predatesClusterIDs() bool {
	return !l.IsIndexed && !l.IsUnregistered && l.FirstGeneration == 0 && l.MinRelease == 0
}

func (s *Service) startAdoption() {
	s.adoptionPeers, s.env.Router.OnlyKind = []topology.NodeID{s.env.Self}, (*mapNotice).Route(nil).Kind
}

func (s *Service) isAwaitingAdoption() bool { return s.env.Router.OnlyKind != 0 }

// handleAdoptionNotice adopts the store once nodes in most sites report a minimum release below 4.
func (s *Service) handleAdoptionNotice(peer topology.NodeID, minRelease topology.Release) {
	switch {
	case !s.local.AwaitsAdoption || slices.Contains(s.adoptionPeers, peer) && minRelease < topology.Release4:
	case minRelease >= topology.Release4: // U5: every member's store is later.
		s.table.stopVoting(fmt.Errorf("data_directory was last used by release 0.1 or 0.2, but node %s has min_release=%d, so it is another cluster's "+
			"or obsolete: start with an empty directory", peer, minRelease), true)
	default:
		s.adoptionPeers = append(s.adoptionPeers, peer)
		if s.hasMajorityOfSites(s.adoptionPeers) {
			s.finishAdoption()
		}
	}
}

func (s *Service) hasMajorityOfSites(nodes []topology.NodeID) bool {
	sites, includedSites := map[string]bool{}, map[string]bool{}
	for _, node := range s.chosenMap.Nodes {
		if !s.isLost(node.ID) {
			sites[node.Site] = true
			if slices.Contains(nodes, node.ID) {
				includedSites[node.Site] = true
			}
		}
	}
	return 2*len(includedSites) > len(sites)
}

func (s *Service) finishAdoption() {
	s.local.AwaitsAdoption = false
	s.saveMap()
	s.WaitUntilSynced(func() {
		s.env.Router.OnlyKind = 0
		for _, node := range s.chosenMap.Nodes {
			if node.ID != s.env.Self {
				s.HandleConnect(node.ID)
			}
		}
	})
}
