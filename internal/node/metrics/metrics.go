// Package metrics exports the measurements of the state machines to Prometheus.
//
// A env.Metric has no labels, so the number of series is fixed by the code: it does not grow
// with streams, clients or nodes.
package metrics

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/covey-live/baton/internal/core/env"
)

// latencyBuckets, in seconds, has a boundary at each promise: 2 s to resume, and 3 s to read.
var latencyBuckets = []float64{.001, .0025, .005, .01, .025, .05, .075, .1, .15, .2, .3, .5, .75, 1, 2, 3, 5, 10}

// Exporter implements env.Metrics. It registers each metric at its first use, and is safe for
// concurrent use.
type Exporter struct {
	registerer prometheus.Registerer
	// collectors maps *env.Metric to prometheus.Collector.
	collectors sync.Map
}

// NewExporter returns an exporter that registers its metrics with registerer.
func NewExporter(registerer prometheus.Registerer) *Exporter {
	return &Exporter{registerer: registerer}
}

// Add implements env.Metrics.
func (e *Exporter) Add(counter *env.Metric, delta int) {
	getCollector(e, counter, func() prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: counter.Name, Help: counter.Help})
	}).Add(float64(delta))
}

// Set implements env.Metrics.
func (e *Exporter) Set(gauge *env.Metric, value float64) {
	getCollector(e, gauge, func() prometheus.Gauge {
		return prometheus.NewGauge(prometheus.GaugeOpts{Name: gauge.Name, Help: gauge.Help})
	}).Set(value)
}

// RegisterHistogram implements env.Metrics.
func (e *Exporter) RegisterHistogram(histogram *env.Metric) { e.getHistogram(histogram) }

// Observe implements env.Metrics.
func (e *Exporter) Observe(histogram *env.Metric, sample time.Duration) {
	e.getHistogram(histogram).Observe(sample.Seconds())
}

func (e *Exporter) getHistogram(histogram *env.Metric) prometheus.Histogram {
	return getCollector(e, histogram, func() prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{Name: histogram.Name, Help: histogram.Help, Buckets: latencyBuckets})
	})
}

func getCollector[C prometheus.Collector](e *Exporter, metric *env.Metric, newCollector func() C) C {
	collector, found := e.collectors.Load(metric)
	if !found {
		collector, found = e.collectors.LoadOrStore(metric, newCollector())
		if !found {
			e.registerer.MustRegister(collector.(C))
		}
	}
	return collector.(C)
}
