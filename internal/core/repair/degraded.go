package repair

import (
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
)

// prioritizeDegradedStream advances the inspection of a stream with a degraded segment, unless an outage is
// the only cause. An outage degrades thousands of streams while the lease layer serves their takeovers,
// so those are only audited, and advanced if a segment is down to its last copy.
func (c *coordinator) prioritizeDegradedStream(task *streamTask, release func()) {
	if !task.IsDegraded { // An inspection has started during the wait.
		c.env.Post(release)
		return
	}
	c.node.Lease.PrefetchStream(task.Stream, task.From, 1, func() {
		release()
		latest := c.node.Lease.GetLocalRecord(task.Stream)
		unmoved := slices.DeleteFunc(slices.Clone(latest.Sealed), func(sealed record.Descriptor) bool {
			return c.node.Lease.HasLocalDescriptor(task.Stream, sealed.End)
		})
		isStale := task.Revision.IsAfter(latest.Revision)
		if isStale || !slices.ContainsFunc(unmoved, c.awaitsUnreachableNode) {
			c.advanceInspection(streamReport{Stream: task.Stream, From: noOffset, NeedsQuorum: isStale || len(unmoved) > 0, isBackground: true})
			return
		}
		for _, sealed := range unmoved {
			if sealed.End > task.degradedAuditEnd {
				task.degradedAuditEnd = sealed.End
				c.auditor.auditSegment(task.Stream, sealed, c.advanceLastCopy)
			}
		}
	})
}

// awaitsUnreachableNode reports that one of the replicas is unreachable, or that no node can take a missing copy.
func (c *coordinator) awaitsUnreachableNode(sealed record.Descriptor) bool {
	if len(sealed.Replicas) < record.ReplicaCount {
		if _, found := c.planner.chooseTarget(auditedSegment{Descriptor: sealed, states: slices.Repeat([]copyState{copyComplete}, len(sealed.Replicas))}, sealed.Replicas); !found {
			return true
		}
	}
	return slices.ContainsFunc(sealed.Replicas, c.isUnreachable)
}

// advanceLastCopy requests an urgent inspection if a repair could add to the only copy of a segment.
func (c *coordinator) advanceLastCopy(audited auditedSegment) {
	if c.planWork(audited).isUrgent {
		c.requestInspection(streamReport{Stream: audited.stream, From: audited.Start, NeedsQuorum: true, IsUrgent: true})
	}
}
