package performance

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/testkit/sim/loadmodel"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// smallVideo is the 600 kbps stream of the run on 600 nodes.
var smallVideo = loadmodel.Media{BytesPerSecond: 75_000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 5}

// slowHost describes a machine that turns slow in a cluster of 20 nodes. The seed selects its region.
type slowHost struct {
	media loadmodel.Media
	// nodeCount is 1, or 2 for neighbors in one site.
	nodeCount int
	// The shares are of what a node needs. 0 is no limit.
	cpuShare, sendShare, receiveShare float64
	// isBursty withholds the CPU in stalls of 150 to 450 ms.
	isBursty bool
	// hasJitter stalls every node of the cluster for 40 to 130 ms about three times a second, as shared hosts do.
	hasJitter bool
	// regionLossDelay, if not 0, is the time after which another region fails silently.
	regionLossDelay time.Duration
}

const slowHostStreamsPerNode = 30

// stallRepeatedly pauses nodes together for stall, once in each period.
func stallRepeatedly(c *loadmodel.Cluster, nodes []*world.Node, getDurations func() (stall, period time.Duration)) {
	stall, period := getDurations()
	for _, node := range nodes {
		node.Pause()
		c.AfterFunc(stall, node.Resume)
	}
	c.AfterFunc(period, func() { stallRepeatedly(c, nodes, getDurations) })
}

func addJitter(c *loadmodel.Cluster) {
	getDurations := func() (stall, period time.Duration) {
		return 40*time.Millisecond + c.DrawDuration(90*time.Millisecond), 200*time.Millisecond + c.DrawDuration(300*time.Millisecond)
	}
	for _, node := range c.Nodes {
		c.AfterFunc(c.DrawDuration(400*time.Millisecond), func() { stallRepeatedly(c, []*world.Node{node}, getDurations) })
	}
	c.RunFor(time.Second)
}

func (h slowHost) limitNodes(c *loadmodel.Cluster, nodes []*world.Node, usedCores float64) {
	streamCount := float64(slowHostStreamsPerNode*h.media.BytesPerSecond) / loadmodel.StreamRate
	limited := machine{Cores: h.cpuShare * usedCores, Send: 2 * h.sendShare * streamCount, Receive: 3 * h.receiveShare * streamCount}
	if h.isBursty {
		limited.Cores *= 3
		stallRepeatedly(c, nodes, func() (stall, period time.Duration) {
			stall = 150*time.Millisecond + c.DrawDuration(300*time.Millisecond)
			return stall, stall * 3 / 2
		})
	}
	c.SetMachine(limited, nodes...)
}

// run covers the 5 s after the last fault.
func (h slowHost) run(seed uint64) figures {
	c := startCluster(seed, []int{2, 1, 1}, referenceMachine)
	c.StartPublishers(loadmodel.Offer{Count: slowHostStreamsPerNode * len(c.Nodes), Media: h.media, Nodes: c.Nodes, Spread: 2 * time.Second})
	c.RunFor(4 * time.Second)
	usedCores := c.Measure(time.Second).Cores
	if h.hasJitter {
		addJitter(c)
	}
	slowNodes, lostNodes := c.ListNodes(loadmodel.Regions[1+seed%4])[:h.nodeCount], []*world.Node(nil)
	h.limitNodes(c, slowNodes, usedCores)
	if h.regionLossDelay > 0 {
		lostNodes = c.ListNodes(loadmodel.Regions[0])
	}
	for _, node := range lostNodes {
		c.AfterFunc(h.regionLossDelay, node.Crash)
	}
	owned := c.Publishers.Select(func(p *loadmodel.Publisher) bool { return slices.Contains(slowNodes, p.GetNode()) })
	moved := c.Publishers.Select(func(p *loadmodel.Publisher) bool { return slices.Contains(lostNodes, p.GetNode()) })
	others := c.Publishers.Select(func(p *loadmodel.Publisher) bool { return !slices.Contains(owned, p) && !slices.Contains(moved, p) })
	c.Publishers.ResetDelays()
	measured := c.Measure(h.regionLossDelay + 5*time.Second)
	return figures{
		"owned_max_ms":  getMilliseconds(owned.GetAckDelay(100)),
		"moved_p99_ms":  getMilliseconds(moved.GetAckDelay(99)),
		"others_p99_ms": getMilliseconds(others.GetAckDelay(99)),
		"others_moved":  float64(len(others.Select(func(p *loadmodel.Publisher) bool { return p.HandoffCount > 0 }))),
		"closes":        float64(measured.Closes),
	}
}

var (
	slightlySlowCPU    = slowHost{media: loadmodel.Video, nodeCount: 1, cpuShare: 0.7}
	starvedCPU         = slowHost{media: loadmodel.Video, nodeCount: 1, cpuShare: 0.3}
	starvedHost        = slowHost{media: smallVideo, nodeCount: 2, cpuShare: 0.3}
	burstyHost         = slowHost{media: smallVideo, nodeCount: 2, cpuShare: 0.3, isBursty: true}
	hostBeforeStorm    = slowHost{media: smallVideo, nodeCount: 2, cpuShare: 0.3, regionLossDelay: 2 * time.Second}
	hostInStorm        = slowHost{media: smallVideo, nodeCount: 2, cpuShare: 0.5, regionLossDelay: time.Millisecond}
	narrowLinkInJitter = slowHost{media: loadmodel.Video, nodeCount: 1, sendShare: 0.3, hasJitter: true}
	narrowInboundLink  = slowHost{media: smallVideo, nodeCount: 1, receiveShare: 0.1}
)
