package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair/retention"
	"github.com/covey-live/baton/protocol"
)

// enforceRetention trims the expired segments, and then frees whatever is trimmed or deleted.
func (i *inspection) enforceRetention(done func(error)) {
	previous := i.latest.StartOffset
	i.findRetentionStart(previous, func(start protocol.Offset, listErr error) {
		purge := func() {
			i.purgeSegments(0, start, nil, func(purgeErr error) {
				i.trimBroadcasts(start, func(err error) { done(cmp.Or(listErr, purgeErr, err)) })
			})
		}
		if start == previous {
			purge()
			return
		}
		i.node.Ingest.TrimStream(i.stream, start, continueWith(done, func() {
			i.env.Metrics.Add(trimmedBytesCounter, int(start-previous))
			purge()
		}))
	})
}

// readRetentionTime passes the current time to done, or the zero value if no segment expires by age.
func (c *coordinator) readRetentionTime(done func(retention.Time, error)) {
	if c.policy.getPolicy().Retention.MaxAge == 0 {
		done(retention.Time{}, nil)
		return
	}
	c.node.Clock.ReadBounds(func(bounds clock.Bounds, err error) {
		c.uptime.readLowerBound(bounds.Earliest, func(uptime time.Time, uptimeErr error) {
			done(retention.Time{Calendar: bounds.Earliest, Uptime: uptime}, cmp.Or(err, uptimeErr)) // S7: several sites support the current time.
		})
	})
}

// findRetentionStart returns the end of the expired segments that follow start, and schedules an
// inspection for the next expiry.
func (i *inspection) findRetentionStart(start protocol.Offset, done func(protocol.Offset, error)) {
	if !i.policy.getPolicy().Retention.CanExpire(start, i.latest.SealedEnd) && start >= i.copiedEnd {
		done(start, nil)
		return
	}
	i.readRetentionTime(func(now retention.Time, clockErr error) { // Without a time, the size limit still applies.
		i.skipExpiredPage(start, now, func(start protocol.Offset, err error) { done(start, cmp.Or(err, clockErr)) })
	})
}

func (i *inspection) skipExpiredPage(start protocol.Offset, now retention.Time, done func(protocol.Offset, error)) {
	i.listDescriptors(i.stream, start, descriptorPageSize, func(page []record.Descriptor, err error) {
		page = selectSegmentsBelow(page, i.latest.SealedEnd)
		if err != nil || len(page) == 0 {
			done(start, err)
			return
		}
		for _, sealed := range page {
			remaining, expires := i.policy.getPolicy().Retention.GetTimeToLive(sealed, i.latest.SealedEnd, now)
			if expires && remaining == 0 || sealed.End <= i.copiedEnd {
				start = sealed.End
				continue
			}
			if expires {
				i.scheduleExpiry(i.stream, max(remaining, i.getShortDelay()))
			}
			done(start, nil)
			return
		}
		i.findRetentionStart(start, done)
	})
}

// purgeSegments frees the copies, objects and registers of the trimmed segments in [from, end).
// A register outlives its object, so that a failed deletion is repeated. After such a failure, which
// is purgeErr, only local copies are freed. Trimming the registers up to end records that the purge is complete.
func (i *inspection) purgeSegments(from, end protocol.Offset, purgeErr error, done func(error)) {
	if purgeErr != nil { // Hints for all segments, repeated throughout an outage, would fill the queues of their replicas.
		from = max(from, i.task.notifiedEnd)
	}
	if from >= end {
		done(purgeErr)
		return
	}
	i.node.Lease.ListDescriptors(i.stream, from, descriptorPageSize, func(page []record.Descriptor, err error) {
		page = selectSegmentsBelow(page, end)
		purgedEnd := max(from, i.node.Lease.GetLocalTrimOffset(i.stream))
		if err != nil || len(page) == 0 && purgedEnd >= end {
			done(cmp.Or(purgeErr, err))
			return
		}
		if len(page) == 0 || countContiguous(page, purgedEnd) < len(page) { // A deletion preceded the move of a descriptor.
			i.broadcastDeletion()
		}
		pageEnd := end
		for _, trimmed := range page {
			i.jobs.notifyDroppedReplicas(i.stream, trimmed, nil)
			pageEnd = trimmed.End
		}
		i.task.notifiedEnd = max(i.task.notifiedEnd, pageEnd)
		purgeRest := func(err error) { i.purgeSegments(pageEnd, end, err, done) }
		if purgeErr != nil {
			purgeRest(purgeErr)
			return
		}
		runConcurrently(page, func(trimmed record.Descriptor, done func(error)) { i.archiver.deleteObject(i.stream, trimmed, done) },
			continueWith(purgeRest, func() { i.node.Lease.TrimDescriptors(i.stream, pageEnd, purgeRest) }))
	})
}

// needsPurge reports trimmed bytes whose purge this node has not seen complete.
func (n *nodeContext) needsPurge(stream string, latest record.Record) bool {
	return latest.StartOffset > 0 && n.node.Lease.GetLocalTrimOffset(stream) < latest.StartOffset
}

func (i *inspection) broadcastDeletion() {
	if i.task.broadcastRevision == i.latest.Revision {
		return
	}
	i.task.broadcastRevision = i.latest.Revision
	for _, node := range i.env.Topology.Map().Nodes {
		if i.node.Peers.GetStatus(node.ID).IsReachable {
			i.env.Router.Send(node.ID, &deletedStream{i.stream})
		}
	}
}

func selectSegmentsBelow(page []record.Descriptor, end protocol.Offset) []record.Descriptor {
	return slices.DeleteFunc(slices.Clone(page), func(sealed record.Descriptor) bool { return sealed.End > end })
}
