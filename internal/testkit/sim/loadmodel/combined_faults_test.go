package loadmodel

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func blockLinks(c *Cluster, senders, receivers []*world.Node) {
	for _, from := range senders {
		for _, to := range receivers {
			if from.Region != to.Region {
				c.Network.Block(from.ID, to.ID)
			}
		}
	}
}

// measureFailedRoute returns the worst ack delay of streams in regions[0]. Their route to regions[1], which has their
// second copy, fails routeDelay after the syncs of regions[2], which has their third, have turned slow.
func measureFailedRoute(regions [3]string, routeDelay time.Duration) time.Duration {
	c := StartCluster(Config{Seed: 1, RegionCount: 5, SiteSizes: []int{2}, Machine: Machine{Cores: 4}})
	owners, receivers, slow := c.ListNodes(regions[0]), c.ListNodes(regions[1]), c.ListNodes(regions[2])
	c.StartPublishers(Offer{Count: 8, Media: Media{BytesPerSecond: 250_000, ChunkInterval: 40 * time.Millisecond, KeyframeRatio: 5}, Nodes: owners, Spread: time.Second})
	c.RunFor(4 * time.Second)
	c.SetSyncLatency(500*time.Millisecond, slow...)
	c.RunFor(routeDelay)
	c.Publishers.ResetDelays()
	blockLinks(c, owners, receivers)
	blockLinks(c, receivers, owners)
	c.RunFor(3 * time.Second)
	return c.Publishers.GetAckDelay(100)
}

func TestSlowSyncsDoNotDelayTheRollAroundAFailedRoute(t *testing.T) {
	for _, regions := range [][3]string{{"north", "central", "east"}, {"central", "north", "west"}, {"east", "north", "south"}, {"south", "east", "west"}} {
		t.Run(fmt.Sprint(regions), func(t *testing.T) {
			t.Parallel()
			require.Less(t, measureFailedRoute(regions, 700*time.Millisecond), time.Second)
		})
	}
}

// The two late regions make the shortage general, and the first rolls spend the retry budget.
func TestRollAroundAFailedRouteNeedsNoRetryBudget(t *testing.T) {
	t.Parallel()
	require.Less(t, measureFailedRoute([3]string{"north", "central", "east"}, 600*time.Millisecond), time.Second)
}

// The publishers return during the first second of the partition, when heartbeats do not show it yet.
func TestPublishersThatReturnToAnIsolatedNodeMoveToAStandby(t *testing.T) {
	const downtime = time.Second
	for _, siteSizes := range [][]int{{1}, {2}, {1, 1}} {
		for _, lostDirection := range []string{"outbound", "inbound", "both"} {
			t.Run(fmt.Sprint(siteSizes, lostDirection), func(t *testing.T) {
				t.Parallel()
				c := StartCluster(Config{Seed: 1, RegionCount: 5, SiteSizes: siteSizes, AccessRoundTrip: 40 * time.Millisecond, Machine: Machine{Cores: 4}})
				isolated, media := c.ListNodes("north"), Media{BytesPerSecond: 50_000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 1}
				c.StartPublishers(Offer{Count: 20, Media: media, Nodes: c.Nodes, Spread: time.Second})
				returning := c.StartPublishers(Offer{Count: 20, Media: media, Nodes: isolated, Spread: time.Second})
				c.RunFor(4 * time.Second)
				for index, p := range returning {
					c.AfterFunc(downtime*time.Duration(index)/time.Duration(len(returning)), func() { p.DropLink(downtime) })
				}
				c.RunFor(downtime)
				if lostDirection != "inbound" {
					blockLinks(c, isolated, c.Nodes)
				}
				if lostDirection != "outbound" {
					blockLinks(c, c.Nodes, isolated)
				}
				c.RunFor(4 * time.Second)
				require.Less(t, returning.GetAckDelay(100)-downtime, 1700*time.Millisecond)
			})
		}
	}
}
