package loadmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// stallCPURepeatedly withholds half of the time of node, in stalls of up to 150 ms.
func stallCPURepeatedly(c *Cluster, node *world.Node) {
	period := time.Millisecond + c.DrawDuration(300*time.Millisecond)
	node.CPU.Stall(period / 2)
	c.AfterFunc(period, func() { stallCPURepeatedly(c, node) })
}

func TestThirdCopiesKeepUpOnIdleLinksBetweenStallingHosts(t *testing.T) {
	media := Media{BytesPerSecond: 75_000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 5}
	for name, test := range map[string]struct{ first, end int }{"sender": {0, 1}, "receivers": {1, 3}, "both": {0, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := StartCluster(Config{Seed: 1, RegionCount: 3, SiteSizes: []int{1}, Machine: Machine{Cores: 0.5}})
			c.StartPublishers(Offer{Count: 67, Media: media, Nodes: c.Nodes[:1], Spread: time.Second})
			c.RunFor(4 * time.Second)
			for _, node := range c.Nodes[test.first:test.end] {
				stallCPURepeatedly(c, node)
			}
			var maxLag time.Duration
			for range 20 {
				c.RunFor(time.Second)
				maxLag = max(maxLag, c.GetMeanCopyLag())
			}
			require.Less(t, maxLag, 500*time.Millisecond)
		})
	}
}
