package standby

import "github.com/covey-live/baton/internal/core/env"

var (
	silentOwners   = env.Metric{Name: "baton_standby_silent_owners_total", Help: "Times that this node told waiting clients that their owner was silent."}
	stalledStreams = env.Metric{Name: "baton_stalled_sessions_total", Help: "Sessions sent to their standby because this node could not commit."}
	advisedMoves   = env.Metric{Name: "baton_advised_moves_total", Help: "Sessions asked to move to a nearer or less loaded node."}
)

func exportMetrics(metrics env.Metrics) {
	for _, counter := range []*env.Metric{&silentOwners, &stalledStreams, &advisedMoves} {
		metrics.Add(counter, 0)
	}
}
