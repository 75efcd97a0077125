package ingest

import "github.com/covey-live/baton/internal/core/env"

var (
	takeovers           = env.Metric{Name: "baton_takeovers_total", Help: "Takeovers completed for an encoder."}
	refusals            = env.Metric{Name: "baton_no_quorum_refusals_total", Help: "Encoder connections refused or closed for lack of quorum."}
	dataLossRefusals    = env.Metric{Name: "baton_data_loss_refusals_total", Help: "Encoders refused, and segments sealed, because committed bytes were missing."}
	unprovenAckRefusals = env.Metric{Name: "baton_unproven_ack_refusals_total", Help: "Encoders refused for an acked_offset beyond the log, of whose loss no replica or record has evidence."}
	takeoverRetries     = env.Metric{Name: "baton_takeover_retries_total", Help: "Takeovers repeated with a higher epoch."}
	regainedLeases      = env.Metric{Name: "baton_preempted_owner_takeovers_total", Help: "Takeovers that an owner began on the same connection, after one that did not replace it."}
	tailCopies          = env.Metric{Name: "baton_tail_copies_total", Help: "Takeovers that copied a tail to the new segment."}
	redirects           = env.Metric{Name: "baton_redirects_total", Help: "New sessions sent to a less loaded node of the region."}
	expiries            = env.Metric{Name: "baton_lease_expiries_total", Help: "Takeovers completed because a stream had no live owner."}
	rolls               = env.Metric{Name: "baton_segment_rolls_total", Help: "Segments that an owner replaced with a new one."}
	twoCopySegments     = env.Metric{Name: "baton_two_copy_segments_total", Help: "Segments opened with two replicas for lack of a third site."}
	ownedStreams        = env.Metric{Name: "baton_owned_streams", Help: "Streams that this node owns."}
	lateStreams         = env.Metric{Name: "baton_late_streams", Help: "Streams that this node owns whose publisher has a backlog of 3 s or more."}
	maxBacklog          = env.Metric{Name: "baton_max_backlog_seconds", Help: "The longest backlog of a publisher of this node."}
	takeoverDuration    = env.Metric{Name: "baton_takeover_seconds", Help: "Time from Hello to Resume."}
)

func exportMetrics(metrics env.Metrics) {
	for _, counter := range []*env.Metric{&takeovers, &refusals, &dataLossRefusals, &unprovenAckRefusals, &takeoverRetries, &regainedLeases, &tailCopies, &redirects, &expiries, &rolls, &twoCopySegments, &copiedBytes, &failedCopies} {
		metrics.Add(counter, 0)
	}
	for _, gauge := range []*env.Metric{&ownedStreams, &lateStreams, &maxBacklog} {
		metrics.Set(gauge, 0)
	}
	metrics.RegisterHistogram(&takeoverDuration)
}
