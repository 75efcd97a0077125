package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/bench/report"
)

func TestCountersAccumulateAcrossRestarts(t *testing.T) {
	var node nodeMonitor
	for _, scrape := range []struct{ time, processStart, value float64 }{{1, 0, 10}, {3, 0, 30}, {2, 0, 20}, {5, 4, 100}} {
		node.addSamples(map[string]float64{"process_start_time_seconds": scrape.processStart, "bytes": scrape.value}, time.Unix(int64(scrape.time), 0))
	}
	require.EqualValues(t, 130, node.getIncreases()["bytes"])
}

func TestDelayLatenessUsesUpperBounds(t *testing.T) {
	lateness := getHistogramSamples(map[string]float64{latenessBucketPrefix + `0.001"}`: 90, latenessBucketPrefix + `0.05"}`: 99, latenessBucketPrefix + `+Inf"}`: 100}, latenessBucketPrefix)
	require.Equal(t, report.Distribution{Count: 100, P50: 1, P99: 50, Max: 1000 * overflowSeconds}, lateness.GetDistribution())
}
