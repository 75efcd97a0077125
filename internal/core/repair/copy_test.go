package repair_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

func TestLargeSegmentIsCopiedInParallelStripes(t *testing.T) {
	c := newCluster(t)
	disconnect := c.openSegment(record.SessionAttributes{})
	for index := range 80 { // No chunk ends where a stripe does.
		chunk := protocol.NewChunk(protocol.Offset(len(c.published)), bytes.Repeat([]byte{byte(index)}, 500_001))
		c.published = append(c.published, chunk.Payload...)
		c.Nodes[0].Run(func() { c.owner.Write(chunk) })
		c.RunFor(100 * time.Millisecond)
	}
	disconnect()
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
