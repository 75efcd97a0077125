package client

import (
	"errors"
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

func TestOnlyNewInputAfterAMissedEndStartsTheNextBroadcast(t *testing.T) {
	for name, test := range map[string]struct {
		pause                       time.Duration
		flags                       protocol.ChunkFlags
		endOffset                   *protocol.Offset
		isRestarted, shouldContinue bool
	}{
		"new input":        {time.Minute, protocol.FlagDiscontinuity, new(protocol.Offset(1)), false, true},
		"restart":          {time.Minute, protocol.FlagDiscontinuity, new(protocol.Offset(1)), true, true},
		"continued input":  {time.Minute, 0, new(protocol.Offset(1)), false, false},
		"no pause":         {0, protocol.FlagDiscontinuity, new(protocol.Offset(1)), false, false},
		"partly committed": {time.Minute, protocol.FlagDiscontinuity, new(protocol.Offset(2)), false, false},
		"earlier release":  {time.Minute, protocol.FlagDiscontinuity, nil, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				options := PublisherOptions{SpoolDirectory: t.TempDir()}
				publisher, err := NewPublisher(cluster.getConfig(), "news", options)
				require.NoError(t, err)
				publisher.ExpectContinuousInput()
				commitText(t, publisher, "a")
				cluster.setMode(1, modeRefusing)
				time.Sleep(test.pause)
				cluster.runLocked(func() { cluster.endedSession, cluster.endOffset = cluster.session, test.endOffset })
				require.NoError(t, publisher.WriteChunk(t.Context(), []byte("b"), 0, test.flags))
				if test.isRestarted {
					require.NoError(t, publisher.Close())
					publisher, err = NewPublisher(cluster.getConfig(), "news", options)
					require.NoError(t, err)
				}
				time.Sleep(time.Minute)
				cluster.setMode(1, modeLive)
				err = errors.Join(publisher.End(t.Context()), publisher.Close())
				if test.shouldContinue {
					require.NoError(t, err)
					require.Equal(t, "ab", cluster.readLog())
				} else {
					require.Equal(t, protocol.CodeStreamEnded, protocol.GetCode(err))
					require.Equal(t, "a", cluster.readLog())
				}
			})
		})
	}
}

func TestNewInputAfterAMissedReplacementStartsNoSession(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		publisher, err := NewPublisher(cluster.getConfig(), "news", PublisherOptions{})
		require.NoError(t, err)
		publisher.ExpectContinuousInput()
		commitText(t, publisher, "a")
		cluster.setMode(1, modeRefusing)
		time.Sleep(time.Minute)
		cluster.runLocked(func() { cluster.session++ })
		require.NoError(t, publisher.WriteChunk(t.Context(), []byte("b"), 0, protocol.FlagDiscontinuity))
		cluster.setMode(1, modeLive)
		require.Equal(t, protocol.CodeSessionReplaced, protocol.GetCode(errors.Join(publisher.End(t.Context()), publisher.Close())))
		require.Equal(t, "a", cluster.readLog())
	})
}
