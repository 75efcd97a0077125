package client

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/protocol"
)

func TestOnlyAClientThatWasNeverAdmittedBacksOffFromAFullCluster(t *testing.T) {
	for name, wasAdmitted := range map[string]bool{"new": false, "admitted": true} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
				publisher := cluster.startPublisher(PublisherOptions{})
				if wasAdmitted {
					commitText(t, publisher, "a")
				}
				for _, node := range cluster.nodes {
					cluster.runLocked(func() { node.refusal = createRefusal(protocol.CodeOverloaded) })
					node.resetConnections()
				}
				time.Sleep(30 * time.Second)
				dialCount, _ := cluster.countRequests(0)
				if wasAdmitted {
					require.Greater(t, dialCount, 25)
				} else {
					require.InDelta(t, 7, dialCount, 1)
				}
			})
		})
	}
}

func TestReconnectPrefersThePreviousNodeWhileTheNearestHasFailed(t *testing.T) {
	runWithFakeCluster(t, 4, func(t *testing.T, cluster *fakeCluster) {
		connector, err := newConnector(cluster.getConfig())
		require.NoError(t, err)
		listEndpoints := func() []dial.Endpoint {
			endpoints, err := connector.listEndpoints(t.Context())
			require.NoError(t, err)
			return endpoints
		}
		answer := listEndpoints()
		connector.refusedAt[answer[0]] = time.Now()
		connector.recordFailure(&dial.Link{Endpoint: answer[2]}, io.ErrUnexpectedEOF)
		require.Equal(t, []dial.Endpoint{answer[2], answer[1], answer[3], answer[0]}, listEndpoints())
		time.Sleep(refusalExpiry + time.Second)
		require.Equal(t, answer, listEndpoints())
	})
}

func TestRetriesStayFrequentOnlyWhileTheAccessLinkIsDown(t *testing.T) {
	for _, dialError := range []error{syscall.ENETUNREACH, syscall.ECONNREFUSED} {
		t.Run(dialError.Error(), func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				var dialCount atomic.Int64
				config := cluster.getConfig()
				config.Dial = func(context.Context, string, string) (net.Conn, error) {
					dialCount.Add(1)
					return nil, dialError
				}
				startPublisher(t, config, PublisherOptions{})
				countDialsAfter := func(delay time.Duration) int64 {
					time.Sleep(delay)
					dialCount.Store(0)
					time.Sleep(time.Second)
					return dialCount.Load()
				}
				require.Equal(t, errors.Is(dialError, syscall.ENETUNREACH), countDialsAfter(5*time.Second) >= int64(time.Second/linkDownRetryDelay))
				require.LessOrEqual(t, countDialsAfter(30*time.Second), int64(2))
			})
		})
	}
}
