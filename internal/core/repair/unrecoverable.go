package repair

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

var (
	errNoSource      = errors.New("no source returned the next chunk")
	errUnknownObject = errors.New("the archive did not return the next chunk, but may have it")
)

// stalledRepair says that no target of a segment's latest repair could add a chunk to its copy.
type stalledRepair struct {
	salvageSources []topology.NodeID
	// seenAt is the time of that repair, or of the latest scan that found no complete copy.
	seenAt time.Duration
}

// confirmStall passes the result of a copy to done. It keeps errNoSource for an archived segment only if the archive
// says that the next chunk is missing or corrupt. An archive that does not answer may still have it.
func (r *replicaServer) confirmStall(key record.SegmentKey, sealed record.Descriptor, copyErr error, done func(error)) {
	if !errors.Is(copyErr, errNoSource) || !sealed.Archived || r.node.Archive == nil {
		done(copyErr)
		return
	}
	r.node.Chunks.FindEnd(key, sealed.Start, false, func(end protocol.Offset, err error) {
		if err != nil || end >= sealed.End {
			done(errUnknownObject)
			return
		}
		r.node.Archive.Read(read.SegmentRange{Stream: key.Stream, Segment: sealed, From: end, End: sealed.End}, 1, func(_ []protocol.Chunk, readErr error) {
			r.node.Archive.HasObject(key.Stream, sealed, func(exists bool, err error) {
				if err == nil && !exists || errors.Is(readErr, env.ErrCorrupt) || errors.Is(readErr, env.ErrNotStored) {
					done(copyErr)
					return
				}
				done(errUnknownObject)
			})
		})
	})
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

// invalidateUnderReplicatedShards discards the scans whose result a new salvage source may change.
func (c *coordinator) invalidateUnderReplicatedShards() {
	for shardIndex := range c.shards {
		if shard := &c.shards[shardIndex]; shard.result != nil && shard.result.backlog.UnderReplicatedSegments > 0 || shard.running != nil {
			shard.invalidate()
		}
	}
}
