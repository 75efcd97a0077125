package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
