package loadmodel

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// startSparseStreams returns 15 nodes with 30 streams each, whose few chunks keep the simulation short.
func startSparseStreams() *Cluster {
	c := StartCluster(Config{Seed: 1, RegionCount: 5, SiteSizes: []int{1, 1, 1}})
	media := Media{BytesPerSecond: 2000, ChunkInterval: time.Second, KeyframeRatio: 1}
	c.StartPublishers(Offer{Count: 30 * len(c.Nodes), Media: media, Nodes: c.Nodes, Spread: 3 * time.Second})
	c.RunFor(25 * time.Second)
	return c
}

func (c *Cluster) cutOffNodes(nodes []*world.Node) {
	for _, inner := range nodes {
		for _, outer := range c.Nodes {
			if !slices.Contains(nodes, outer) {
				c.Network.Block(inner.ID, outer.ID)
				c.Network.Block(outer.ID, inner.ID)
			}
		}
	}
}

// measurePeakLeaseRate returns the most lease messages per second that a mean node of senders sends.
func (c *Cluster) measurePeakLeaseRate(senders []*world.Node, duration time.Duration) (peakRate int) {
	messageCount := 0
	c.Network.OnSend = func(packet world.Packet) {
		if strings.HasPrefix(fmt.Sprintf("%T", packet.Message), "*lease.") && slices.Contains(senders, c.GetNode(packet.From.Node)) {
			messageCount++
		}
	}
	for range duration / time.Second {
		messageCount = 0
		c.RunFor(time.Second)
		peakRate = max(peakRate, messageCount/len(senders))
	}
	c.Network.OnSend = nil
	return peakRate
}

func (c *Cluster) isFullyReplicated() bool {
	return !slices.ContainsFunc(c.Nodes, func(node *world.Node) bool { return node.GetGauge("baton_under_replicated_segments") != 0 })
}

func TestRegionReturnsWithoutBurstOfBackgroundWork(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	c := startSparseStreams()
	region := c.ListNodes(Regions[0])
	c.cutOffNodes(region)
	c.RunFor(4 * time.Second)
	require.Less(t, c.measurePeakLeaseRate(region, 16*time.Second), 100, "a node without a quorum retries")
	c.Network.Heal()
	require.Less(t, c.measurePeakLeaseRate(c.Nodes, 12*time.Second), 200, "without pacing it is about 400")
	require.True(t, c.RunUntil(90*time.Second, c.isFullyReplicated))
}
