package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNetworkChangeReplacesAConnectionAtOnce(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		publisher := cluster.startPublisher(PublisherOptions{})
		commitText(t, publisher, "a")
		for range 3 {
			publisher.NotifyNetworkChange()
			time.Sleep(time.Millisecond)
			require.False(t, publisher.GetStatus().IsConnected)
			require.LessOrEqual(t, commitText(t, publisher, "b"), 3*fakeRoundTrip)
		}
		require.EqualValues(t, 4, publisher.GetStatus().LastResume.Attempt)
		require.NoError(t, publisher.End(t.Context()))
		require.Equal(t, "abbb", cluster.readLog())
	})
}

func TestNetworkChangeEndsDialsAndTheDelayOfARetry(t *testing.T) {
	for name, isDialBlocked := range map[string]bool{"dial": true, "delay": false} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				var isOffline atomic.Bool
				config := cluster.getConfig()
				config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
					if !isOffline.Load() {
						return cluster.dialNode(ctx, network, address)
					}
					if isDialBlocked {
						<-ctx.Done()
					}
					return nil, net.ErrClosed
				}
				publisher := startPublisher(t, config, PublisherOptions{})
				for index := range 10 {
					commitText(t, publisher, "a")
					isOffline.Store(true)
					cluster.nodes[0].resetConnections()
					time.Sleep(time.Minute + time.Duration(index)*130*time.Millisecond)
					isOffline.Store(false)
					publisher.NotifyNetworkChange()
					require.LessOrEqual(t, commitText(t, publisher, "b"), 3*fakeRoundTrip)
				}
			})
		})
	}
}
