package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestPublisherWithoutAByteReplacesNobodyAndEndsNothing(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		live := cluster.startPublisher(PublisherOptions{})
		commitText(t, live, "a")
		for _, options := range []PublisherOptions{{}, {Timeout: time.Second}, {SpoolDirectory: t.TempDir()}, {StateDirectory: t.TempDir()}, {LiveFirst: true}} {
			for _, wait := range []time.Duration{0, time.Minute} {
				idle := cluster.startPublisher(options)
				time.Sleep(wait)
				require.NoError(t, idle.End(t.Context()))
				require.NoError(t, idle.Close())
				commitText(t, live, "a")
				require.False(t, cluster.isEnded)
			}
		}
		late := cluster.startPublisher(PublisherOptions{})
		time.Sleep(time.Minute)
		require.LessOrEqual(t, commitText(t, late, "b"), 2*fakeRoundTrip)
	})
}

func TestPublisherWithoutAByteReportsARefusedToken(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].refusal = createRefusal(protocol.CodeInvalidToken)
		require.Equal(t, protocol.CodeInvalidToken, protocol.GetCode(cluster.startPublisher(PublisherOptions{}).End(t.Context())))
	})
}

func TestPublisherWithoutAByteEndsOffline(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.setMode(1, modeRefusing)
		require.NoError(t, cluster.startPublisher(PublisherOptions{}).End(t.Context()))
	})
}
