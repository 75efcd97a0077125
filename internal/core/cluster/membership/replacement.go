package membership

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// isReplacingSite reports whether site has a lost node, and otherwise only removed nodes and replacements.
func isReplacingSite(clusterMap *topology.Map, site string) bool {
	nodes, _ := topology.SelectNodes(clusterMap.Nodes, []string{site}) // A new site has none.
	return slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.State == topology.NodeLost }) &&
		!slices.ContainsFunc(nodes, func(node topology.Node) bool { return !clusterMap.IsLost(node.ID) && !node.IsReplacement })
}

// ListReplacements passes to done those of nodes that replace a lost site, and are running or have not
// started yet. A repeated declaration of that site does not mean them.
func (s *Service) ListReplacements(nodes []topology.NodeID, done func([]topology.NodeID)) {
	replacements := filterNodes(nodes, func(id topology.NodeID) bool {
		node, _ := s.env.Topology.Map().FindNode(id)
		return node.IsReplacement && node.State == topology.NodeActive
	})
	if len(replacements) == 0 {
		done(nil)
		return
	}
	s.pollStatus(false, func(result *statusPoll) {
		shardCounts := countShardsByNode(result.clusterMap)
		hasFailed := func(id topology.NodeID) bool {
			if slices.Contains(result.unresponsiveNodes, id) { // It is a current or planned acceptor.
				return shardCounts[id] > 0
			}
			return !result.hasReply(id) && !s.peers.GetStatus(id).IsReachable
		}
		if slices.ContainsFunc(replacements, hasFailed) {
			replacements = nil // The site has failed again.
		}
		done(replacements)
	})
}
