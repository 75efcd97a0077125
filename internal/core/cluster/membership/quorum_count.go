package membership

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
)

// The local counts of a majority do not suffice: at the one member that it shares with a chosen value's
// majority, an unchosen value may hide that one. So one member of each shard with a silent acceptor also
// counts the shard's chosen values, once its local count shows that a drain may be complete.

// listQuorumShards returns the shards with a silent acceptor in which this node is the first other one.
func (c *referenceCounter) listQuorumShards(silentNodes []topology.NodeID) []int {
	clusterMap := c.env.Topology.Map()
	isSilent := func(node topology.NodeID) bool { return slices.Contains(silentNodes, node) }
	return slices.DeleteFunc(c.lease.ListLocalShards(), func(shardIndex int) bool {
		members := clusterMap.Shards[shardIndex].Group.Members
		first := slices.IndexFunc(members, func(node topology.NodeID) bool { return !isSilent(node) && !clusterMap.IsLost(node) })
		return first < 0 || members[first] != c.env.Self || !slices.ContainsFunc(members, isSilent)
	})
}

func (p *referenceScan) mayCompleteDrain() bool {
	shardCounts := countShardsByNode(p.clusterMap)
	return slices.ContainsFunc(p.clusterMap.Nodes, func(node topology.Node) bool {
		return node.State == topology.NodeDraining && p.counts[node.ID] == 0 && shardCounts[node.ID] == 0
	})
}

// scanQuorumPage leaves the remaining shards to the next pass if one has no majority.
func (c *referenceCounter) scanQuorumPage(pass *referenceScan) {
	pass.isScanningQuorum = true
	c.lease.ScanQuorum(pass.quorumShards[0], pass.cursor, func(page []lease.ScannedRegister, next lease.Cursor, err error) {
		c.env.Post(c.continuePass)
		if err != nil {
			pass.quorumShards = nil
			return
		}
		for _, scanned := range page {
			if scanned.Descriptor != nil && scanned.IsChosen { // It replaces the copy in its record.
				pass.pending = slices.DeleteFunc(pass.pending, func(listed reference) bool {
					return listed.stream == scanned.Stream && listed.segment.End == scanned.Descriptor.End
				})
			}
			pass.pending = append(pass.pending, c.listReferences(scanned.StoredRegister)...)
			if !scanned.IsChosen { // Removal: an unchosen value may hide a segment.
				pass.unconfirmed = append(pass.unconfirmed, scanned.StoredRegister)
			}
		}
		pass.cursor = next
		if next == "" {
			pass.confirmedShards, pass.quorumShards = append(pass.confirmedShards, pass.quorumShards[0]), pass.quorumShards[1:]
		}
	})
}
