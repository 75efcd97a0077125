package membership

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Every change is idempotent, and calls done once it is recorded. GetProgress follows the rest.

// AddNodes adds nodes to the map. They get their shards once they run.
func (s *Service) AddNodes(nodes []topology.Node, done func(error)) {
	s.editMap(maxEditAttempts, done, func(current *topology.Map) (*topology.Map, error) {
		var added []topology.Node
		for _, node := range nodes {
			existing, found := current.FindNode(node.ID)
			isDraining := existing.State == topology.NodeDraining
			existing.State, existing.IsLeaving, existing.IsReplacement = node.State, node.IsLeaving, node.IsReplacement
			switch {
			case !found:
				node.IsReplacement = isReplacingSite(current, node.Site)
				added = append(added, node)
			case current.IsLost(node.ID):
				return nil, newDepartedError(node.ID)
			case isDraining:
				return nil, protocol.Errorf(protocol.CodeConflict, "node %s is a member that is draining: undrain it instead", node.ID)
			case existing != node:
				return nil, protocol.Errorf(protocol.CodeConflict, "node %s is already a member with region=%q, peer_address=%q, client_url=%q",
					node.ID, existing.Region, existing.PeerAddress, existing.ClientURL)
			}
		}
		members := slices.DeleteFunc(slices.Clone(current.Nodes), func(node topology.Node) bool { return current.IsLost(node.ID) })
		err := topology.CheckSpelling(members, added)
		if err != nil {
			return nil, protocol.Errorf(protocol.CodeConflict, "%v", err)
		}
		return current.WithNodes(added), nil
	})
}

// DrainNodes starts to move the shards and segments of nodes to active nodes.
func (s *Service) DrainNodes(nodes []topology.NodeID, done func(error)) {
	s.editMap(maxEditAttempts, done, func(current *topology.Map) (*topology.Map, error) {
		next := current.WithNodeState(nodes, topology.NodeDraining)
		if siteCount := next.CountActiveSites(); siteCount < topology.MinSiteCount {
			return nil, protocol.Errorf(protocol.CodeConflict, "draining %v would leave %d active sites, but surviving the loss of a site needs %d", nodes, siteCount, topology.MinSiteCount)
		}
		if sites := s.listWritableSites(next); len(sites) < record.WriteQuorum && len(sites) < len(s.listWritableSites(current)) {
			return nil, protocol.Errorf(protocol.CodeConflict, "draining %v would leave only the sites %q running with a usable disk, but streams need %d", nodes, sites, record.WriteQuorum)
		}
		return next, nil
	})
}

// listWritableSites returns the sites that can take a new segment under clusterMap.
func (s *Service) listWritableSites(clusterMap *topology.Map) []string {
	var writable []topology.NodeID
	for _, node := range clusterMap.Nodes {
		if status := s.peers.GetStatus(node.ID); node.State == topology.NodeActive && status.IsReachable && status.AcceptsSegments && !status.IsDraining {
			writable = append(writable, node.ID)
		}
	}
	return listSites(clusterMap, writable)
}

// UndrainNodes makes draining nodes active again, and cancels their removal.
func (s *Service) UndrainNodes(nodes []topology.NodeID, done func(error)) {
	s.editMap(maxEditAttempts, done, func(current *topology.Map) (*topology.Map, error) {
		if index := slices.IndexFunc(nodes, current.IsLost); index >= 0 {
			return nil, newDepartedError(nodes[index])
		}
		return current.WithEditedNodes(nodes, func(node *topology.Node) { node.State, node.IsLeaving = topology.NodeActive, false }), nil
	})
}

// RemoveNodes marks draining nodes for removal, which follows once they hold nothing.
func (s *Service) RemoveNodes(nodes []topology.NodeID, done func(error)) {
	s.editMap(maxEditAttempts, done, func(current *topology.Map) (*topology.Map, error) {
		for _, id := range nodes {
			if node, _ := current.FindNode(id); node.State == topology.NodeActive {
				return nil, protocol.Errorf(protocol.CodeConflict, "node %s must be draining before it is removed", id)
			}
		}
		return current.WithEditedNodes(nodes, func(node *topology.Node) { node.IsLeaving = true }), nil
	})
}

func newDepartedError(node topology.NodeID) error {
	return protocol.Errorf(protocol.CodeConflict, "node %s was removed or declared lost, and can rejoin only under a new name", node)
}

// editMap applies edit, which changes only nodes, to the latest chosen map.
func (s *Service) editMap(remainingAttempts int, done func(error), edit func(*topology.Map) (*topology.Map, error)) {
	s.refreshMap(func(err error) {
		if err != nil {
			done(err)
			return
		}
		current := s.env.Topology.Map()
		next, err := edit(current)
		if err != nil || slices.Equal(next.Nodes, current.Nodes) {
			done(err)
			return
		}
		err = next.Validate()
		if err != nil {
			done(protocol.Errorf(protocol.CodeConflict, "%v", err))
			return
		}
		s.proposeMap(next, func(err error) {
			switch {
			case protocol.GetCode(err) != protocol.CodeConflict:
				done(err)
			case remainingAttempts > 1: // next may have been chosen and then replaced.
				s.editMap(remainingAttempts-1, func(err error) { done(protocol.MarkOutcomeUnknown(err)) }, edit)
			default:
				done(protocol.Errorf(protocol.CodeUnavailable, "the cluster map changed during each of %d attempts", maxEditAttempts))
			}
		})
	})
}
