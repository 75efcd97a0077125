package loadmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The nearest region has the standbys and copies of most streams, and a third of the CPU time of the others.
func TestStormOnASlowRegionRefusesNoResume(t *testing.T) {
	t.Parallel()
	c := StartCluster(Config{Seed: 1, RegionCount: 4, SiteSizes: []int{1, 1}})
	media := Media{BytesPerSecond: 2000, ChunkInterval: 500 * time.Millisecond, KeyframeRatio: 1}
	moved := c.StartPublishers(Offer{Count: 1000, Media: media, Nodes: c.ListNodes("west"), Spread: 2 * time.Second})
	c.RunFor(7 * time.Second)
	c.SetMachine(Machine{Cores: 0.3}, c.Nodes...)
	c.SetMachine(Machine{Cores: 0.1}, c.ListNodes("central")...)
	for _, node := range c.ListNodes("west") {
		node.Crash()
	}
	require.Zero(t, c.Measure(15*time.Second).Closes)
	require.GreaterOrEqual(t, c.ListCounters()["baton_takeovers_total"], 2*len(moved), "a start and a handoff per stream")
	require.Less(t, c.ListCounters()["baton_lease_retransmissions_total"], len(moved))
}
