package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalFollowsSustainedLateness(t *testing.T) {
	const minInterval = 10 * time.Millisecond
	pacer, now := Pacer{MinInterval: minInterval}, time.Now()
	runBatches := func(count int, lateness time.Duration) (nextDelay time.Duration) {
		for range count {
			now = now.Add(pacer.ScheduleBatch(now) + lateness)
			pacer.StartBatch(now)
		}
		return pacer.ScheduleBatch(now)
	}
	require.Zero(t, pacer.ScheduleBatch(now), "an idle pacer does not wait")
	require.Equal(t, minInterval, runBatches(100, 500*time.Microsecond))
	require.Equal(t, minInterval, runBatches(1, time.Second))
	require.Equal(t, maxStretch*minInterval, runBatches(20, 10*time.Millisecond))
	require.Equal(t, minInterval, runBatches(40, 500*time.Microsecond))
}
