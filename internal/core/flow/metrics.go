package flow

import "github.com/covey-live/baton/internal/core/env"

var (
	queueDelayMetric = env.Metric{
		Name: "baton_queue_delay_seconds",
		Help: "Standing queue in front of this node's disk, or on the links to it.",
	}
	spareCapacityMetric = env.Metric{
		Name: "baton_spare_capacity_bytes_per_second",
		Help: "Further copies that this node's link, disk and CPUs can take. Negative if it has too many.",
	}
	shedSessionsMetric = env.Metric{
		Name: "baton_shed_sessions_total",
		Help: "New sessions that were closed because they did not fit.",
	}
)

func exportMetrics(metrics env.Metrics) {
	metrics.Set(&queueDelayMetric, 0)
	metrics.Set(&spareCapacityMetric, targetUtilization*MaxCapacity)
	metrics.Add(&shedSessionsMetric, 0)
}
