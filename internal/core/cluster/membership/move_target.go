package membership

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// interimPlan is the plan of clusterMap without its unreachableNodes.
type interimPlan struct {
	clusterMap       *topology.Map
	unreachableNodes []topology.NodeID
	groups           [][]topology.NodeID
}

// listMoveTargets returns, for each shard, the members of its next group, or nil if it needs no move.
//
// That is its planned group, unless a draining member would then have to wait for an unreachable node. The shard then
// moves to an interim group of reachable nodes, and to its planned one later. An interim group has no draining
// member, so nodes that disagree about reachability cannot move a shard back and forth.
func (s *Service) listMoveTargets(clusterMap *topology.Map) [][]topology.NodeID {
	var drainingNodes, unreachableNodes []topology.NodeID
	for _, node := range clusterMap.Nodes {
		if node.State == topology.NodeDraining {
			drainingNodes = append(drainingNodes, node.ID)
		} else if node.State == topology.NodeActive && !s.peers.GetStatus(node.ID).IsReachable {
			unreachableNodes = append(unreachableNodes, node.ID)
		}
	}
	targets := make([][]topology.NodeID, len(clusterMap.Shards))
	for shardIndex, shard := range clusterMap.Shards {
		if !s.needsMove(clusterMap, shardIndex) {
			continue
		}
		targets[shardIndex] = s.getPlannedMembers(clusterMap, shardIndex)
		isDraining := func(node topology.NodeID) bool { return slices.Contains(drainingNodes, node) }
		blocksMove := func(node topology.NodeID) bool {
			return slices.Contains(unreachableNodes, node) && !slices.Contains(shard.Group.Members, node)
		}
		if !slices.ContainsFunc(shard.Group.Members, isDraining) || !slices.ContainsFunc(targets[shardIndex], blocksMove) {
			continue
		}
		if members := s.getInterimGroups(clusterMap, unreachableNodes)[shardIndex]; len(members) >= topology.MinSiteCount {
			targets[shardIndex] = members
		}
	}
	return targets
}

func (s *Service) getInterimGroups(clusterMap *topology.Map, unreachableNodes []topology.NodeID) [][]topology.NodeID {
	if s.interim.clusterMap != clusterMap || !slices.Equal(s.interim.unreachableNodes, unreachableNodes) {
		s.interim = interimPlan{clusterMap, unreachableNodes, clusterMap.WithNodeState(unreachableNodes, topology.NodeDraining).PlanGroups()}
	}
	return s.interim.groups
}
