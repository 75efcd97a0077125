package flow

import "github.com/covey-live/baton/internal/core/env"

var (
	latenessMetric = env.Metric{
		Name: "baton_lateness_seconds",
		Help: "How far the copies that commits wait for lag behind their unloaded delay, as a median over this node's open segments.",
	}
	shedSessionsMetric = env.Metric{
		Name: "baton_shed_sessions_total",
		Help: "New sessions that were closed because they did not fit.",
	}
)

func exportMetrics(metrics env.Metrics) {
	metrics.Set(&latenessMetric, 0)
	metrics.Add(&shedSessionsMetric, 0)
}
