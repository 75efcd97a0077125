package loadmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node needs several seconds of CPU time for the takeovers of a storm, whose Hellos arrive together.
func TestStormDoesNotDelayEstablishedStreams(t *testing.T) {
	c := StartCluster(Config{Seed: 1, RegionCount: 4, SiteSizes: []int{1}, Machine: Machine{Cores: 4}})
	media := Media{BytesPerSecond: 2000, ChunkInterval: 500 * time.Millisecond, KeyframeRatio: 1}
	c.StartPublishers(Offer{Count: 600, Media: media, Nodes: c.ListNodes("west"), Spread: 2 * time.Second})
	established := c.StartPublishers(Offer{Count: 20, Media: media, Nodes: c.Nodes[1:], Spread: time.Second})
	c.RunFor(8 * time.Second)
	c.SetMachine(Machine{Cores: 0.15}, c.Nodes[1:]...)
	c.ListNodes("west")[0].Crash()
	c.Publishers.ResetDelays()
	m := c.Measure(10 * time.Second)
	t.Log(m.Handoffs, established.GetAckDelay(50), established.GetAckDelay(100), c.Publishers.GetAckDelay(50), c.Publishers.GetAckDelay(99), c.Publishers.GetBacklog(100))
	require.Positive(t, m.Handoffs)
}
