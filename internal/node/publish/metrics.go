package publish

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/covey-live/baton/protocol"
)

// refusalCodes have a series that starts at 0, and so shows its first increase.
var refusalCodes = []protocol.Code{
	protocol.CodeNoQuorum, protocol.CodeLeaseLost, protocol.CodeOverloaded, protocol.CodeDraining, protocol.CodeRedirected,
	protocol.CodeUnavailable, protocol.CodeTimeout, protocol.CodeInternal, protocol.CodeSessionReplaced, protocol.CodeStaleAttempt,
	protocol.CodeStreamEnded, protocol.CodeDataLoss, protocol.CodeConflict, protocol.CodeOffsetGap, protocol.CodeOffsetOverlap,
	protocol.CodeBadOffset, protocol.CodeBadChecksum, protocol.CodeBadRequest, protocol.CodeMalformedFrame, protocol.CodeFrameTooLarge,
	protocol.CodeInvalidToken, protocol.CodeTokenExpired, protocol.CodeTokenRevoked,
}

type metrics struct {
	unackedBytes prometheus.Gauge
	refusals     *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	m := metrics{
		unackedBytes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "baton_publish_unacked_bytes", Help: "Memory held by chunks that encoders sent and that are not acked yet.",
		}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "baton_publish_refusals_total", Help: "Encoder connections that the node refused or closed, by error code.",
		}, []string{"code"}),
	}
	for _, code := range refusalCodes {
		m.refusals.WithLabelValues(string(code))
	}
	return m
}
