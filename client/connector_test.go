package client

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
		listEndpoints := func() []Endpoint {
			endpoints, err := connector.newEndpointLister(t.Context())(t.Context(), connector.paths[0])
			require.NoError(t, err)
			return endpoints
		}
		answer := listEndpoints()
		connector.refusedAt[answer[0]] = time.Now()
		connector.recordFailure(&link{dialRequest: dialRequest{endpoint: answer[2]}}, io.ErrUnexpectedEOF)
		require.Equal(t, []Endpoint{answer[2], answer[1], answer[3], answer[0]}, listEndpoints())
		time.Sleep(refusalExpiry + time.Second)
		require.Equal(t, answer, listEndpoints())
	})
}

func TestRedirectIsFollowedAtOnceAndOnlyOnce(t *testing.T) {
	runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].refusal = createRefusal(protocol.CodeRedirected)
		cluster.nodes[0].refusal.Alternatives = []string{"http://server2.invalid"}
		publisher := cluster.startPublisher(PublisherOptions{})
		require.Equal(t, 4*fakeRoundTrip, commitText(t, publisher, "a"))
		require.Equal(t, "2", publisher.GetStatus().LastResume.Node)
		cluster.runLocked(func() {
			require.True(t, cluster.nodes[0].lastHello.AcceptsRedirect)
			require.False(t, cluster.nodes[2].lastHello.AcceptsRedirect)
		})
	})
}

func TestOverloadedNodeSetsTheTimeToRetry(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].refusal = createRefusal(protocol.CodeOverloaded)
		cluster.nodes[0].refusal.RetryAfterMilliseconds = 4000
		time.AfterFunc(time.Second, func() { cluster.runLocked(func() { cluster.nodes[0].refusal = nil }) })
		require.InDelta(t, 5*time.Second+4*fakeRoundTrip, commitText(t, cluster.startPublisher(PublisherOptions{}), "a"), float64(time.Second))
		dialCount, _ := cluster.countRequests(0)
		require.Equal(t, 2, dialCount)
	})
}
