package performance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/loadmodel"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const (
	// tunnelBytesPerNode is about 1.4 times what a node's 67 streams of fleetVideo need per second.
	tunnelBytesPerNode = 118_000_000
	// meanStallPeriod is the time from one stall of a host to the next.
	meanStallPeriod = 150 * time.Millisecond
)

// withheldShares has the share of its CPU time that each host loses. On 600 nodes the median was 0.2, and the highest 0.67.
var withheldShares = []float64{0.02, 0.03, 0.05, 0.07, 0.1, 0.12, 0.15, 0.18, 0.2, 0.23, 0.27, 0.3, 0.35, 0.4, 0.5}

// stallTunnelRepeatedly has its own random source, so that a change of the engine meets the same stalls.
func stallTunnelRepeatedly(c *loadmodel.Cluster, random *rand.Rand, tunnel *world.Tunnel, withheldShare float64) {
	period := time.Millisecond + time.Duration(random.Int64N(int64(2*meanStallPeriod)))
	c.StallTunnel(tunnel, time.Duration(withheldShare*float64(period)))
	c.AfterFunc(period, func() { stallTunnelRepeatedly(c, random, tunnel, withheldShare) })
}

// newCrowdedHostScenario is the run on 600 nodes, with 15 hosts: a region's three are the replica candidates of each other
// region's. The nodes of a host share a tunnel, and the seed selects the hosts that lose most CPU time.
func newCrowdedHostScenario(nodesPerHost int) func(uint64) figures {
	return func(seed uint64) figures {
		c := startCluster(seed, []int{nodesPerHost, nodesPerHost, nodesPerHost}, machine{})
		c.StartPublishers(loadmodel.Offer{Count: 67 * len(c.Nodes), Media: fleetVideo, Nodes: c.Nodes, Spread: 2 * time.Second})
		c.RunFor(4 * time.Second)
		random, hosts := rand.New(rand.NewPCG(seed, 0)), slices.Collect(slices.Chunk(c.Nodes, nodesPerHost))
		for rank, index := range random.Perm(len(hosts)) {
			tunnel := &world.Tunnel{Bandwidth: world.Bandwidth{BytesPerSecond: nodesPerHost * tunnelBytesPerNode}}
			for _, node := range hosts[index] {
				node.Tunnel = tunnel
			}
			stallTunnelRepeatedly(c, random, tunnel, withheldShares[rank])
		}
		before := c.Measure(10 * time.Second)
		result := measureStorm(c)
		result["earlier_dials_per_node"] = divideCounts(before.Dials, len(c.Nodes))
		return result
	}
}

func TestKnownIssueStormOnCrowdedHostsTakesOverOneSecond(t *testing.T) {
	const message = "the p99 of the moved streams"
	knownissue.ExpectFailure(t, "K1290", message)
	require.LessOrEqual(t, newCrowdedHostScenario(4)(0)["moved_p99_ms"], 1000.0, message)
}
