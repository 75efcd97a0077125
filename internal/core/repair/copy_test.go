package repair_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func (c *testCluster) publishLargeSegment() {
	disconnect := c.openSegment(record.SessionAttributes{})
	for index := range 80 { // No chunk ends where a stripe does.
		chunk := protocol.NewChunk(protocol.Offset(len(c.published)), bytes.Repeat([]byte{byte(index)}, 500_001))
		c.published = append(c.published, chunk.Payload...)
		c.Nodes[0].Run(func() { c.owner.Write(chunk) })
		c.RunFor(100 * time.Millisecond)
	}
	disconnect()
}

func TestLargeSegmentIsCopiedInParallelStripes(t *testing.T) {
	c := newCluster(t)
	c.publishLargeSegment()
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			c.Network.SetLatency(from.ID, to.ID, 60*time.Millisecond)
		}
	}
	c.RunFor(2 * time.Minute)
	wipeNode(c.Nodes[0])
	c.waitUntil(func() bool { return c.GetCounter("baton_repaired_bytes_total") > 0 })
	c.RunFor(15 * 120 * time.Millisecond) // One batch at a time takes 27 round trips.
	require.Equal(t, len(c.published), c.GetCounter("baton_repaired_bytes_total"))
	require.True(t, c.hasCopies(3))
}

func TestRepairThatKeepsFailingStoresEachChunkOnce(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.publishLargeSegment()
	c.RunFor(2 * time.Minute)
	require.True(t, c.Nodes[0].Disk.CorruptChunk(getKey(c.listDescriptors()[0]), 0))
	c.Nodes[1].Crash()
	c.Nodes[2].KillProcess()
	c.Nodes[2].Disk.DiscardChunks(c.Nodes[2].Disk.ListSegments()[0])
	c.Nodes[2].Start()
	c.waitUntil(func() bool { return c.GetCounter("baton_repair_failures_total") > 30 })
	stored := c.Nodes[2].Disk.ListChunks(c.Nodes[0].Disk.ListSegments()[0])
	require.NotEmpty(t, stored)
	require.Equal(t, protocol.CountPayloadBytes(stored), c.GetCounter("baton_repaired_bytes_total"))
}

func TestOnlyLastCopiesAreRepairedIntoTheSpaceOfLiveStreams(t *testing.T) {
	c := newAuditedCluster(t, 1)
	sealed := c.listDescriptors()[0]
	for _, node := range c.Nodes {
		node.Disk.SpareBytes = -1
	}
	c.Nodes[2].Crash()
	c.RunFor(15 * time.Minute)
	require.Equal(t, 2, c.countRunningCopies(sealed))
	require.Equal(t, 1, c.countUnderReplicated())
	c.Nodes[1].Crash()
	c.requireSecondCopy(sealed, 20*time.Second)
	for _, node := range c.Nodes {
		node.Disk.SpareBytes = 1 << 30
	}
	c.RunFor(10 * time.Minute)
	c.waitForCopies(3)
}
