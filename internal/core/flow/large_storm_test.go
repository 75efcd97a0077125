package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The 36 nodes of one region fail at once, with 144 streams.
func TestStormOn180NodesDelaysNoAckByTwoSeconds(t *testing.T) {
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
	t.Parallel()
	c := startRegions(t, 1, 1)
	c.establishStreams(c.Nodes[0], 40)
	c.Nodes[0].SendBandwidth.BytesPerSecond = 44 * streamRate
	c.RunFor(4 * time.Minute)
	require.Less(t, c.streams.getMaxBacklog(), 3*time.Second, "a stream has fallen behind")
}
