package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/stall"
)

func TestPostedEventsRunInOrderAfterCurrentEvent(t *testing.T) {
	loop := NewLoop()
	var order []int
	loop.Run(func() {
		loop.Post(func() {
			loop.Post(func() { order = append(order, 4) })
			order = append(order, 2)
		})
		loop.Post(func() { order = append(order, 3) })
		order = append(order, 1)
	})
	require.Equal(t, []int{1, 2, 3, 4}, order)
}

// Time.Sub ignores a jump of the calendar if both operands have a monotonic reading.
func TestWallTimeHasNoMonotonicReading(t *testing.T) {
	require.Contains(t, time.Now().String(), " m=")
	require.NotContains(t, NewLoop().WallTime().String(), " m=")
}

func TestStopCancelsTimerThatWaitsForMutex(t *testing.T) {
	loop := NewLoop()
	hasFired, err := Await(t.Context(), loop, func(done func(bool, error)) {
		hasFired := false
		timer := loop.AfterFunc(0, func() { hasFired = true })
		time.Sleep(20 * time.Millisecond)
		timer.Stop()
		loop.AfterFunc(20*time.Millisecond, func() { done(hasFired, nil) })
	})
	require.NoError(t, err)
	require.False(t, hasFired)
}

func TestTimerIsPostponedOnlyAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := NewLoop()
		measureDelay := func() time.Duration {
			startTime := time.Now()
			delay, err := Await(t.Context(), loop, func(done func(time.Duration, error)) {
				loop.AfterFunc(time.Millisecond, func() { done(time.Since(startTime), nil) })
			})
			require.NoError(t, err)
			return delay
		}
		time.Sleep(stall.Threshold)
		require.Equal(t, time.Millisecond, measureDelay(), "a slow start is not a stall")
		time.Sleep(stall.Threshold)
		require.Equal(t, time.Millisecond+stallGracePeriod, measureDelay())
		require.Equal(t, time.Millisecond, measureDelay())
	})
}

func TestAwaitOnStoppedLoopEndsWithContext(t *testing.T) {
	loop := NewLoop()
	loop.Stop()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Await(ctx, loop, func(done func(int, error)) { done(1, nil) })
	require.ErrorIs(t, err, context.Canceled)
}
