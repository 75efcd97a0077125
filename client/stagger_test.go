package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/protocol"
)

func TestReconnectPassesAFailedRegion(t *testing.T) {
	const failureTimeout, staggerOfIndex6, staggerOfIndex24 = time.Second, 25 * time.Millisecond, 49 * time.Millisecond
	for name, test := range map[string]struct {
		mode        nodeMode
		failedCount int
		expected    string
		maxDelay    time.Duration
	}{
		"refused 1":  {modeRefusing, 1, "1", 3 * fakeRoundTrip},
		"refused 6":  {modeRefusing, 6, "6", staggerOfIndex6 + 2*fakeRoundTrip},
		"refused 24": {modeRefusing, 24, "24", staggerOfIndex24 + 2*fakeRoundTrip},
		"dropped 24": {modeDropping, 24, "24", failureTimeout + staggerOfIndex24 + 150*time.Millisecond + 2*fakeRoundTrip},
		"paused 1":   {modePaused, 1, "1", failureTimeout + 100*time.Millisecond + 3*fakeRoundTrip},
		"paused 24":  {modePaused, 24, "24", failureTimeout + staggerOfIndex24 + 100*time.Millisecond + 3*fakeRoundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 120, func(t *testing.T, cluster *fakeCluster) {
				publisher := cluster.startPublisher(PublisherOptions{})
				commitText(t, publisher, "a")
				cluster.setMode(test.failedCount, test.mode)
				require.LessOrEqual(t, commitText(t, publisher, "b"), test.maxDelay)
				require.Equal(t, test.expected, publisher.GetStatus().LastResume.Node)
				require.Equal(t, "ab", cluster.readLog())
				dialCount, helloCount := cluster.countRequests(1)
				require.LessOrEqual(t, dialCount, 16)
				require.Equal(t, 1, helloCount)
			})
		})
	}
}

// countRequests sums over the nodes from firstIndex on.
func (c *fakeCluster) countRequests(firstIndex int) (dialCount, helloCount int) {
	c.runLocked(func() {
		for _, node := range c.nodes[firstIndex:] {
			dialCount, helloCount = dialCount+node.dialCount, helloCount+node.helloCount
		}
	})
	return dialCount, helloCount
}

func TestHealthyFirstNodeIsTheOnlyOneDialed(t *testing.T) {
	runWithFakeCluster(t, 120, func(t *testing.T, cluster *fakeCluster) {
		commitText(t, cluster.startPublisher(PublisherOptions{}), "a")
		dialCount, _ := cluster.countRequests(0)
		require.Equal(t, 1, dialCount)
	})
}

func TestFirstListedNodeWinsOverANearerOne(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].roundTrip, cluster.nodes[1].roundTrip = 120*time.Millisecond, 0
		publisher := cluster.startPublisher(PublisherOptions{})
		commitText(t, publisher, "a")
		cluster.nodes[0].resetConnections()
		commitText(t, publisher, "b")
		require.Equal(t, ResumeEvent{Node: "0", Endpoint: Endpoint{URL: "http://server0.invalid"}, Epoch: 1, Offset: 1, Attempt: 2}, publisher.GetStatus().LastResume)
	})
}

func TestOnlyLiveNodeIsFoundAtAnyIndex(t *testing.T) {
	for name, mode := range map[string]nodeMode{"refused": modeRefusing, "dropped": modeDropping, "paused": modePaused} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 120, func(t *testing.T, cluster *fakeCluster) {
				cluster.setMode(119, mode)
				require.Less(t, commitText(t, cluster.startPublisher(PublisherOptions{}), "a"), dial.RoundTimeout)
			})
		})
	}
}

func TestReconnectIsPromptWhenTheAccessLinkReturns(t *testing.T) {
	for name, mode := range map[string]nodeMode{"refused": modeRefusing, "dropped": modeDropping} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 30, func(t *testing.T, cluster *fakeCluster) {
				const downtime = 3 * time.Second
				publisher := cluster.startPublisher(PublisherOptions{})
				commitText(t, publisher, "a")
				cluster.setMode(30, mode)
				time.AfterFunc(downtime, func() {
					cluster.setMode(30, modeLive)
					cluster.nodes[0].resetConnections()
				})
				require.Less(t, commitText(t, publisher, "b"), downtime+500*time.Millisecond)
				require.Equal(t, "0", publisher.GetStatus().LastResume.Node)
			})
		})
	}
}

func TestLaterNodeIsDialedAgainWhenTheAccessLinkReturns(t *testing.T) {
	runWithFakeCluster(t, 6, func(t *testing.T, cluster *fakeCluster) {
		cluster.setMode(6, modeDropping)
		time.AfterFunc(1500*time.Millisecond, func() {
			cluster.setMode(6, modeLive)
			cluster.setMode(1, modeDropping)
		})
		require.Less(t, commitText(t, cluster.startPublisher(PublisherOptions{}), "a"), dial.RoundTimeout)
	})
}

func TestRegionWithoutQuorumGetsOneHello(t *testing.T) {
	runWithFakeCluster(t, 48, func(t *testing.T, cluster *fakeCluster) {
		for _, node := range cluster.nodes[:24] {
			node.refusal = createRefusal(protocol.CodeNoQuorum)
		}
		publisher := cluster.startPublisher(PublisherOptions{})
		require.Less(t, commitText(t, publisher, "a"), time.Second)
		_, helloCount := cluster.countRequests(0)
		require.Equal(t, 1+2, helloCount, "expected one refused Hello, and the two of a new session")
	})
}

func TestAvoidedRegionIsUsedWhenNoOtherAnswers(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].refusal = createRefusal(protocol.CodeNoQuorum)
		require.Less(t, commitText(t, cluster.startPublisher(PublisherOptions{}), "a"), time.Second)
	})
}

func TestOverloadedNodeRedirectsToAnUnlistedOne(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].refusal = createRefusal(protocol.CodeOverloaded)
		cluster.nodes[0].refusal.Alternatives = []string{"not a URL", "http://server1.invalid"}
		config := cluster.getConfig()
		config.Resolve = func(context.Context) ([]Endpoint, error) { return []Endpoint{{URL: "http://server0.invalid"}}, nil }
		publisher := startPublisher(t, config, PublisherOptions{})
		commitText(t, publisher, "a")
		require.Equal(t, "1", publisher.GetStatus().LastResume.Node)
	})
}
