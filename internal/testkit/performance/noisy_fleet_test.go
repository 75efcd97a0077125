package performance

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/testkit/sim/loadmodel"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// noisyFleet describes 60 nodes on shared hosts, as in the run on 600 nodes. The seed selects the slow hosts.
type noisyFleet struct {
	// headroom is the CPU capacity of a typical host, over what a node uses before the storm.
	headroom float64
}

const (
	fleetStreamsPerNode = 30
	// fleetCores is what a node with fleetStreamsPerNode streams uses.
	fleetCores = 0.123
)

var fleetVideo = loadmodel.Media{BytesPerSecond: 125_000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 5}

// varyCapacity redraws the cores of node within 25% of meanCores every 1 to 3 s, and halves them in 4% of those periods.
func varyCapacity(c *loadmodel.Cluster, node *world.Node, meanCores float64) {
	node.CPU.Cores = meanCores * (0.75 + c.Random.Float64()/2)
	if c.DrawBool(0.04) {
		node.CPU.Cores /= 2
	}
	c.AfterFunc(time.Second+c.DrawDuration(2*time.Second), func() { varyCapacity(c, node, meanCores) })
}

// addNoise leaves a tenth of the hosts 55% of the typical capacity, with long stalls, and another tenth 75%.
func (f noisyFleet) addNoise(c *loadmodel.Cluster) {
	for rank, index := range c.Random.Perm(len(c.Nodes)) {
		node, share, maxStall := c.Nodes[index], 1.0, 60*time.Millisecond
		switch rank * 10 / len(c.Nodes) {
		case 0:
			share, maxStall = 0.55, 250*time.Millisecond
		case 1:
			share, maxStall = 0.75, 150*time.Millisecond
		}
		varyCapacity(c, node, share*f.headroom*fleetCores)
		c.AfterFunc(c.DrawDuration(time.Second), func() {
			stallRepeatedly(c, []*world.Node{node}, func() (stall, period time.Duration) {
				return c.DrawDuration(maxStall), time.Second/2 + c.DrawDuration(2*time.Second)
			})
		})
	}
}

func countMostSessions(c *loadmodel.Cluster) (maxCount int) {
	counts := map[*world.Node]int{}
	for _, p := range c.Publishers {
		if node := p.GetNode(); node != nil && node.IsRunning() {
			counts[node]++
			maxCount = max(maxCount, counts[node])
		}
	}
	return maxCount
}

// run starts the streams within 8 s, cuts a region off after 14 s, and covers the 12 s after that.
func (f noisyFleet) run(seed uint64) figures {
	c := startCluster(seed, []int{4, 4, 4}, machine{})
	f.addNoise(c)
	c.StartPublishers(loadmodel.Offer{Count: fleetStreamsPerNode * len(c.Nodes), Media: fleetVideo, Nodes: c.Nodes, Spread: 8 * time.Second})
	start := c.Measure(14 * time.Second)
	startDelay, lostNodes := c.Publishers.GetAckDelay(99), c.ListNodes(loadmodel.Regions[0])
	isMoved := func(p *loadmodel.Publisher) bool { return slices.Contains(lostNodes, p.GetNode()) }
	moved, others := c.Publishers.Select(isMoved), c.Publishers.Select(func(p *loadmodel.Publisher) bool { return !isMoved(p) })
	c.Publishers.ResetDelays()
	for _, node := range lostNodes {
		node.Crash()
	}
	mostSessions := 0
	for second := range time.Duration(12) {
		c.AfterFunc(second*time.Second, func() { mostSessions = max(mostSessions, countMostSessions(c)) })
	}
	storm := c.Measure(12 * time.Second)
	return figures{
		"start_p99_ms":        getMilliseconds(startDelay),
		"start_handoffs":      float64(start.Handoffs),
		"moved_p50_ms":        getMilliseconds(moved.GetAckDelay(50)),
		"moved_p99_ms":        getMilliseconds(moved.GetAckDelay(99)),
		"others_p99_ms":       getMilliseconds(others.GetAckDelay(99)),
		"further_handoffs":    float64(storm.Handoffs - len(moved)),
		"most_sessions":       float64(mostSessions),
		"rolls":               float64(start.Rolls + storm.Rolls),
		"closes_and_refusals": float64(start.Closes + start.Refusals + storm.Closes + storm.Refusals),
	}
}
