package env

import "time"

// Metric names a counter, gauge or histogram. Declare each as a package variable: its address is
// its identity. Name is the full Prometheus name, such as "baton_fenced_writes_total".
type Metric struct {
	Name string
	Help string
}

// Metrics receives measurements. The node exports them; the simulator counts the paths reached.
type Metrics interface {
	// Add increases a counter. Adding 0 exports it before its first event.
	Add(counter *Metric, delta int)
	// Set sets a gauge.
	Set(gauge *Metric, value float64)
	// RegisterHistogram exports a histogram before its first sample.
	RegisterHistogram(histogram *Metric)
	// Observe adds a sample to a histogram.
	Observe(histogram *Metric, sample time.Duration)
}
