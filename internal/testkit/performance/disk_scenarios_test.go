package performance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/loadmodel"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// throttledDisk leaves a device with a third of the throughput that three copies of 67 streams need.
func throttledDisk(c *loadmodel.Cluster, node *world.Node) { c.ShareDisk(67, node) }

// shareOneDisk gives all nodes together the throughput for copyCount copies of each stream.
func shareOneDisk(c *loadmodel.Cluster, copyCount float64) {
	c.ShareDisk(copyCount*float64(len(c.Publishers)), c.Nodes...)
}

// limitEachDisk divides that throughput evenly among the nodes that survive a storm.
func limitEachDisk(c *loadmodel.Cluster, copyCount float64) {
	survivorCount := len(c.ListNodes(loadmodel.Regions[1:]...))
	for _, node := range c.Nodes {
		c.ShareDisk(copyCount*float64(len(c.Publishers))/float64(survivorCount), node)
	}
}

// newDiskShortageScenario covers a storm in the middle of 18 s with disks for copyCount copies, and then 30 s with ample ones.
func newDiskShortageScenario(limitDisks func(*loadmodel.Cluster, float64), copyCount float64) func(uint64) figures {
	return func(seed uint64) figures {
		c := startSmallCluster(seed, 8, machine{})
		limitDisks(c, copyCount)
		before := c.Measure(6 * time.Second)
		beforeDelay := c.Publishers.GetAckDelay(99)
		result := measureStorm(c)
		c.Publishers.ResetDelays()
		after := c.Measure(6 * time.Second)
		result["shortage_p99_ms"] = getMilliseconds(max(beforeDelay, c.Publishers.GetAckDelay(99)))
		result["shortage_moves"] = float64(before.Rolls + before.Handoffs + after.Rolls + after.Handoffs)
		limitDisks(c, 6)
		c.RunFor(30 * time.Second)
		result["final_copy_lag_ms"] = getMilliseconds(c.GetMeanCopyLag())
		return result
	}
}

var runStormOnFullDisks = newDiskShortageScenario(limitEachDisk, 2.7)

func TestKnownIssueThirdCopiesCatchUpAfterADiskShortage(t *testing.T) {
	const expectedText = "third copies still trail after the shortage"
	knownissue.ExpectFailure(t, "K1810", expectedText)
	lag := check{"final_copy_lag_ms", 301, 3020, 1000}
	var results runs
	for seed := range uint64(5) {
		results = append(results, runStormOnFullDisks(seed))
	}
	require.LessOrEqual(t, results.listSortedValues(lag.figure)[0], 6000.0, "in every seed, %s exceeds what K1810 explains", lag.figure)
	require.NoError(t, lag.getError(results.getMedian(lag.figure)), expectedText)
}
