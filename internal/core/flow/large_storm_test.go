package flow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// The 36 nodes of one region fail at once, with 144 streams.
func TestStormOn180NodesDelaysNoAckByTwoSeconds(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	c := startRegions(t, 1, 12)
	for _, node := range c.Nodes {
		node.ReceiveBandwidth.BytesPerSecond = 20 * streamRate
		c.offerStreams(node, 4, 500*time.Millisecond, 0)
	}
	c.RunFor(5 * time.Second)
	c.killFirstRegion()
	c.RunFor(3 * time.Second)
	for _, s := range c.streams {
		require.NoError(t, s.err)
		require.Less(t, s.maxAckDelay, 2*time.Second)
	}
	require.Less(t, c.streams.getMaxBacklog(), 2*time.Second)
}

// The owner's uplink carries the commit copies of its 40 streams with 10% to spare.
func TestStreamsOfASlowServerKeepUp(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	c := startRegions(t, 1, 1)
	c.establishStreams(c.Nodes[0], 40)
	c.Nodes[0].SendBandwidth.BytesPerSecond = 44 * streamRate
	c.RunFor(4 * time.Minute)
	require.Less(t, c.streams.getMaxBacklog(), 3*time.Second, "a stream has fallen behind")
}

// Its replica candidates have no other sender, so its votes alone would make them outliers, and each roll resends a window.
func TestOwnerWithAFullUplinkMakesNoReplicaCandidateAnOutlier(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for seed := range uint64(4) {
		c := startRegions(t, seed, 1)
		c.establishStreams(c.Nodes[0], 40)
		c.Nodes[0].SendBandwidth.BytesPerSecond = 30 * streamRate
		hasOutlierReplicaCandidate := c.RunUntil(3*time.Second, func() bool {
			return slices.ContainsFunc(c.Nodes[1:], func(node *world.Node) bool { return c.engines[node].Peers.IsOutlier() })
		})
		require.False(t, hasOutlierReplicaCandidate, "seed=%d", seed)
	}
}

func TestShortLagOfThirdCopiesCausesNoRoll(t *testing.T) {
	t.Parallel()
	c := startRegions(t, 1, 1)
	streams := c.establishStreams(c.Nodes[0], 20)
	third := c.GetNode(streams[0].hello.State.Segment.Replicas[2].Node)
	rollCount := c.GetCounter("baton_segment_rolls_total")
	third.ReceiveBandwidth.BytesPerSecond = streamRate / 2
	c.RunFor(1800 * time.Millisecond)
	require.False(t, c.engines[c.Nodes[0]].Peers.IsHealthy(third.ID))
	require.Equal(t, rollCount, c.GetCounter("baton_segment_rolls_total"))
	c.RunFor(5 * time.Second)
	require.NotEqual(t, third.ID, streams[0].hello.State.Segment.Replicas[2].Node)
}
