package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func setRedirects(cluster *fakeCluster, targetIndexes ...int) {
	for index, targetIndex := range targetIndexes {
		cluster.nodes[index].redirectTo = "http://server" + cluster.nodes[targetIndex].name + ".invalid"
	}
}

func listDialCounts(cluster *fakeCluster) (counts []int) {
	cluster.runLocked(func() {
		for _, node := range cluster.nodes {
			counts = append(counts, node.dialCount)
		}
	})
	return counts
}

func startUndisturbedPublisher(t *testing.T, cluster *fakeCluster) *Publisher {
	return cluster.startPublisher(PublisherOptions{OnDisconnect: func(err error) { t.Errorf("OnDisconnect got %v, expected no call", err) }})
}

func TestRedirectIsFollowedAtOnceAndOnlyOnce(t *testing.T) {
	runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
		setRedirects(cluster, 2, 0, 1)
		publisher := startUndisturbedPublisher(t, cluster)
		require.Equal(t, 4*fakeRoundTrip, commitText(t, publisher, "a"))
		require.Equal(t, "2", publisher.GetStatus().LastResume.Node)
		require.Equal(t, []int{1, 0, 1}, listDialCounts(cluster))
		require.NoError(t, publisher.GetStatus().LastError)
	})
}

func TestFailedRedirectCostsOneDial(t *testing.T) {
	const timeout = redirectRoundTrips*fakeRoundTrip + redirectMargin
	for name, test := range map[string]struct {
		mode          nodeMode
		refusal       protocol.Code
		expectedDelay time.Duration
	}{
		"closed port":   {mode: modeRefusing, expectedDelay: fakeRoundTrip},
		"no route":      {mode: modeDropping, expectedDelay: timeout},
		"paused":        {mode: modePaused, expectedDelay: timeout},
		"overloaded":    {refusal: protocol.CodeOverloaded, expectedDelay: 2 * fakeRoundTrip},
		"invalid token": {refusal: protocol.CodeInvalidToken, expectedDelay: 2 * fakeRoundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
				setRedirects(cluster, 2)
				cluster.nodes[2].mode = test.mode
				if test.refusal != "" {
					cluster.nodes[2].refusal = createRefusal(test.refusal)
				}
				publisher := startUndisturbedPublisher(t, cluster)
				require.Equal(t, 2*fakeRoundTrip+test.expectedDelay, commitText(t, publisher, "a"))
				require.Equal(t, "0", publisher.GetStatus().LastResume.Node)
				require.Equal(t, []int{1, 0, 1}, listDialCounts(cluster))
			})
		})
	}
}

func TestLossOfTheRedirectingNodeCausesNoSecondRedirect(t *testing.T) {
	runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
		setRedirects(cluster, 2, 2)
		cluster.nodes[2].mode = modeDropping
		time.AfterFunc(3*fakeRoundTrip, func() { cluster.setMode(1, modeRefusing) })
		publisher := cluster.startPublisher(PublisherOptions{})
		commitText(t, publisher, "a")
		require.Equal(t, "1", publisher.GetStatus().LastResume.Node)
		require.Equal(t, 1, listDialCounts(cluster)[2])
	})
}

func TestOverloadedNodeSetsTheLeastTimeToRetry(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].refusal = createRefusal(protocol.CodeOverloaded)
		cluster.nodes[0].refusal.RetryAfterMilliseconds = 4000
		time.AfterFunc(time.Second, func() { cluster.runLocked(func() { cluster.nodes[0].refusal = nil }) })
		require.InDelta(t, 5*time.Second+4*fakeRoundTrip, commitText(t, cluster.startPublisher(PublisherOptions{}), "a"), float64(time.Second))
		require.Equal(t, []int{2}, listDialCounts(cluster))
	})
}

func TestTimeToRetryDelaysNoAlternative(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		refusal := createRefusal(protocol.CodeOverloaded)
		refusal.RetryAfterMilliseconds, refusal.Alternatives = 4000, []string{"http://server1.invalid"}
		cluster.nodes[0].refusal = refusal
		require.Equal(t, 4*fakeRoundTrip, commitText(t, cluster.startPublisher(PublisherOptions{}), "a"))
	})
}
