package repair

import (
	"math"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

var (
	underReplicatedGauge = &env.Metric{Name: "baton_under_replicated_segments", Help: "Segments that this node coordinates and that lack a complete, reachable copy. NaN if none is known, but the count is incomplete."}
	laggingGauge         = &env.Metric{Name: "baton_lagging_segments", Help: "The part of baton_under_replicated_segments whose third copy only lagged at a recent seal. NaN if the count is incomplete."}
	archiveSegmentsGauge = &env.Metric{Name: "baton_archive_backlog_segments", Help: "Sealed segments that this node coordinates and that are not archived."}
	archiveBytesGauge    = &env.Metric{Name: "baton_archive_backlog_bytes", Help: "Payload bytes of baton_archive_backlog_segments."}
	missingObjectsGauge  = &env.Metric{Name: "baton_archive_missing_objects", Help: "Segments that this node coordinates, and whose only copy the archive has lost."}
	foreignPrefixGauge   = &env.Metric{Name: "baton_archive_prefix_conflict", Help: "1 while this node uploads and deletes nothing, because the archive prefix belongs to another cluster."}
	uncountedShardsGauge = &env.Metric{Name: "baton_uncounted_shards", Help: "Shards that this node coordinates and has not scanned since the last change of a node."}
	scrubProgressGauge   = &env.Metric{Name: "baton_scrub_progress_ratio", Help: "Fraction of the local segments that the current scrub pass has read."}

	inspectionsCounter      = &env.Metric{Name: "baton_repair_inspections_total", Help: "Inspections of streams by this node."}
	scansCounter            = &env.Metric{Name: "baton_repair_scans_total", Help: "Scans of shards by this node."}
	scannedRegistersCounter = &env.Metric{Name: "baton_repair_scanned_registers_total", Help: "Local registers that those scans read."}
	auditedCopiesCounter    = &env.Metric{Name: "baton_audited_copies_total", Help: "Copies that this node looked up for a coordinator."}
	repairedBytesCounter    = &env.Metric{Name: "baton_repaired_bytes_total", Help: "Payload bytes that repair copied to this node."}
	failedCopiesCounter     = &env.Metric{Name: "baton_repair_failures_total", Help: "Repair copies to this node that failed."}
	deletedCopiesCounter    = &env.Metric{Name: "baton_deleted_copies_total", Help: "Abandoned, superseded, archived or trimmed copies that this node deleted."}
	trimmedBytesCounter     = &env.Metric{Name: "baton_retention_trimmed_bytes_total", Help: "Payload bytes that this node trimmed from streams under the retention policy."}
	archivedBytesCounter    = &env.Metric{Name: "baton_archived_bytes_total", Help: "Payload bytes that this node verified in the archive."}
	archiveFailuresCounter  = &env.Metric{Name: "baton_archive_failures_total", Help: "Uploads, lookups, listings and deletions of archive objects that failed."}
	scrubbedBytesCounter    = &env.Metric{Name: "baton_scrubbed_bytes_total", Help: "Payload bytes that the scrubber verified."}
	scrubErrorsCounter      = &env.Metric{Name: "baton_scrub_errors_total", Help: "Copies that the scrubber found corrupt or unreadable."}
)

func (s *Service) exportMetrics() {
	for _, counter := range []*env.Metric{
		inspectionsCounter, repairedBytesCounter, failedCopiesCounter, deletedCopiesCounter, trimmedBytesCounter,
		archivedBytesCounter, archiveFailuresCounter, scrubbedBytesCounter, scrubErrorsCounter, scansCounter, scannedRegistersCounter, auditedCopiesCounter,
	} {
		s.env.Metrics.Add(counter, 0)
	}
	s.env.Metrics.Set(scrubProgressGauge, 0)
	s.env.Metrics.Set(foreignPrefixGauge, 0)
	s.counter.exportBacklog()
}

// exportBacklog exports NaN in place of a 0 that may be false, so that a sum over nodes is NaN too.
func (b *backlogCounter) exportBacklog() {
	own, uncountedCount := b.describeBacklog(), 0
	for _, counted := range own.Shards {
		if !counted.IsComplete && b.monitor.findShardCoordinator(counted.Index) == b.env.Self { // A former coordinator may still have tasks.
			uncountedCount++
		}
	}
	isComplete := uncountedCount+own.UninspectedStreams+own.DamagedCopies == 0
	for _, condition := range b.monitor.conditions {
		isComplete = isComplete && condition.presence != nodeUnreachable // Its shards have no other coordinator yet.
	}
	export := func(gauge *env.Metric, count int64) {
		if count == protocol.UnknownCount {
			b.env.Metrics.Set(gauge, math.NaN())
		} else {
			b.env.Metrics.Set(gauge, float64(count))
		}
	}
	total := b.convertToStatus(own.Backlog, isComplete)
	export(underReplicatedGauge, total.UnderReplicatedSegments)
	export(laggingGauge, total.LaggingSegments)
	export(archiveSegmentsGauge, total.UnarchivedSegments)
	export(missingObjectsGauge, total.MissingObjects)
	export(archiveBytesGauge, total.UnarchivedBytes)
	b.env.Metrics.Set(uncountedShardsGauge, float64(uncountedCount))
}
