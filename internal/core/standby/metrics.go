package standby

import "github.com/covey-live/baton/internal/core/env"

var (
	silentOwners   = env.Metric{Name: "baton_standby_silent_owners_total", Help: "Times that this node told waiting clients that their owner was silent."}
	stalledStreams = env.Metric{Name: "baton_stalled_sessions_total", Help: "Sessions sent to their standby because this node could not commit."}
	advisedMoves   = env.Metric{Name: "baton_advised_moves_total", Help: "Sessions asked to move to a nearer or less loaded node."}
	reservedRate   = env.Metric{Name: "baton_standby_reserved_bytes_per_second", Help: "What this node would take over at the loss of the region for which it reserves most."}
	unreserved     = env.Metric{Name: "baton_sessions_without_reservation", Help: "Sessions of this node that have no standby with capacity for them."}
)

func exportMetrics(metrics env.Metrics) {
	for _, counter := range []*env.Metric{&silentOwners, &stalledStreams, &advisedMoves} {
		metrics.Add(counter, 0)
	}
	metrics.Set(&reservedRate, 0)
	metrics.Set(&unreserved, 0)
}
