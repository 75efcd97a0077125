package host

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestAwaitOnStoppedLoopEndsWithContext(t *testing.T) {
	loop := NewLoop()
	loop.Stop()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Await(ctx, loop, func(done func(int, error)) { done(1, nil) })
	require.ErrorIs(t, err, context.Canceled)
}
