package repair

import "github.com/covey-live/baton/internal/core/env"

var (
	underReplicatedGauge = &env.Metric{Name: "baton_under_replicated_segments", Help: "Sealed segments that this node coordinates and that lack a complete, reachable copy."}
	archiveSegmentsGauge = &env.Metric{Name: "baton_archive_backlog_segments", Help: "Sealed segments that this node coordinates and that are not archived."}
	archiveBytesGauge    = &env.Metric{Name: "baton_archive_backlog_bytes", Help: "Payload bytes of baton_archive_backlog_segments."}
	scrubProgressGauge   = &env.Metric{Name: "baton_scrub_progress_ratio", Help: "Fraction of the local segments that the current scrub pass has read."}

	inspectionsCounter     = &env.Metric{Name: "baton_repair_inspections_total", Help: "Inspections of streams by this node."}
	repairedBytesCounter   = &env.Metric{Name: "baton_repaired_bytes_total", Help: "Payload bytes that repair copied to this node."}
	failedCopiesCounter    = &env.Metric{Name: "baton_repair_failures_total", Help: "Repair copies to this node that failed."}
	deletedCopiesCounter   = &env.Metric{Name: "baton_deleted_copies_total", Help: "Abandoned, superseded, archived or trimmed copies that this node deleted."}
	trimmedBytesCounter    = &env.Metric{Name: "baton_retention_trimmed_bytes_total", Help: "Payload bytes that this node trimmed from streams under the retention policy."}
	archivedBytesCounter   = &env.Metric{Name: "baton_archived_bytes_total", Help: "Payload bytes that this node verified in the archive."}
	archiveFailuresCounter = &env.Metric{Name: "baton_archive_failures_total", Help: "Uploads, listings and deletions of archive objects that failed."}
	scrubbedBytesCounter   = &env.Metric{Name: "baton_scrubbed_bytes_total", Help: "Payload bytes that the scrubber verified."}
	scrubErrorsCounter     = &env.Metric{Name: "baton_scrub_errors_total", Help: "Copies that the scrubber found corrupt or incomplete."}
)

func (s *Service) exportMetrics() {
	for _, counter := range []*env.Metric{
		inspectionsCounter, repairedBytesCounter, failedCopiesCounter, deletedCopiesCounter, trimmedBytesCounter,
		archivedBytesCounter, archiveFailuresCounter, scrubbedBytesCounter, scrubErrorsCounter,
	} {
		s.env.Metrics.Add(counter, 0)
	}
	s.env.Metrics.Set(scrubProgressGauge, 0)
	s.exportBacklog()
}

func (s *Service) exportBacklog() {
	s.env.Metrics.Set(underReplicatedGauge, float64(s.backlog.UnderReplicatedSegments))
	s.env.Metrics.Set(archiveSegmentsGauge, float64(s.backlog.UnarchivedSegments))
	s.env.Metrics.Set(archiveBytesGauge, float64(s.backlog.UnarchivedBytes))
}
