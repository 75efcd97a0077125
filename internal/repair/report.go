package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/lease"
	"github.com/covey-live/baton/internal/machine"
	"github.com/covey-live/baton/internal/topology"
	"github.com/covey-live/baton/protocol"
)

// maxReportsPerTick is several times what a coordinator inspects in that time. Further reports wait.
const maxReportsPerTick = 8 * maxBatchEntries

// pendingReport is a report that no coordinator has acknowledged. A stream has at most one.
type pendingReport struct {
	from  protocol.Offset
	dueAt time.Duration
}

func (s *Service) reportRegister(stored lease.StoredRegister) {
	from := noOffset
	if segments := listSegments(stored); len(segments) > 0 {
		from = segments[0].Start
	}
	s.reportStream(stored.Stream, from)
	if task, found := s.tasks.Get(stored.Stream); found && stored.Record != nil && isAwaitingReconnect(*stored.Record) {
		s.scheduleInspection(task, task.trackReconnectWindow(*stored.Record, s.env.Now()))
	}
}

// reportStream has the coordinator inspect the record of stream, and its segments that end above from.
func (s *Service) reportStream(stream string, from protocol.Offset) {
	if s.findCoordinator(stream) == s.env.Self {
		s.requestInspection(stream, from)
		return
	}
	report, found := s.reports.Get(stream)
	if !found {
		// The reports of all acceptors then arrive before the coordinator's own is due, and merge with it.
		report = pendingReport{from: from, dueAt: s.env.Now() + s.options.AuditDelay/2}
	}
	report.from = min(report.from, from)
	s.reports.Set(stream, report)
}

func (s *Service) sendReports() {
	var batches machine.OrderedMap[topology.NodeID, []streamReport]
	now := s.env.Now()
	for stream, report := range s.reports.All() {
		if report.dueAt > now {
			continue
		}
		coordinator := s.findCoordinator(stream)
		if batch, _ := batches.Get(coordinator); len(batch) < maxReportsPerTick {
			batches.Set(coordinator, append(batch, streamReport{stream, report.from}))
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
	machine.Call(s.env.Router, coordinator, &reportRequest{batch}, callTimeout, func(_ machine.Sender, _ *reportReply, err error) {
		if err != nil {
			for _, report := range batch {
				s.reportStream(report.Stream, report.From)
			}
		}
	})
}

func (s *Service) serveReport(_ machine.Sender, request *reportRequest, respond func(*reportReply)) {
	for _, report := range request.Streams {
		s.requestInspection(report.Stream, report.From)
	}
	respond(&reportReply{})
}
