package loadmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The Hellos of the storm arrive together, at nodes that need seconds for their takeovers.
func TestStormDoesNotDelayEstablishedStreams(t *testing.T) {
	c := StartCluster(Config{Seed: 1, RegionCount: 4, SiteSizes: []int{1}, Machine: Machine{Cores: 4}})
	media := Media{BytesPerSecond: 2000, ChunkInterval: 500 * time.Millisecond, KeyframeRatio: 1}
	c.StartPublishers(Offer{Count: 600, Media: media, Nodes: c.ListNodes("west"), Spread: 2 * time.Second})
	established := c.StartPublishers(Offer{Count: 20, Media: media, Nodes: c.Nodes[1:], Spread: time.Second})
	c.RunFor(6 * time.Second)
	c.SetMachine(Machine{Cores: 0.15}, c.Nodes[1:]...)
	c.ListNodes("west")[0].Crash()
	c.Publishers.ResetDelays()
	handoffCount := c.Measure(8 * time.Second).Handoffs
	require.GreaterOrEqual(t, handoffCount, 600)
	require.Less(t, established.GetAckDelay(50), time.Second, "it is 1.5 s without priorities")
	require.Less(t, c.Publishers.GetBacklog(100), time.Second)
}
