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
func (s *Service) recordRepairResult(audited auditedSegment, salvageSources []topology.NodeID, isStalled bool) {
	shard, key := s.getShard(audited.stream), audited.getKey()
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
	shard.stalledRepairs[key] = stalledRepair{salvageSources, s.env.Now()}
}

// isUnrecoverable awaits a stalled repair if several damaged copies may complete each other, or a lost node answers.
func (scan *shardScan) isUnrecoverable(audited auditedSegment) bool {
	if !audited.lacksCompleteCopy() {
		return false
	}
	salvageSources := scan.listSalvageSources(audited)
	stalled, found := scan.shard.stalledRepairs[audited.getKey()]
	if found {
		scan.shard.stalledRepairs[audited.getKey()] = stalledRepair{stalled.salvageSources, scan.env.Now()}
	}
	remaining := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return !scan.env.Topology.Map().IsLost(node) })
	return len(remaining) <= 1 && len(salvageSources) == 0 || found && slices.Equal(stalled.salvageSources, salvageSources)
}

// forgetResolvedStalls drops the segments that the scan found repaired or trimmed.
func (scan *shardScan) forgetResolvedStalls() {
	maps.DeleteFunc(scan.shard.stalledRepairs, func(_ record.SegmentKey, stalled stalledRepair) bool { return stalled.seenAt < scan.startedAt })
}

// countUnrecoverable counts a segment without a local source, unless the archive may have it. A scan looks up
// only the first such object, since a lost site can leave many. Once that is repaired, the next scan takes another.
func (scan *shardScan) countUnrecoverable(audited auditedSegment) {
	found := Backlog{UnrecoverableSegments: 1, UnrecoverableStream: audited.stream, UnrecoverableEnd: audited.End}
	if !audited.Archived || scan.node.Archive == nil {
		scan.backlog.addMultiple(found, 1)
		return
	}
	if scan.archiveOnly.addMultiple(found, 1); scan.archiveOnly.UnrecoverableSegments == 1 {
		scan.pendingCount++
		scan.node.Archive.HasObject(audited.stream, audited.Descriptor, func(exists bool, err error) {
			scan.isObjectMissing = !exists && err == nil
			scan.completeStep()
		})
	}
}
