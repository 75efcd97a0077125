package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestPublisherIsIdleOnlyOnceItsContinuousInputIsAckedAndHasStopped(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		publisher := startPublisher(t, cluster.getConfig(), PublisherOptions{})
		isIdleAfter := func(delay time.Duration) bool {
			time.Sleep(delay)
			publisher.mutex.Lock()
			defer publisher.mutex.Unlock()
			return publisher.isIdle()
		}
		require.False(t, isIdleAfter(time.Minute), "other input may pause")
		publisher.ExpectContinuousInput()
		require.True(t, isIdleAfter(protocol.InputTimeout), "before the first write")
		commitText(t, publisher, "a")
		require.False(t, isIdleAfter(protocol.InputTimeout-time.Second))
		require.True(t, isIdleAfter(time.Minute))
		require.True(t, publisher.GetStatus().IsConnected)

		cluster.runLocked(func() { cluster.isWithholdingAcks = true })
		writeText(t, publisher, "b")
		require.False(t, isIdleAfter(time.Minute), "with an unacked byte")
		cluster.runLocked(func() { cluster.isWithholdingAcks = false })
		require.NoError(t, publisher.End(t.Context()))
		require.EqualValues(t, 1, publisher.GetStatus().LastResume.Attempt)
	})
}
