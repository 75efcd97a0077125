package transport

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	interSiteSentBytes   prometheus.Counter
	sentMessages         prometheus.Counter
	droppedMessages      prometheus.Counter
	undecodableMessages  prometheus.Counter
	dials                prometheus.Counter
	sentPackets          prometheus.Counter
	retransmittedPackets prometheus.Counter
	resentBytes          prometheus.Counter
	connections          prometheus.Gauge
	// observeLateness is nil without fault injection.
	observeLateness func(time.Duration)
}

func newMetrics(registerer prometheus.Registerer, injectsFaults bool) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	result := metrics{
		interSiteSentBytes:   newCounter("baton_inter_site_sent_bytes_total", "Bytes sent to nodes of other sites, including framing and TLS records."),
		sentMessages:         newCounter("baton_peer_sent_messages_total", "Messages written to other nodes."),
		droppedMessages:      newCounter("baton_peer_dropped_messages_total", "Messages not sent because the queue was full, the peer was unreachable or lost, or encoding failed."),
		undecodableMessages:  newCounter("baton_peer_undecodable_messages_total", "Received messages skipped because of an unknown kind, a malformed body or a wrong checksum."),
		dials:                newCounter("baton_peer_dials_total", "Attempts to connect to other nodes."),
		sentPackets:          newCounter("baton_peer_sent_packets_total", "TCP packets sent on wide-area links, except for lease traffic and acks."),
		retransmittedPackets: newCounter("baton_peer_retransmitted_packets_total", "Retransmissions among baton_peer_sent_packets_total."),
		resentBytes:          newCounter("baton_peer_resent_bytes_total", "Bytes sent again on another connection, because the first had stalled."),
		connections:          factory.NewGauge(prometheus.GaugeOpts{Name: "baton_peer_connections", Help: "Open connections to and from other nodes."}),
	}
	if injectsFaults {
		lateness := factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "baton_injected_delay_lateness_seconds",
			Help:    "Time by which injected network delays exceeded their configured value.",
			Buckets: []float64{.0005, .001, .0015, .002, .003, .005, .0075, .01, .015, .02, .03, .04, .05, .075, .1, .2, .5, 1, 2, 5, 10, 20, 50},
		})
		result.observeLateness = func(sample time.Duration) { lateness.Observe(sample.Seconds()) }
	}
	return result
}
