package repair

import (
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// EraseCheck says what depends on the disks of some nodes.
type EraseCheck struct {
	// Reasons say why the disks must not be erased now. With none, no segment and no register depends on them.
	Reasons []string
	// LastCopyCount is a lower bound of the segments that no other node has complete. LastCopyStream has one of them.
	LastCopyCount  int64
	LastCopyStream string
	// UnreadCopyCount counts the copies that would become the last, and have not been read from their devices. It
	// omits UncheckedShardCount shards. Both hold only for Service.CheckLoss.
	UnreadCopyCount     int64
	UncheckedShardCount int
}

func (b *backlogCounter) checkErase(nodes []topology.NodeID, checksLastCopies bool, done func(EraseCheck)) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return b.getNode(node).State == topology.NodeRemoved })
	if len(nodes) == 0 {
		b.env.Post(func() { done(EraseCheck{}) })
		return
	}
	reachable := b.listReachableNodes()
	b.pollBacklogs(reachable, &backlogRequest{SelectedNodes: nodes, ChecksLastCopies: checksLastCopies}, func(total clusterBacklog) {
		var reasons []string
		addReason := func(applies bool, format string, arguments ...any) {
			if applies {
				reasons = append(reasons, fmt.Sprintf(format, arguments...))
			}
		}
		for _, node := range reachable {
			addReason(slices.Contains(nodes, node), "node %s is running and can take new data at any time: stop it first", node)
			if reply := total.replies[node]; reply != nil {
				addReason(reply.DamagedCopies > 0, "node %s has %d unreadable copies that are not repaired yet", node, reply.DamagedCopies)
			}
		}
		for _, node := range nodes { // That input was never acked, so it does not delay the declaration of a dead node.
			addReason(!checksLastCopies && total.reportsDirectInput(node),
				"node %s may have the only copy of RTMP or SRT input in direct-input/: start it, and stop it with SIGTERM once that directory is empty", node)
		}
		addReason(len(total.unknownNodes) > 0, "the state of nodes %v is not known yet", total.unknownNodes)
		addReason(total.incompleteShardCount > 0, "the copies of %d of %d shards are not counted yet", total.incompleteShardCount, len(b.coordinator.shards))
		found := total.selected
		addReason(found.OpenSegments > 0, "%d open segments list %v, and their recovery may need those copies", found.OpenSegments, nodes)
		addReason(found.AtRiskSegments > 0, "%d sealed segments that list %v lack another copy too", found.AtRiskSegments, nodes)
		if found.ExampleStream != "" {
			reasons[len(reasons)-1] += fmt.Sprintf("; see stream %q", found.ExampleStream)
		}
		shardCount := b.countDependentShards(nodes, total.replies)
		addReason(shardCount > 0, "%d shards with lease registers on %v are moving, or lack a majority of other acceptors that vote", shardCount, nodes)
		done(EraseCheck{reasons, found.LastCopies, found.LastCopyStream, found.UnreadCopies, total.uncheckedShardCount})
	})
}

func (b clusterBacklog) reportsDirectInput(node topology.NodeID) bool {
	for _, reply := range b.replies {
		if slices.Contains(reply.DirectInputNodes, node) {
			return true
		}
	}
	return false
}

// countDependentShards counts the shards in which one of nodes could not catch up from an empty disk (L5).
func (b *backlogCounter) countDependentShards(nodes []topology.NodeID, replies map[topology.NodeID]*backlogReply) (shardCount int) {
	isErased := func(node topology.NodeID) bool { return slices.Contains(nodes, node) }
	hasErasedMember := func(group topology.Group) bool { return slices.ContainsFunc(group.Members, isErased) }
	for shardIndex, shard := range b.env.Topology.Map().Shards {
		voterCount := 0
		for _, node := range shard.Group.Members {
			if reply := replies[node]; reply != nil && !isErased(node) && slices.Contains(reply.VotingShards, shardIndex) {
				voterCount++
			}
		}
		if slices.ContainsFunc(shard.ListGroups(), hasErasedMember) && (shard.Move != nil || voterCount < shard.Group.CountMajority()) {
			shardCount++
		}
	}
	return shardCount
}
