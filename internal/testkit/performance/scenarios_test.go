package performance

import (
	"time"

	"github.com/covey-live/baton/internal/testkit/sim/loadmodel"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// figures holds the results of one run by name. A lower value is better. A delay is a percentile, over a group of
// streams, of each one's worst ack delay.
type figures map[string]float64

type machine = loadmodel.Machine

// referenceMachine is a server of the reference storm. With 67 streams it sends 134 and receives 201.
var referenceMachine = machine{Cores: 2, Send: 185, Receive: 300}

func getMilliseconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) }

func divideCounts(numerator, denominator int) float64 {
	return float64(numerator) / float64(denominator)
}

func startCluster(seed uint64, siteSizes []int, capacity machine) *loadmodel.Cluster {
	return loadmodel.StartCluster(loadmodel.Config{Seed: seed, RegionCount: 5, SiteSizes: siteSizes, AccessRoundTrip: 40 * time.Millisecond, Machine: capacity})
}

func startVideoStreams(c *loadmodel.Cluster, streamsPerNode int) {
	c.StartPublishers(loadmodel.Offer{Count: streamsPerNode * len(c.Nodes), Media: loadmodel.Video, Nodes: c.Nodes, Spread: 6 * time.Second})
}

// startReferenceCluster has a multiple of 30 nodes in 15 sites, with established streams.
func startReferenceCluster(seed uint64, nodeCount, streamsPerNode int, capacity machine) (c *loadmodel.Cluster, start loadmodel.Measurement) {
	scale := nodeCount / 30
	c = startCluster(seed, []int{3 * scale, 2 * scale, scale}, capacity)
	startVideoStreams(c, streamsPerNode)
	start = c.Measure(11 * time.Second)
	c.Publishers.ResetDelays()
	return c, start
}

// startSmallCluster has 15 nodes in 10 sites, with established streams.
func startSmallCluster(seed uint64, streamsPerNode int, capacity machine) *loadmodel.Cluster {
	c := startCluster(seed, []int{2, 1}, capacity)
	startVideoStreams(c, streamsPerNode)
	c.RunFor(12 * time.Second)
	c.Publishers.ResetDelays()
	return c
}

// measureStorm covers the 6 s after the first region has failed silently.
func measureStorm(c *loadmodel.Cluster) figures {
	lostRegion := loadmodel.Regions[0]
	moved := c.Publishers.Select(func(p *loadmodel.Publisher) bool { return p.Home.Region == lostRegion })
	others := c.Publishers.Select(func(p *loadmodel.Publisher) bool { return p.Home.Region != lostRegion })
	c.Publishers.ResetDelays()
	for _, node := range c.ListNodes(lostRegion) {
		node.Crash()
	}
	storm := c.Measure(6 * time.Second)
	return figures{
		"moved_p50_ms":        getMilliseconds(moved.GetAckDelay(50)),
		"moved_p99_ms":        getMilliseconds(moved.GetAckDelay(99)),
		"moved_max_ms":        getMilliseconds(moved.GetAckDelay(100)),
		"others_p99_ms":       getMilliseconds(others.GetAckDelay(99)),
		"copy_lag_ms":         getMilliseconds(c.GetMeanCopyLag()),
		"handoffs_per_moved":  divideCounts(storm.Handoffs, len(moved)),
		"closes_and_refusals": float64(storm.Closes + storm.Refusals),
		"rolls_per_node":      divideCounts(storm.Rolls, len(c.Nodes)),
		"dials_per_node":      divideCounts(storm.Dials, len(c.Nodes)),
		"sent_ratio":          storm.SentRatio,
		"cpu_percent":         100 * storm.Cores,
	}
}

func runReferenceStorm(seed uint64) figures {
	c, start := startReferenceCluster(seed, 30, 67, referenceMachine)
	result := measureStorm(c)
	result["start_ack_p99_ms"] = getMilliseconds(start.AckP99)
	result["start_disruptions"] = float64(start.Refusals + start.Closes + start.Handoffs)
	return result
}

func runStormWithSlowNodes(seed uint64) figures {
	c, _ := startReferenceCluster(seed, 30, 40, referenceMachine)
	c.SlowRandomNodes(3)
	c.RunFor(6 * time.Second)
	return measureStorm(c)
}

func runStormOfSmallStreams(seed uint64) figures {
	c := loadmodel.StartCluster(loadmodel.Config{Seed: seed, RegionCount: 5, SiteSizes: []int{1, 1, 1}, Machine: machine{Cores: 0.6}})
	c.StartPublishers(loadmodel.Offer{Count: 2000, Media: loadmodel.Audio, Nodes: c.ListNodes(loadmodel.Regions[0]), Spread: 10 * time.Second})
	c.StartPublishers(loadmodel.Offer{Count: 500, Media: loadmodel.Audio, Nodes: c.ListNodes(loadmodel.Regions[1:]...), Spread: 10 * time.Second})
	c.RunFor(14 * time.Second)
	c.SetMachine(machine{Cores: 0.3}, c.Nodes...)
	result := measureStorm(c)
	c.RunFor(2 * time.Second)
	result["final_backlog_ms"] = getMilliseconds(c.Publishers.GetBacklog(100))
	return result
}

// newScaleScenario returns a storm of 10 streams per node, with ample capacity.
func newScaleScenario(nodeCount int) func(uint64) figures {
	return func(seed uint64) figures {
		c, _ := startReferenceCluster(seed, nodeCount, 10, referenceMachine.Scale(0.5))
		steadyConnections := getMeanConnectionCount(c.Nodes)
		result := measureStorm(c)
		result["steady_connections_per_node"] = steadyConnections
		result["storm_connections_per_node"] = getMeanConnectionCount(c.ListNodes(loadmodel.Regions[1:]...))
		return result
	}
}

func getMeanConnectionCount(nodes []*world.Node) float64 {
	count := 0
	for _, node := range nodes {
		count += node.CountPeerSockets()
	}
	return divideCounts(count, len(nodes))
}

// slowLinkBytesPerSecond is 200 Mbit/s.
const slowLinkBytesPerSecond = 25_000_000

func slowInboundLink(_ *loadmodel.Cluster, node *world.Node) {
	node.ReceiveBandwidth.BytesPerSecond = slowLinkBytesPerSecond
}

func slowOutboundLink(_ *loadmodel.Cluster, node *world.Node) {
	node.SendBandwidth.BytesPerSecond = slowLinkBytesPerSecond
}

func slowBothLinks(c *loadmodel.Cluster, node *world.Node) {
	slowInboundLink(c, node)
	slowOutboundLink(c, node)
}

// slowCPU leaves a third of the CPU time that the node uses.
func slowCPU(c *loadmodel.Cluster, node *world.Node) {
	node.CPU.Cores = c.Measure(time.Second).Cores / 3
}

func slowDisk(c *loadmodel.Cluster, node *world.Node) { c.SetSyncLatency(800*time.Millisecond, node) }

// newSlowServerScenario covers 5 s in which one of 30 servers with 67 streams each is slow.
func newSlowServerScenario(injectFault func(*loadmodel.Cluster, *world.Node)) func(uint64) figures {
	return func(seed uint64) figures {
		c, _ := startReferenceCluster(seed, 30, 67, referenceMachine)
		slow := c.GetNode("central1/2")
		owned := c.Publishers.Select(func(p *loadmodel.Publisher) bool { return p.GetNode() == slow })
		others := c.Publishers.Select(func(p *loadmodel.Publisher) bool { return p.GetNode() != slow })
		injectFault(c, slow)
		measured := c.Measure(5 * time.Second)
		return figures{
			"owned_p50_ms":       getMilliseconds(owned.GetAckDelay(50)),
			"owned_max_ms":       getMilliseconds(owned.GetAckDelay(100)),
			"others_p99_ms":      getMilliseconds(others.GetAckDelay(99)),
			"handoffs_per_owned": divideCounts(measured.Handoffs, len(owned)),
			"closes":             float64(measured.Closes),
		}
	}
}

const shortageDuration = 5 * time.Second

func throttleAllNodes(c *loadmodel.Cluster, capacity machine) {
	c.SetMachine(capacity.Scale(0.05), c.Nodes...)
	c.AfterFunc(shortageDuration, func() { c.SetMachine(capacity, c.Nodes...) })
}

func pauseAllNodes(c *loadmodel.Cluster, _ machine) {
	for _, node := range c.Nodes {
		node.Pause()
		c.AfterFunc(shortageDuration, node.Resume)
	}
}

// newShortageScenario covers a fault of all nodes, and the 28 s after it.
func newShortageScenario(capacity machine, injectFault func(*loadmodel.Cluster, machine)) func(uint64) figures {
	return func(seed uint64) figures {
		c := startSmallCluster(seed, 20, capacity)
		injectFault(c, capacity)
		shortage, thirdSecond, catchUp := c.Measure(shortageDuration+2*time.Second), c.Measure(time.Second), c.Measure(25*time.Second)
		return figures{
			"worst_stream_ms":      getMilliseconds(c.Publishers.GetAckDelay(100)),
			"live_over_acked_rate": float64(len(c.Publishers)) / thirdSecond.AckedStreams,
			"final_backlog_ms":     getMilliseconds(c.Publishers.GetBacklog(100)),
			"copy_lag_ms":          getMilliseconds(c.GetMeanCopyLag()),
			"handoffs":             float64(shortage.Handoffs + thirdSecond.Handoffs + catchUp.Handoffs),
			"rolls":                float64(shortage.Rolls + thirdSecond.Rolls + catchUp.Rolls),
			"closes":               float64(shortage.Closes + thirdSecond.Closes + catchUp.Closes),
		}
	}
}

// overloadCapacity is the number of streams per node that each machine of the overload scenarios carries.
const overloadCapacity = 25

var (
	cpuLimitedMachine  = machine{Cores: 0.26}
	linkLimitedMachine = machine{Send: 2 * overloadCapacity}
	diskLimitedMachine = machine{Disk: 3 * overloadCapacity}
)

// newOverloadScenario measures the established streams, while new ones raise the load to factor times the capacity.
func newOverloadScenario(capacity machine, factor float64) func(uint64) figures {
	return func(seed uint64) figures {
		c := startSmallCluster(seed, 15, capacity)
		established := c.Publishers
		newCount := int(factor*overloadCapacity)*len(c.Nodes) - len(established)
		c.StartPublishers(loadmodel.Offer{Count: newCount, Media: loadmodel.Video, Nodes: c.Nodes, Spread: 10 * time.Second})
		burst := c.Measure(12 * time.Second)
		burstDelay := established.GetAckDelay(99)
		established.ResetDelays()
		sustained := c.Measure(12 * time.Second)
		return figures{
			"burst_p99_ms":                getMilliseconds(burstDelay),
			"sustained_p99_ms":            getMilliseconds(established.GetAckDelay(99)),
			"established_over_acked_rate": float64(len(established)) / sustained.AckedStreams,
			"sent_ratio":                  (burst.SentRatio + sustained.SentRatio) / 2,
			"closes_and_refusals":         float64(burst.Closes + sustained.Closes + len(established) - len(established.ListAdmitted())),
		}
	}
}

// newFullClusterScenario gives every node too little capacity for 20 s, so that no move helps.
func newFullClusterScenario(capacity machine) func(uint64) figures {
	return func(seed uint64) figures {
		c := startSmallCluster(seed, 20, machine{})
		c.SetMachine(capacity, c.Nodes...)
		measured := c.Measure(20 * time.Second)
		return figures{
			"live_over_acked_rate": float64(len(c.Publishers)) / measured.AckedStreams,
			"handoffs":             float64(measured.Handoffs),
			"closes":               float64(measured.Closes),
		}
	}
}
