package budget

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestWaitersAreAdmittedByRankAndThenByArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New("tasks", 10)
		release, err := budget.AcquireUnits(t.Context(), 5, 0)
		require.NoError(t, err)
		var order []int
		for index, rank := range []float64{2, 1, 2, 0, 1} {
			go func() {
				release, err := budget.AcquireUnits(t.Context(), 6, rank)
				if assert.NoError(t, err) {
					order = append(order, index)
					release()
				}
			}()
			synctest.Wait()
		}
		require.Empty(t, order)
		release()
		release()
		synctest.Wait()
		require.Equal(t, []int{3, 1, 4, 0, 2}, order)
		require.Zero(t, budget.usedUnits)
	})
}

func TestCancelledWaiterUnblocksTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New("tasks", 10)
		_, err := budget.AcquireUnits(t.Context(), 5, 0)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() {
			_, err := budget.AcquireUnits(ctx, 10, 0)
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		}()
		synctest.Wait()
		_, err = budget.AcquireUnits(t.Context(), 4, 0)
		require.NoError(t, err)
		require.Error(t, ctx.Err())

		_, err = budget.AcquireUnits(ctx, 1, 0)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 9, budget.usedUnits)
	})
}

func TestQueueTimeoutNamesTheWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New("playlist requests", 1)
		_, err := budget.AcquireSlot(t.Context())
		require.NoError(t, err)
		_, err = budget.AcquireSlot(t.Context())
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
		require.ErrorContains(t, err, "too many playlist requests")
	})
}

func TestCPUShareBoundsBusyTime(t *testing.T) {
	const duration, taskDuration = 20 * time.Second, 2 * time.Millisecond
	for _, cpuCount := range []float64{0.05, 0.5, 1.5, 4} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewCPUShare("tasks", cpuCount/float64(runtime.GOMAXPROCS(0)))
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var taskCount atomic.Int64
			var clients sync.WaitGroup
			for range 20 {
				clients.Go(func() {
					for ctx.Err() == nil {
						release, err := budget.AcquireSlot(ctx)
						if err == nil {
							time.Sleep(taskDuration)
							taskCount.Add(1)
							release()
						}
					}
				})
			}
			clients.Wait()
			require.InEpsilon(t, cpuCount, float64(taskCount.Load())*taskDuration.Seconds()/duration.Seconds(), 0.05)
		})
	}
}

func TestPauseDuringTaskDelaysTheNextByOneWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewCPUShare("tasks", 0.1/float64(runtime.GOMAXPROCS(0)))
		release, err := budget.AcquireSlot(t.Context())
		require.NoError(t, err)
		time.Sleep(time.Minute)
		release()
		startTime := time.Now()
		_, err = budget.AcquireSlot(t.Context())
		require.NoError(t, err)
		require.Equal(t, cpuShareWindow, time.Since(startTime))
	})
}
