package repair

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
)

var errNoSource = errors.New("no source returned the next chunk")

// stalledRepair says that no target of a segment's latest repair could add a chunk to its copy.
type stalledRepair struct {
	salvageSources []topology.NodeID
	// seenAt is the time of that repair, or of the latest scan that found no complete copy.
	seenAt time.Duration
}

// lacksCompleteCopy is false while any copy is unknown, and for a segment that needs no copy.
func (a auditedSegment) lacksCompleteCopy() bool {
	return !isOnlyInArchive(a.Descriptor) && len(a.selectReplicas(a.Replicas, copyDamaged)) == len(a.Replicas)
}

func (shard shardState) hasUnrecoverableSegment() bool {
	return shard.result != nil && shard.result.backlog.UnrecoverableSegments > 0
}

// recordRepairResult has the shard scanned again once the repair of a segment without a complete copy stalls.
func (c *coordinator) recordRepairResult(audited auditedSegment, salvageSources []topology.NodeID, isStalled bool) {
	shard, key := c.getShard(audited.stream), audited.getKey()
	if !isStalled || !audited.lacksCompleteCopy() || !shard.isCoordinated {
		delete(shard.stalledRepairs, key)
		return
	}
	previous, found := shard.stalledRepairs[key]
	if !found || !slices.Equal(previous.salvageSources, salvageSources) {
		shard.hasNewStall = true
	}
	if shard.stalledRepairs == nil {
		shard.stalledRepairs = map[record.SegmentKey]stalledRepair{}
	}
	shard.stalledRepairs[key] = stalledRepair{salvageSources, c.env.Now()}
}

// isUnrecoverable awaits a stalled repair if several damaged copies may complete each other, a lost node answers,
// or the archive may return the object.
func (scan *shardScan) isUnrecoverable(audited auditedSegment) bool {
	if !audited.lacksCompleteCopy() {
		return false
	}
	salvageSources := scan.prober.listSalvageSources(audited)
	stalled, found := scan.shard.stalledRepairs[audited.getKey()]
	if found {
		scan.shard.stalledRepairs[audited.getKey()] = stalledRepair{stalled.salvageSources, scan.env.Now()}
	}
	remaining := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return !scan.env.Topology.Map().IsLost(node) })
	mayHaveSource := len(remaining) > 1 || len(salvageSources) > 0 || audited.Archived && scan.node.Archive != nil
	return !mayHaveSource || found && slices.Equal(stalled.salvageSources, salvageSources)
}

// forgetResolvedStalls drops the segments that the scan found repaired or trimmed.
func (scan *shardScan) forgetResolvedStalls() {
	maps.DeleteFunc(scan.shard.stalledRepairs, func(_ record.SegmentKey, stalled stalledRepair) bool { return stalled.seenAt < scan.startedAt })
}

// invalidateUnrecoverableShards discards the scans whose result a new salvage source may change.
func (c *coordinator) invalidateUnrecoverableShards() {
	for shardIndex := range c.shards {
		if shard := &c.shards[shardIndex]; shard.hasUnrecoverableSegment() || shard.running != nil {
			shard.invalidate()
		}
	}
}
