package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalStretchesWithUtilization(t *testing.T) {
	for utilization, expectedMilliseconds := range map[float64]float64{0: 10, 0.5: 10, 0.65: 25, 0.8: 40, 1: 40} {
		require.InDelta(t, expectedMilliseconds/1000, new(NewMediaPacer(10*time.Millisecond)).getInterval(utilization).Seconds(), 1e-6)
	}
}

func TestOnlyRecentBatchDelaysTheNext(t *testing.T) {
	pacer, now := NewMediaPacer(time.Second), time.Now()
	require.Zero(t, pacer.GetDelay(now))
	pacer.StartBatch(now)
	require.GreaterOrEqual(t, pacer.GetDelay(now), time.Second)
	require.Zero(t, pacer.GetDelay(now.Add(pacer.MaxInterval)))
}
