package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// maxReportsPerTick is several times what a coordinator inspects in that time. Further reports wait.
const maxReportsPerTick = 8 * maxBatchEntries

// pendingReport is a report that no coordinator has acknowledged. A stream has at most one.
type pendingReport struct {
	streamReport
	dueAt time.Duration
}

func (s *Service) handleAccept(stored lease.StoredRegister) {
	report := streamReport{Stream: stored.Stream}
	if sealed := stored.Descriptor; sealed != nil {
		latest := s.node.Lease.GetLocalRecord(stored.Stream)
		if (sealed.Version == 0 || sealed.IsAudited) && sealed.End > latest.StartOffset {
			return // The record that sealed the segment was reported, or a coordinator has finished with it.
		}
		report.From, report.Revision, report.NeedsQuorum = sealed.Start, latest.Revision, true
	} else {
		report = s.newRecordReport(stored.Stream, *stored.Record)
		s.updateFallbackTimeout(stored.Stream, *stored.Record)
	}
	s.reportStream(report)
	task, found := s.tasks.Get(stored.Stream)
	if !found || stored.Record == nil {
		return
	}
	if !report.IsDegraded && s.FindCoordinator(stored.Stream) == s.env.Self { // A degraded seal makes the count incomplete until its inspection.
		s.auditNewSeals(task, *stored.Record)
	}
	if isAwaitingReconnect(*stored.Record) {
		s.scheduleInspection(task, s.trackReconnectWindow(task, *stored.Record))
	}
}

func (s *Service) newRecordReport(stream string, latest record.Record) streamReport {
	report := streamReport{Stream: stream, From: latest.SealedEnd, Revision: latest.Revision}
	for _, sealed := range latest.Sealed {
		report.From = min(report.From, sealed.Start)
		report.NeedsQuorum = report.NeedsQuorum || slices.ContainsFunc(sealed.Replicas, s.isInactive)
		isUrgent := s.lacksRegionSpread(sealed.Replicas)
		if (isUrgent || len(sealed.Replicas) < record.ReplicaCount || slices.ContainsFunc(sealed.Replicas, s.hadFault)) && !s.node.Lease.HasLocalDescriptor(stream, sealed.End) {
			report.IsDegraded, report.IsUrgent = true, report.IsUrgent || isUrgent
		}
	}
	report.NeedsQuorum = report.NeedsQuorum || report.IsUrgent || latest.Deleted || needsStartTime(latest) || s.needsPurge(stream, latest)
	return report
}

// reportDamage is urgent if a sealed segment lacks another copy besides this node's.
func (s *Service) reportDamage(stream string, damaged record.Descriptor) {
	isUrgent := damaged.End != 0 && !s.mayBeInOwnArchive(damaged) && (len(damaged.Replicas) < record.ReplicaCount || slices.ContainsFunc(damaged.Replicas, s.isUnreachable))
	s.reportStream(streamReport{Stream: stream, From: damaged.Start, NeedsQuorum: true, IsUrgent: isUrgent})
}

func (s *Service) reportStream(report streamReport) {
	if s.FindCoordinator(report.Stream) == s.env.Self {
		s.requestInspection(report)
		return
	}
	// The reports of all acceptors arrive before the coordinator's own is due, and merge with it.
	delay := s.getAuditDelay(report)
	if report.IsDegraded { // A later report would make the count incomplete again.
		delay = s.getShortDelay()
	}
	next := pendingReport{report, roundUp(s.env.Now()+delay/3, delay/2)}
	if pending, found := s.reports.Get(report.Stream); found {
		next.merge(pending.streamReport)
		next.dueAt = min(next.dueAt, pending.dueAt)
	}
	s.reports.Set(report.Stream, next)
}

// roundUp aligns deadlines, so that their messages share a batch.
func roundUp(deadline, interval time.Duration) time.Duration {
	return deadline.Truncate(interval) + interval
}

func (s *Service) sendReports() {
	var batches env.OrderedMap[topology.NodeID, []streamReport]
	now := s.env.Now()
	for stream, report := range s.reports.All() {
		if report.dueAt > now {
			continue
		}
		coordinator := s.FindCoordinator(stream)
		if batch, _ := batches.Get(coordinator); len(batch) < maxReportsPerTick {
			batches.Set(coordinator, append(batch, report.streamReport))
			s.reports.Delete(stream)
		}
	}
	for coordinator, reports := range batches.All() {
		for batch := range slices.Chunk(reports, maxBatchEntries) {
			s.sendReportBatch(coordinator, batch)
		}
	}
}

func (s *Service) sendReportBatch(coordinator topology.NodeID, batch []streamReport) {
	env.Call(s.env.Router, coordinator, &reportRequest{batch}, callTimeout, func(_ env.Sender, _ *reportReply, err error) {
		if err != nil {
			for _, report := range batch {
				s.reportStream(report)
			}
		}
	})
}

func (s *Service) serveReport(_ env.Sender, request *reportRequest, respond func(*reportReply)) {
	for _, report := range request.Streams {
		s.requestInspection(report)
	}
	respond(&reportReply{})
}
