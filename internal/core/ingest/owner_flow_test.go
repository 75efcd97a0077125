package ingest

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartOfTimestampsIsNotLateness(t *testing.T) {
	const interval, ackDelay = 100 * time.Millisecond, 50 * time.Millisecond
	l, now := lateness{minOffset: math.MaxInt64}, ackDelay
	for _, timestamp := range []time.Duration{time.Hour, time.Hour + interval, 0, interval} {
		now += interval
		l.recordAck(now, timestamp)
		require.InDelta(t, now-timestamp, l.minOffset, float64(interval/10), "timestamp=%v", timestamp)
	}
	l.recordAck(now+time.Second, 2*interval)
	require.Greater(t, l.ackedAt-l.ackedTimestamp-l.minOffset, 800*time.Millisecond, "a delayed ack is still late")
}

func TestSlowTimestampsAreNotTheLatenessOfANodeThatIsOnTime(t *testing.T) {
	const interval = 100 * time.Millisecond
	for _, isNodeOnTime := range []bool{false, true} {
		l, now := lateness{minOffset: math.MaxInt64}, time.Duration(0)
		for ; now < 3*time.Second; now += interval {
			l.recordAck(now, now/2)
			l.measureTimestamps(now, isNodeOnTime)
		}
		delay, isValid := l.measureTimestamps(now, false)
		require.Greater(t, delay, time.Second)
		require.Equal(t, !isNodeOnTime, isValid)

		l.recordAck(now, now)
		_, isValid = l.measureTimestamps(now, true)
		require.True(t, isValid, "the timestamps have caught up")
	}
}
