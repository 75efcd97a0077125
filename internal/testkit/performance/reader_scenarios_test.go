package performance

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/testkit/sim/loadmodel"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// readerStartSpread is the time over which a group of readers starts.
const readerStartSpread = 2 * time.Second

// startPopularReaders gives stream k the weight 1/k, as `baton bench` does, and so most readers to the first region.
// With isRemote a reader is in the site of its publisher, as on separate machines, and otherwise in that of its node.
func startPopularReaders(c *loadmodel.Cluster, count int, nodes []*world.Node, isRemote bool) (readers loadmodel.Readers) {
	publishers := slices.SortedStableFunc(slices.Values(c.Publishers), func(a, b *loadmodel.Publisher) int {
		return slices.Index(loadmodel.Regions, a.Home.Region) - slices.Index(loadmodel.Regions, b.Home.Region)
	})
	weightSums, total := make([]float64, len(publishers)), 0.0
	for index := range publishers {
		total += 1 / float64(index+1)
		weightSums[index] = total
	}
	for range count {
		index, _ := slices.BinarySearch(weightSums, total*c.Random.Float64())
		p, node := publishers[index], nodes[c.Random.IntN(len(nodes))]
		home := node
		if isRemote {
			home = p.Home
		}
		readers = append(readers, p.StartReader(home, node))
		c.RunFor(readerStartSpread / time.Duration(count))
	}
	return readers
}

// listReaderNodes returns those of the three sites that have readers in the reference storm.
func listReaderNodes(c *loadmodel.Cluster) []*world.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *world.Node) bool {
		return !slices.Contains([]string{"central1", "north1", "east1"}, node.Site)
	})
}

func crashFirstRegion(c *loadmodel.Cluster) {
	for _, node := range c.ListNodes(loadmodel.Regions[0]) {
		node.Crash()
	}
}

// runReaderStorm gives each stream one reader on a random node, so every start is that of a subscription.
func runReaderStorm(seed uint64) figures {
	c, _ := startReferenceCluster(seed, 30, 5, referenceMachine)
	var readers loadmodel.Readers
	for _, p := range c.Publishers {
		node := c.Nodes[c.Random.IntN(len(c.Nodes))]
		readers = append(readers, p.StartReader(node, node))
		c.RunFor(readerStartSpread / time.Duration(len(c.Publishers)))
	}
	c.RunFor(3 * time.Second)
	result := figures{
		"start_p50_ms":       getMilliseconds(readers.GetStartDelay(50)),
		"start_delay_p50_ms": getMilliseconds(readers.GetReadDelay(50)),
		"start_delay_max_ms": getMilliseconds(readers.GetReadDelay(100)),
		"start_moves":        float64(readers.CountMoves()),
	}
	isCutOff := func(r *loadmodel.Reader) bool { return r.FirstNode.Region == loadmodel.Regions[0] }
	followed := readers.Select(func(r *loadmodel.Reader) bool { return !isCutOff(r) && r.Publisher.Home.Region == loadmodel.Regions[0] })
	readers.ResetDelays()
	crashFirstRegion(c)
	c.RunFor(4 * time.Second)
	result["followed_p50_ms"] = getMilliseconds(followed.GetReadDelay(50))
	result["followed_max_ms"] = getMilliseconds(followed.GetReadDelay(100))
	result["cut_off_max_ms"] = getMilliseconds(readers.Select(isCutOff).GetReadDelay(100))
	return result
}

// runReaderStormOnFullLinks is the reference storm at half its size, with links of 500 to 650 Mbit/s.
// Three nodes keep only a varying part of their CPU time.
func runReaderStormOnFullLinks(seed uint64) figures {
	capacity := referenceMachine.Scale(0.5)
	c, _ := startReferenceCluster(seed, 30, 33, capacity)
	for _, node := range c.Nodes {
		node.SendBandwidth.BytesPerSecond = (500 + c.Random.IntN(150)) * 1_000_000 / 8
	}
	readers := startPopularReaders(c, 150, listReaderNodes(c), true)
	c.RunFor(3 * time.Second)
	result := figures{"start_p50_ms": getMilliseconds(readers.GetStartDelay(50))}
	readers.ResetDelays()
	for _, index := range c.Random.Perm(len(c.Nodes))[:3] {
		for second := range time.Duration(10) {
			c.AfterFunc(second*time.Second, func() { c.Nodes[index].CPU.Cores = capacity.Cores * (0.15 + 0.6*c.Random.Float64()) })
		}
	}
	c.RunFor(3 * time.Second)
	crashFirstRegion(c)
	c.RunFor(7 * time.Second)
	result["lag_p99_ms"], result["lag_max_ms"] = getMilliseconds(readers.GetLag(99)), getMilliseconds(readers.GetLag(100))
	return result
}

// slowReaderLinkBytesPerSecond, 50 Mbit/s, is under half of what the readers of one node take.
const slowReaderLinkBytesPerSecond = 6_250_000

// newSlowReaderNodeScenario slows two of 20 nodes: one with readers, and one that owns popular streams. Further
// readers arrive at the first during its ejection, and after it.
func newSlowReaderNodeScenario(injectFault func(*loadmodel.Cluster, *world.Node)) func(uint64) figures {
	return func(seed uint64) figures {
		c := startCluster(seed, []int{3, 1}, machine{Cores: 0.45, Send: 92, Receive: 150})
		startVideoStreams(c, 12)
		c.RunFor(8 * time.Second)
		readers, slow := startPopularReaders(c, 150, listReaderNodes(c), false), c.GetNode("central1/2")
		c.RunFor(3 * time.Second)
		readers.ResetDelays()
		injectFault(c, slow)
		injectFault(c, c.GetNode("west1/1"))
		c.RunFor(4 * time.Second)
		arriving := startPopularReaders(c, 10, []*world.Node{slow}, false)
		c.RunFor(8 * time.Second)
		arriving = append(arriving, startPopularReaders(c, 10, []*world.Node{slow}, false)...)
		c.RunFor(6 * time.Second)
		return figures{
			"local_lag_max_ms":    getMilliseconds(readers.Select(func(r *loadmodel.Reader) bool { return r.FirstNode == slow }).GetLag(100)),
			"others_lag_max_ms":   getMilliseconds(readers.Select(func(r *loadmodel.Reader) bool { return r.FirstNode != slow }).GetLag(100)),
			"arriving_lag_max_ms": getMilliseconds(arriving.GetLag(100)),
		}
	}
}

func slowReaderInboundLink(_ *loadmodel.Cluster, node *world.Node) {
	node.ReceiveBandwidth.BytesPerSecond = slowReaderLinkBytesPerSecond
}

func slowReaderOutboundLink(_ *loadmodel.Cluster, node *world.Node) {
	node.SendBandwidth.BytesPerSecond = slowReaderLinkBytesPerSecond
}
