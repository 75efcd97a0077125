package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstChunkArrivesWithTheRecord(t *testing.T) {
	for nodeIndex := range 2 { // One node is the relay of the other.
		c := startSeededCluster(t, 1, 2, getDefaultOptions)
		p := c.startPublisher("a/1", streamName)
		c.RunFor(time.Second)
		from, startedAt := p.acked-chunkBytes, c.Now()
		r := c.startReader(c.findSiteWithoutReplica(p.state.Segment)[nodeIndex], from, true)
		require.True(t, c.RunUntil(time.Second, func() bool { return r.offset > from }))
		require.Less(t, c.Now()-startedAt, 3*maxLatency, "the record and the subscription each take 2*maxLatency")
	}
}

func TestReadIgnoresAnOutdatedHint(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	node := c.findSiteWithoutReplica(p.state.Segment)[0]
	successor := p.state.Segment.Replicas[1].Node
	c.RunFor(time.Second)
	c.Network.Block(successor, node) // The acceptor on node misses the takeover.
	c.GetNode("a/1").Pause()
	p.connectTo(successor)
	c.RunFor(time.Second)
	r := c.startFollowers(p, node)[0]
	c.GetNode("a/1").Resume()
	c.Network.Heal()
	c.RunFor(time.Second)
	p.stopGenerating()
	require.LessOrEqual(t, c.getMaxLag(p, r), promisedLag)
}
