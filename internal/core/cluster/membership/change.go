package membership

import (
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

// Every change is idempotent, and calls done once it is recorded. GetProgress follows the rest.

// AddNodes adds nodes to the map. They get their shards once they run.
func (s *Service) AddNodes(nodes []topology.Node, done func(error)) {
	s.editMap(maxEditAttempts, done, func(current *topology.Map) (*topology.Map, error) {
		var added []topology.Node
		for _, node := range nodes {
			existing, found := current.FindNode(node.ID)
			existing.State, existing.IsLeaving = node.State, node.IsLeaving
			switch {
			case !found:
				added = append(added, node)
			case current.IsLost(node.ID):
				return nil, newDepartedError(node.ID)
			case existing != node:
				return nil, protocol.Errorf(protocol.CodeConflict, "node %s is already a member with region=%q, peer_address=%q, client_url=%q",
					node.ID, existing.Region, existing.PeerAddress, existing.ClientURL)
			}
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
		return next, nil
	})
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
		if err := next.Validate(); err != nil {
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

// DeclareLost declares that nodes and their data are permanently gone. It needs no quorum. Unless
// acceptsDataLoss is set, it refuses a loss in more than one site, which the promises do not cover.
func (s *Service) DeclareLost(nodes []topology.NodeID, acceptsDataLoss bool, done func(error)) {
	if err := s.checkLoss(nodes, acceptsDataLoss); err != nil {
		s.env.Post(func() { done(err) })
		return
	}
	s.lease.DeclareLost(nodes)
	s.lease.WaitUntilSynced(func() { done(nil) })
}

func (s *Service) checkLoss(nodes []topology.NodeID, acceptsDataLoss bool) error {
	if err := s.lease.GetStatus().StoreError; err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "node %s cannot store the declaration: %v", s.env.Self, err)
	}
	current := s.env.Topology.Map()
	if nodes = slices.DeleteFunc(slices.Clone(nodes), current.IsLost); len(nodes) == 0 {
		return nil
	}
	for _, id := range nodes {
		if s.peers.GetStatus(id).IsReachable {
			return protocol.Errorf(protocol.CodeConflict, "node %s is running: remove it, or stop it before declaring it lost", id)
		}
	}
	next := current.WithNodeState(nodes, topology.NodeLost)
	unreplaced, accepted := slices.Clone(nodes), s.getAcceptedMap()
	for shardIndex, shard := range next.Shards {
		if accepted.Shards[shardIndex].Move == nil {
			shard.Move = nil
		}
		for _, group := range shard.ListGroups() {
			lost := slices.DeleteFunc(slices.Clone(group.Members), func(id topology.NodeID) bool { return !next.IsLost(id) })
			if len(group.Members)-len(lost) < group.CountMajority() {
				return protocol.Errorf(protocol.CodeConflict, "without %v, shard %d would never have a majority of its acceptors %v again", lost, shardIndex, group.Members)
			}
			unreplaced = append(unreplaced, lost...)
		}
	}
	if sites := listSites(next, unreplaced); len(sites) > 1 && !acceptsDataLoss {
		return protocol.Errorf(protocol.CodeConflict, "the lost nodes would span the sites %q, but acked data is only promised to survive the loss of one; to proceed, set --accept-data-loss", sites)
	}
	return nil
}

// getAcceptedMap returns the later of this node's map and the one in its own register. The latter
// may not be chosen, but it shows which moves are complete: their end is proposed only once a
// majority of the new group votes. Confirming it could need the node that is being declared lost.
func (s *Service) getAcceptedMap() *topology.Map {
	var accepted topology.Map
	current, value := s.env.Topology.Map(), s.lease.GetLocalValue(mapValueName)
	if value.Version < current.Version || cbor.Unmarshal(value.Data, &accepted) != nil {
		return current
	}
	return &accepted
}

func listSites(clusterMap *topology.Map, nodes []topology.NodeID) []string {
	sites := map[string]bool{}
	for _, id := range nodes {
		node, _ := clusterMap.FindNode(id)
		sites[node.Site] = true
	}
	return slices.Sorted(maps.Keys(sites))
}
