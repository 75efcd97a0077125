package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// maxReportsPerTick is several times what a coordinator inspects in that time. Further reports wait.
const maxReportsPerTick = 8 * maxBatchEntries

// pendingReport is a report that no coordinator has acknowledged. A stream has at most one.
type pendingReport struct {
	streamReport
	dueAt time.Duration
}

// reporter delivers the reports of this node, as an acceptor or a replica, to the coordinators.
type reporter struct {
	*nodeContext
	coordinator *coordinator
	monitor     *conditionMonitor
	policy      *archivePolicy

	reports env.OrderedMap[string, pendingReport]
}

// reportDamage is urgent if a sealed segment lacks another copy besides this node's.
func (r *reporter) reportDamage(stream string, damaged record.Descriptor) {
	isUrgent := damaged.End != 0 && !r.policy.mayBeInOwnArchive(damaged) && (len(damaged.Replicas) < record.ReplicaCount || slices.ContainsFunc(damaged.Replicas, r.isUnreachable))
	r.reportStream(streamReport{Stream: stream, From: damaged.Start, NeedsQuorum: true, IsUrgent: isUrgent})
}

func (r *reporter) reportStream(report streamReport) {
	if r.monitor.findCoordinator(report.Stream) == r.env.Self {
		r.coordinator.requestInspection(report)
		return
	}
	// The reports of all acceptors arrive before the coordinator's own is due, and merge with it.
	delay := r.getAuditDelay(report)
	if report.IsDegraded { // A later report would make the count incomplete again.
		delay = r.getShortDelay()
	}
	next := pendingReport{report, roundUp(r.env.Now()+delay/3, delay/2)}
	if pending, found := r.reports.Get(report.Stream); found {
		next.merge(pending.streamReport)
		next.dueAt = min(next.dueAt, pending.dueAt)
	}
	r.reports.Set(report.Stream, next)
}

// roundUp aligns deadlines, so that their messages share a batch.
func roundUp(deadline, interval time.Duration) time.Duration {
	return deadline.Truncate(interval) + interval
}

func (r *reporter) sendReports() {
	var batches env.OrderedMap[topology.NodeID, []streamReport]
	now := r.env.Now()
	for stream, report := range r.reports.All() {
		if report.dueAt > now {
			continue
		}
		coordinator := r.monitor.findCoordinator(stream)
		if batch, _ := batches.Get(coordinator); len(batch) < maxReportsPerTick {
			batches.Set(coordinator, append(batch, report.streamReport))
			r.reports.Delete(stream)
		}
	}
	for coordinator, reports := range batches.All() {
		for batch := range slices.Chunk(reports, maxBatchEntries) {
			r.sendReportBatch(coordinator, batch)
		}
	}
}

func (r *reporter) sendReportBatch(coordinator topology.NodeID, batch []streamReport) {
	env.Call(r.env.Router, coordinator, &reportRequest{batch}, callTimeout, func(_ env.Sender, _ *reportReply, err error) {
		if err != nil {
			for _, report := range batch {
				r.reportStream(report)
			}
		}
	})
}
