package loadmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

var smallVideo = Media{BytesPerSecond: 75_000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 5}

// measureCores returns the CPU use of node during the next second.
func measureCores(c *Cluster, node *world.Node) float64 {
	usedTime := node.CPU.UsedTime
	c.RunFor(time.Second)
	return (node.CPU.UsedTime - usedTime).Seconds()
}

// limitCores gives node cores for duration.
func limitCores(c *Cluster, node *world.Node, cores float64, duration time.Duration) {
	previous := node.CPU.Cores
	node.CPU.Cores = cores
	c.AfterFunc(duration, func() { node.CPU.Cores = previous })
}

// startOwner returns 15 nodes, of which the first has count streams.
func startOwner(count int, media Media) (c *Cluster, owner *world.Node) {
	c = StartCluster(Config{Seed: 1, RegionCount: 5, SiteSizes: []int{1, 1, 1}, Machine: Machine{Cores: 2}})
	for _, p := range c.StartPublishers(Offer{Count: count, Media: media, Nodes: c.Nodes[:1], Spread: time.Second}) {
		p.wasRedirected = true
	}
	c.RunFor(4 * time.Second)
	return c, c.Nodes[0]
}

func TestBriefLatenessAfterTheReturnOfARegionMovesFewSessions(t *testing.T) {
	for _, testCase := range []struct {
		name               string
		duration           time.Duration
		minCount, maxCount int
	}{{"brief", 900 * time.Millisecond, 0, 20}, {"lasting", time.Minute, 25, 40}} {
		t.Run(testCase.name, func(t *testing.T) {
			c, owner := startOwner(40, smallVideo)
			for _, node := range c.ListNodes("east") {
				node.KillProcess()
				c.AfterFunc(6*time.Second, node.Start)
			}
			c.RunFor(6 * time.Second)
			limitCores(c, owner, 0.4*measureCores(c, owner), testCase.duration)
			moveCount := c.Measure(4 * time.Second).Handoffs
			require.GreaterOrEqual(t, moveCount, testCase.minCount)
			require.LessOrEqual(t, moveCount, testCase.maxCount)
			require.Less(t, c.Publishers.GetBacklog(100), 500*time.Millisecond)
		})
	}
}

func TestSmallSessionsLeaveAtALimitedRate(t *testing.T) {
	c, owner := startOwner(500, Audio)
	limitCores(c, owner, 0.6*measureCores(c, owner), time.Minute)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return owner.GetCounter("baton_advised_moves_total") > 0 }))
	c.RunFor(time.Second)
	require.LessOrEqual(t, owner.GetCounter("baton_advised_moves_total"), 120)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return c.Publishers.GetBacklog(100) < 500*time.Millisecond }))
}

func TestStandbysLeaveAHostThatWasStarvedRecently(t *testing.T) {
	c, _ := startOwner(20, smallVideo)
	starved := c.Publishers[0].standby.node
	countStandbys := func() int {
		return len(c.Publishers.Select(func(p *Publisher) bool { return p.standby.node == starved }))
	}
	require.GreaterOrEqual(t, countStandbys(), 5)
	for range 40 {
		starved.CPU.Stall(80 * time.Millisecond)
		c.RunFor(130 * time.Millisecond)
	}
	c.RunFor(4 * time.Second)
	require.Zero(t, countStandbys())
	require.Zero(t, c.GetCounter("baton_ejections_total"))
}
