package faults

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const peer topology.NodeID = "a/1"

func TestNilInjectorInjectsNothing(t *testing.T) {
	var injector *Injector
	require.Zero(t, injector.GetSyncDelay(1))
	require.NoError(t, injector.WaitForTransits(t.Context(), peer, 2))
	isDelivered := false
	queue := injector.NewDelayQueue(t.Context(), peer, nil)
	queue.Schedule(1, func() { isDelivered = true })
	require.True(t, isDelivered)
	queue.Drain()
}

func TestDelayIsHalfTheRoundTripAndKeepsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector, startTime := new(Injector), time.Now()
		queue := injector.NewDelayQueue(t.Context(), peer, func(time.Duration) {})
		var deliveryTimes []int64
		for _, roundTripMilliseconds := range []time.Duration{100, 100, 20, 120} {
			injector.SetConditions(Conditions{RoundTrips: map[topology.NodeID]time.Duration{peer: roundTripMilliseconds * time.Millisecond}})
			queue.Schedule(1, func() { deliveryTimes = append(deliveryTimes, time.Since(startTime).Milliseconds()) })
			time.Sleep(10 * time.Millisecond)
		}
		queue.Drain()
		require.Equal(t, []int64{50, 60, 60, 90}, deliveryTimes)
		require.Equal(t, 100*time.Millisecond, time.Since(startTime))
	})
}

func TestBlockedQueueAppliesBackpressureAndIsNotLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector, startTime := new(Injector), time.Now()
		injector.SetConditions(Conditions{BlockedFrom: []topology.NodeID{peer}})
		time.AfterFunc(time.Second, func() { injector.SetConditions(Conditions{BlockedFrom: []topology.NodeID{"b/1", peer}}) })
		time.AfterFunc(time.Minute, func() { injector.SetConditions(Conditions{SyncDelay: time.Second}) })
		var totalLateness time.Duration
		var deliveryTimes []time.Duration
		queue := injector.NewDelayQueue(t.Context(), peer, func(lateness time.Duration) { totalLateness += lateness })
		for _, expectedReturnTime := range []time.Duration{0, time.Minute} {
			queue.Schedule(maxDelayedBytes, func() { deliveryTimes = append(deliveryTimes, time.Since(startTime)) })
			require.Equal(t, expectedReturnTime, time.Since(startTime))
		}
		queue.Drain()
		require.Equal(t, []time.Duration{time.Minute, time.Minute}, deliveryTimes)
		require.Zero(t, totalLateness)
		require.Equal(t, time.Second, injector.GetSyncDelay(1))
	})
}

func TestBandwidthLimitsQueueBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var injector Injector
		injector.SetConditions(Conditions{DiskBitsPerSecond: 8000, LinkBitsPerSecond: 16000})
		require.Equal(t, time.Second, injector.GetSyncDelay(1000))
		require.Equal(t, 2*time.Second, injector.GetSyncDelay(1000))
		require.Zero(t, injector.GetSyncDelay(0))

		start := time.Now()
		injector.WaitForLink(t.Context(), 1000)
		injector.WaitForLink(t.Context(), 1000)
		require.Equal(t, time.Second-linkBufferDuration, time.Since(start))
	})
}
