package loadmodel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/loadmodel"
)

// The limit is the client's timeout of 220 ms, two lease rounds of 100 ms, a round trip of 120 ms to the standby,
// and 60 ms for syncs and the age of the oldest chunk. A late notice or the timeouts of a sparse stream exceed it.
func TestHandoffInAStormWaitsOnlyForTheClientsTimeoutAndItsRoundTrips(t *testing.T) {
	c := loadmodel.StartCluster(loadmodel.Config{Seed: 1, RegionCount: 5, SiteSizes: []int{1, 1, 1}, AccessRoundTrip: 40 * time.Millisecond})
	media, lostNodes := loadmodel.Media{BytesPerSecond: 25_000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 1}, c.ListNodes("west")
	moved := c.StartPublishers(loadmodel.Offer{Count: 200, Media: media, Nodes: lostNodes, Spread: time.Second})
	c.StartPublishers(loadmodel.Offer{Count: 60, Media: media, Nodes: c.ListNodes(loadmodel.Regions[1:]...), Spread: time.Second})
	c.RunFor(5 * time.Second)
	moved.ResetDelays()
	for _, node := range lostNodes {
		node.Crash()
	}
	require.Equal(t, len(moved), c.Measure(2*time.Second).Handoffs)
	require.LessOrEqual(t, moved.GetAckDelay(50), 600*time.Millisecond)
}
