package client

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestIdlePublisherDisconnectsUntilItsNextWrite(t *testing.T) {
	for name, directory := range map[string]string{"memory": "", "spool": t.TempDir()} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
				config := cluster.getConfig()
				config.InputTimeout = 6 * time.Second
				publisher := startPublisher(t, config, PublisherOptions{SpoolDirectory: directory, Timeout: 10 * time.Second})
				for index, text := range []string{"a", "b"} {
					commitText(t, publisher, text)
					time.Sleep(7 * time.Second)
					require.False(t, publisher.GetStatus().IsConnected)
					time.Sleep(time.Minute)
					require.NoError(t, publisher.GetStatus().LastError)
					require.EqualValues(t, index+1, publisher.GetStatus().LastResume.Attempt)
				}
				require.NoError(t, publisher.End(t.Context()))
				require.Equal(t, "ab", cluster.readLog())
			})
		})
	}
}

func TestPublisherIsNotIdleBeforeItsInputInAGapOrWithUnackedBytes(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		config := cluster.getConfig()
		config.InputTimeout, cluster.uplinkBytesPerSecond = 6*time.Second, 50_000
		publisher := startPublisher(t, config, PublisherOptions{})
		time.Sleep(time.Minute)
		for range 5 {
			commitText(t, publisher, "a")
			time.Sleep(5 * time.Second)
		}
		require.Greater(t, commitText(t, publisher, strings.Repeat("k", 1_000_000)), 2*config.InputTimeout)
		require.EqualValues(t, 1, publisher.GetStatus().LastResume.Attempt)
		require.NoError(t, publisher.End(t.Context()))
	})
}

func TestOnlyNewInputAfterAnEndStartsANewSessionOfAnIdlePublisher(t *testing.T) {
	endStream := func(cluster *fakeCluster) { cluster.endedSession = cluster.session }
	for name, test := range map[string]struct {
		changeSession func(*fakeCluster)
		flags         protocol.ChunkFlags
		expectedCode  protocol.Code
	}{
		"new input":       {endStream, protocol.FlagDiscontinuity, ""},
		"continued input": {endStream, 0, protocol.CodeStreamEnded},
		"replaced":        {func(cluster *fakeCluster) { cluster.session++ }, protocol.FlagDiscontinuity, protocol.CodeSessionReplaced},
	} {
		for store, directory := range map[string]string{"memory": "", "spool": t.TempDir()} {
			t.Run(name+"/"+store, func(t *testing.T) {
				runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
					config := cluster.getConfig()
					config.InputTimeout = 6 * time.Second
					publisher, err := NewPublisher(config, "news", PublisherOptions{SpoolDirectory: directory})
					require.NoError(t, err)
					t.Cleanup(func() { _ = publisher.Close() }) // A refused session has unacked bytes.
					commitText(t, publisher, "a")
					time.Sleep(time.Minute)
					cluster.runLocked(func() { test.changeSession(cluster) })
					require.NoError(t, publisher.WriteChunk(t.Context(), []byte("b"), 0, test.flags))
					if err := publisher.End(t.Context()); test.expectedCode == "" {
						require.NoError(t, err)
						require.Equal(t, "ab", cluster.readLog())
					} else {
						require.Equal(t, test.expectedCode, protocol.GetCode(err))
						require.Equal(t, "a", cluster.readLog())
					}
				})
			})
		}
	}
}
