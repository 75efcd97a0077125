package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestReconnectWithAFailoverNode(t *testing.T) {
	const (
		nearRoundTrip = 20 * time.Millisecond
		regionSize    = 24
		failoverIndex = 30
	)
	redirectFromRegion := func(cluster *fakeCluster) {
		for _, node := range cluster.nodes[1:regionSize] {
			node.refusal = createRefusal(protocol.CodeRedirected)
			node.refusal.Alternatives = []string{"http://server40.invalid"}
		}
		cluster.setMode(1, modeRefusing)
	}
	pauseFirstSurvivor := func(cluster *fakeCluster) {
		cluster.setMode(2, modePaused)
		cluster.setMode(1, modeRefusing)
	}
	for name, test := range map[string]struct {
		injectFault  func(cluster *fakeCluster)
		failoverMode nodeMode
		expectedNode string
		maxDelay     time.Duration
	}{
		"link reset":                          {func(c *fakeCluster) { c.nodes[0].resetConnections() }, modeLive, "0", 2 * nearRoundTrip},
		"node killed":                         {func(c *fakeCluster) { c.setMode(1, modeRefusing) }, modeLive, "1", DefaultDialStagger + 2*nearRoundTrip},
		"node paused":                         {func(c *fakeCluster) { c.setMode(1, modePaused) }, modeLive, "1", DefaultFailureTimeout + 2*fakeRoundTrip},
		"region silent":                       {func(c *fakeCluster) { c.setMode(regionSize, modeDropping) }, modeLive, "30", DefaultFailureTimeout + preferenceMargin + 2*fakeRoundTrip},
		"region paused":                       {func(c *fakeCluster) { c.setMode(regionSize, modePaused) }, modeLive, "30", DefaultFailureTimeout + preferenceMargin + 2*fakeRoundTrip},
		"stall beside a silent failover node": {pauseFirstSurvivor, modeDropping, "2", 6 * fakeRoundTrip},
		"redirect":                            {redirectFromRegion, modeLive, "30", 2 * fakeRoundTrip},
		"failover node killed":                {redirectFromRegion, modeRefusing, "40", 5 * fakeRoundTrip},
		"failover node silent":                {redirectFromRegion, modeDropping, "40", 5 * fakeRoundTrip},
		"failover node paused":                {redirectFromRegion, modePaused, "40", 7 * fakeRoundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 48, func(t *testing.T, cluster *fakeCluster) {
				for _, node := range cluster.nodes[:regionSize] {
					node.roundTrip = nearRoundTrip
				}
				cluster.nodes[0].failover, cluster.nodes[failoverIndex].mode = "http://server30.invalid", test.failoverMode
				publisher := cluster.startPublisher(PublisherOptions{})
				commitText(t, publisher, "a")
				test.injectFault(cluster)
				require.LessOrEqual(t, commitText(t, publisher, "b"), test.maxDelay)
				require.Equal(t, test.expectedNode, publisher.GetStatus().LastResume.Node)
				require.Equal(t, "ab", cluster.readLog())
			})
		})
	}
}

func TestFailoverNodeNeedNotBeInTheResolverAnswer(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].failover = "http://server1.invalid"
		config := cluster.getConfig()
		config.Resolve = func(context.Context) ([]Endpoint, error) { return []Endpoint{{URL: "http://server0.invalid"}}, nil }
		publisher := startPublisher(t, config, PublisherOptions{})
		commitText(t, publisher, "a")
		cluster.setMode(1, modeDropping)
		commitText(t, publisher, "b")
		require.Equal(t, "1", publisher.GetStatus().LastResume.Node)
	})
}
