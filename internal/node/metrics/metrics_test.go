package metrics

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

func TestExporterAccumulatesEachKind(t *testing.T) {
	registry := prometheus.NewRegistry()
	exporter := NewExporter(registry)
	counter, gauge, histogram := &env.Metric{Name: "a_total"}, &env.Metric{Name: "b"}, &env.Metric{Name: "c_seconds"}
	for range 2 {
		exporter.Add(counter, 3)
		exporter.Set(gauge, 5)
		exporter.Observe(histogram, 250*time.Millisecond)
	}
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Equal(t, 6.0, families[0].Metric[0].Counter.GetValue())
	require.Equal(t, 5.0, families[1].Metric[0].Gauge.GetValue())
	require.Equal(t, 0.5, families[2].Metric[0].Histogram.GetSampleSum())
}
