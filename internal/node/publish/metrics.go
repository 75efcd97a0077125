package publish

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	unackedBytes prometheus.Gauge
	refusals     *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		unackedBytes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "baton_publish_unacked_bytes", Help: "Memory held by chunks that encoders sent and that are not acked yet.",
		}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "baton_publish_refusals_total", Help: "Encoder connections that the node refused or closed, by error code.",
		}, []string{"code"}),
	}
}
