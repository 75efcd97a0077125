package repair

import (
	"slices"

	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// acceptor reports the registers that this node accepts, and ends the disconnected streams that no coordinator ends.
type acceptor struct {
	*nodeContext
	coordinator *coordinator
	monitor     *conditionMonitor
	reporter    *reporter

	fallbackTimeouts map[string]*fallbackTimeout
	fallbackEnds     workQueue[*fallbackTimeout]
}

func (a *acceptor) handleAccept(stored lease.StoredRegister) {
	report := streamReport{Stream: stored.Stream}
	if sealed := stored.Descriptor; sealed != nil {
		latest := a.node.Lease.GetLocalRecord(stored.Stream)
		if (sealed.Version == 0 || sealed.IsAudited) && sealed.End > latest.StartOffset {
			return // The record that sealed the segment was reported, or a coordinator has finished with it.
		}
		report.From, report.Revision, report.NeedsQuorum = sealed.Start, latest.Revision, true
	} else {
		report = a.newRecordReport(stored.Stream, *stored.Record)
		a.updateFallbackTimeout(stored.Stream, *stored.Record)
	}
	a.reporter.reportStream(report)
	if stored.Record != nil {
		a.coordinator.handleAcceptedRecord(stored.Stream, *stored.Record, report.IsDegraded)
	}
}

func (a *acceptor) newRecordReport(stream string, latest record.Record) streamReport {
	report := streamReport{Stream: stream, From: latest.SealedEnd, Revision: latest.Revision, isDeletion: latest.Deleted}
	for _, sealed := range latest.Sealed {
		report.From = min(report.From, sealed.Start)
		report.NeedsQuorum = report.NeedsQuorum || slices.ContainsFunc(sealed.Replicas, a.isInactive)
		isUrgent := a.lacksRegionSpread(sealed.Replicas)
		if (isUrgent || len(sealed.Replicas) < record.ReplicaCount || slices.ContainsFunc(sealed.Replicas, a.monitor.hadFault)) && !a.node.Lease.HasLocalDescriptor(stream, sealed.End) {
			report.IsDegraded, report.IsUrgent = true, report.IsUrgent || isUrgent
		}
	}
	report.NeedsQuorum = report.NeedsQuorum || report.IsUrgent || latest.Deleted || needsStartTime(latest) || a.needsPurge(stream, latest)
	return report
}
