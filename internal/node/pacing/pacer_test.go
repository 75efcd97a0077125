package pacing

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestIntervalStretchesWithUtilization(t *testing.T) {
	first := newSample(nil, procfs.CPUStat{User: 900, Idle: 100}, time.Time{})
	require.Zero(t, first.utilization)
	for busySeconds, expectedMilliseconds := range map[float64]float64{0: 10, 50: 10, 65: 25, 80: 40, 100: 40} {
		sample := newSample(first, procfs.CPUStat{User: 900, System: busySeconds, Idle: 100, Iowait: 100 - busySeconds}, time.Time{})
		require.InDelta(t, expectedMilliseconds/1000, new(NewMediaPacer(10*time.Millisecond)).getInterval(sample.utilization).Seconds(), 1e-6)
	}
}

func TestOnlyRecentBatchDelaysTheNext(t *testing.T) {
	pacer, now := NewMediaPacer(time.Second), time.Now()
	require.Zero(t, pacer.GetDelay(now))
	pacer.StartBatch(now)
	require.GreaterOrEqual(t, pacer.GetDelay(now), time.Second)
	require.Zero(t, pacer.GetDelay(now.Add(pacer.MaxInterval)))
}
