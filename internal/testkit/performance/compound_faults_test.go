package performance

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/testkit/sim/loadmodel"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// burstyFleet describes 60 nodes like those of the runs on 600 nodes. The seed selects the starved hosts.
type burstyFleet struct {
	// headroom is the CPU capacity of a host, over what a node uses before the first fault.
	headroom       float64
	bytesPerSecond int
}

const (
	burstyFleetStreamsPerNode = 24
	// linkDropInterval is the mean time between two losses of one client's link.
	linkDropInterval = 3 * time.Minute
)

// withholdCPU stops node for a share of each period of up to 200 ms.
func withholdCPU(c *loadmodel.Cluster, random *rand.Rand, node *world.Node, getShare func() float64) {
	period := time.Millisecond + time.Duration(random.Int64N(int64(200*time.Millisecond)))
	node.CPU.Stall(time.Duration(getShare() * float64(period)))
	c.AfterFunc(period, func() { withholdCPU(c, random, node, getShare) })
}

// addBursts withholds 25% of the CPU time from a tenth of the hosts, and 55% in 60% of the periods, which last 0.5 to 4 s.
// The others lose 5%, and 30% in a tenth of the periods. Its own random source gives each engine the same bursts.
func addBursts(c *loadmodel.Cluster, seed uint64) {
	for rank, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(c.Nodes)) {
		node, random, share := c.Nodes[index], rand.New(rand.NewPCG(seed, uint64(1+index))), 0.0
		usualShare, burstShare, burstProbability := 0.05, 0.3, 0.1
		if rank < len(c.Nodes)/10 {
			usualShare, burstShare, burstProbability = 0.25, 0.55, 0.6
		}
		var drawShare func()
		drawShare = func() {
			share = usualShare
			if random.Float64() < burstProbability {
				share = burstShare
			}
			c.AfterFunc(time.Second/2+time.Duration(random.Int64N(int64(3500*time.Millisecond))), drawShare)
		}
		drawShare()
		withholdCPU(c, random, node, func() float64 { return share })
	}
}

func (f burstyFleet) start(seed uint64) *loadmodel.Cluster {
	c := startCluster(seed, []int{2, 2, 2, 2, 2, 2}, machine{Cores: 2})
	media := loadmodel.Media{BytesPerSecond: f.bytesPerSecond, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 5}
	for _, node := range c.Nodes {
		c.StartPublishers(loadmodel.Offer{Count: burstyFleetStreamsPerNode, Media: media, Nodes: []*world.Node{node}, Spread: 2 * time.Second})
	}
	c.RunFor(3 * time.Second)
	for range len(c.Publishers) / 10 {
		node := c.Nodes[c.Random.IntN(len(c.Nodes))]
		c.Publishers[c.Random.IntN(len(c.Publishers))].StartReader(node, node)
	}
	c.RunFor(2 * time.Second)
	c.SetMachine(machine{Cores: f.headroom * c.Measure(time.Second).Cores}, c.Nodes...)
	addBursts(c, seed)
	return c
}

// runStorm cuts a region off after 7 s of bursts.
func (f burstyFleet) runStorm(seed uint64) figures {
	c := f.start(seed)
	c.RunFor(7 * time.Second)
	earlierMoveCount := c.GetCounter("baton_advised_moves_total")
	result := measureStorm(c)
	result["moves"] = float64(c.GetCounter("baton_advised_moves_total") - earlierMoveCount)
	return result
}

// dropLinks makes random publishers resume in another site of their home region.
func dropLinks(c *loadmodel.Cluster) {
	p := c.Publishers[c.Random.IntN(len(c.Publishers))]
	nodes := c.ListNodes(p.Home.Region)
	if target := nodes[c.Random.IntN(len(nodes))]; p.GetNode() != nil && target.Site != p.GetNode().Site && target.IsRunning() && !target.IsPaused() {
		p.Reconnect(target)
	}
	c.AfterFunc(linkDropInterval/time.Duration(len(c.Publishers)), func() { dropLinks(c) })
}

// runCompoundFaults pauses a node for 10 s, then stops a region for 12 s, and kills a site 8 s after the region's return.
// Most moves of the final phase are returns home.
func (f burstyFleet) runCompoundFaults(seed uint64) figures {
	c := f.start(seed)
	dropLinks(c)
	paused, region := c.GetNode("central2/1"), c.ListNodes(loadmodel.Regions[0])
	site := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *world.Node) bool { return node.Site != "east2" })
	c.Publishers.ResetDelays()
	result := figures{}
	runPhase := func(name string, duration time.Duration, fault func(*world.Node), nodes ...*world.Node) {
		moveCount := c.GetCounter("baton_advised_moves_total")
		for _, node := range nodes {
			fault(node)
		}
		c.RunFor(duration)
		result[name+"_moves"] = float64(c.GetCounter("baton_advised_moves_total") - moveCount)
	}
	runPhase("pause", 10*time.Second, (*world.Node).Pause, paused)
	paused.Resume()
	runPhase("storm", 12*time.Second, (*world.Node).KillProcess, region...)
	runPhase("return", 8*time.Second, (*world.Node).Start, region...)
	runPhase("site", 4*time.Second, (*world.Node).KillProcess, site...)
	runPhase("final", 9*time.Second, (*world.Node).Start, site...)
	result["moves"] = float64(c.GetCounter("baton_advised_moves_total"))
	result["ejections"] = float64(c.GetCounter("baton_ejections_total"))
	result["rolls"] = float64(c.GetCounter("baton_segment_rolls_total"))
	result["ack_p90_ms"], result["ack_p99_ms"] = getMilliseconds(c.Publishers.GetAckDelay(90)), getMilliseconds(c.Publishers.GetAckDelay(99))
	result["ack_max_ms"] = getMilliseconds(c.Publishers.GetAckDelay(100))
	return result
}
