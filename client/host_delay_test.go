package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/client/internal/dial"
)

// isolateHostDelay requires a test that is not parallel.
func isolateHostDelay(t *testing.T) {
	hostDelay.Store(nil)
	t.Cleanup(func() { hostDelay.Store(nil) })
}

func TestOnlyRepeatedLatenessRaisesTheHostDelay(t *testing.T) {
	isolateHostDelay(t)
	synctest.Test(t, func(t *testing.T) {
		var meter latenessMeter
		runLateTimer := func(lateness time.Duration) {
			time.Sleep(300*time.Millisecond + lateness)
			meter.recordTimer(time.Now().Add(-lateness))
		}
		runLateTimer(time.Minute)
		runLateTimer(time.Millisecond)
		require.Zero(t, getHostDelay(), "after one pause")
		runLateTimer(300 * time.Millisecond)
		require.Greater(t, getHostDelay(), 2*time.Second)
		time.Sleep(8 * time.Second)
		require.Less(t, getHostDelay(), minLateness)
	})
}

func TestHostDelaySpacesTheDialsOfARound(t *testing.T) {
	isolateHostDelay(t)
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t, 10)
		for _, node := range cluster.nodes {
			node.roundTrip = 600 * time.Millisecond
		}
		hostDelay.Store(&decayingDelay{maxHostDelay, time.Now()})
		commitText(t, cluster.startPublisher(PublisherOptions{}), "a")
		dialCount, _ := cluster.countRequests(1)
		require.Zero(t, dialCount)
	})
}

func TestRoundPassesSilentNodesDuringAHostDelay(t *testing.T) {
	for _, mode := range []nodeMode{modePaused, modeDropping} {
		isolateHostDelay(t)
		synctest.Test(t, func(t *testing.T) {
			const starvationDuration = time.Minute
			cluster := newFakeCluster(t, 120)
			cluster.setMode(24, mode)
			go func() {
				for start := time.Now(); time.Since(start) < starvationDuration && clock.Wait(t.Context(), 50*time.Millisecond) == nil; {
					hostDelay.Store(&decayingDelay{maxHostDelay, time.Now()})
				}
			}()
			require.Less(t, commitText(t, cluster.startPublisher(PublisherOptions{}), "a"), 3*dial.RoundTimeout)
		})
	}
}

// It needs the race detector to fail.
func TestLatenessMeterTakesConcurrentTimers(t *testing.T) {
	isolateHostDelay(t)
	var meter latenessMeter
	var timers sync.WaitGroup
	for range 2 {
		timers.Go(func() { meter.recordTimer(time.Now().Add(-time.Second)) })
	}
	timers.Wait()
	require.GreaterOrEqual(t, meter.earlier.peak, time.Second)
}
