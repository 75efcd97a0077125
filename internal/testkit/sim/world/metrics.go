package world

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

var droppedMessages = env.Metric{Name: "sim_send_queue_overflows"}

// metrics implements env.Metrics for all boots of a node. A histogram counts its samples.
type metrics struct {
	counters map[*env.Metric]int
	gauges   map[string]float64
}

func newMetrics() metrics {
	return metrics{counters: map[*env.Metric]int{}, gauges: map[string]float64{}}
}

func (m *metrics) Add(counter *env.Metric, delta int) { m.counters[counter] += delta }

func (m *metrics) Set(gauge *env.Metric, value float64) { m.gauges[gauge.Name] = value }

func (*metrics) RegisterHistogram(*env.Metric) {}

func (m *metrics) Observe(histogram *env.Metric, _ time.Duration) { m.counters[histogram]++ }

// GetCounter returns the node's counter with the given name, summed over its boots.
func (n *Node) GetCounter(name string) int { return sumCounters(n)[name] }

// GetGauge returns the last value that the node set for the gauge with the given name.
func (n *Node) GetGauge(name string) float64 { return n.metrics.gauges[name] }

// GetCounter returns the counter with the given name, summed over all nodes and boots.
func (w *World) GetCounter(name string) int { return w.ListCounters()[name] }

// ListCounters returns every counter by name, summed over all nodes and boots.
func (w *World) ListCounters() map[string]int { return sumCounters(w.Nodes...) }

func sumCounters(nodes ...*Node) map[string]int {
	totals := map[string]int{}
	for _, node := range nodes {
		for counter, value := range node.metrics.counters {
			totals[counter.Name] += value
		}
	}
	return totals
}
