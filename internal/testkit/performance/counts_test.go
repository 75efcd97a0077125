package performance

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/loadmodel"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// workCounts are totals over all nodes.
type workCounts struct {
	messagesByType map[string]int
	// registerWriteCount excludes barriers, which have no entries.
	registerWriteCount, appendCount int
	loadmodel.Measurement
}

func measureWork(c *loadmodel.Cluster, duration time.Duration) workCounts {
	counts := workCounts{messagesByType: map[string]int{}}
	c.Network.OnSend = func(packet world.Packet) { counts.messagesByType[fmt.Sprintf("%T", packet.Message)]++ }
	for _, node := range c.Nodes {
		node.Disk.AppendCount = 0
		node.Disk.OnRegistersSynced = func(entries []env.KeyValue) { counts.registerWriteCount += min(len(entries), 1) }
	}
	counts.Measurement = c.Measure(duration)
	c.Network.OnSend = nil
	for _, node := range c.Nodes {
		node.Disk.OnRegistersSynced = nil
		counts.appendCount += node.Disk.AppendCount
	}
	return counts
}

// steadyMessageTypes follow time or chunks, not starts or takeovers. A new type counts toward every budget until it is listed.
var steadyMessageTypes = []string{
	"*peers.ping", "*peers.pong", "*standby.heartbeat", "*segment.Append", "*segment.AppendAck",
}

func (w workCounts) countMessages(excludedTypes ...string) (total int) {
	for name, count := range w.messagesByType {
		if !slices.Contains(excludedTypes, name) {
			total += count
		}
	}
	return total
}

// countWorkPerOperation covers 30 nodes without limits or faults. They are idle, then start 600 streams, carry them,
// and take each over in the next region.
func countWorkPerOperation(seed uint64) figures {
	const streamCount, duration = 600, 6 * time.Second
	c := startCluster(seed, []int{3, 2, 1}, machine{})
	c.RunFor(30 * time.Second) // The audit after a boot ends.
	idle := measureWork(c, duration)
	c.StartPublishers(loadmodel.Offer{Count: streamCount, Media: loadmodel.Video, Nodes: c.Nodes, Spread: time.Second})
	start := measureWork(c, duration)
	steady := measureWork(c, duration)
	for _, p := range c.Publishers {
		nodes := c.ListNodes(loadmodel.Regions[(slices.Index(loadmodel.Regions, p.Home.Region)+1)%len(loadmodel.Regions)])
		c.AfterFunc(c.DrawDuration(time.Second), func() { p.Reconnect(nodes[c.Random.IntN(len(nodes))]) })
	}
	takeover := measureWork(c, duration)
	return figures{
		"messages_per_idle_node_second": divideCounts(idle.countMessages(), len(c.Nodes)) / duration.Seconds(),
		"messages_per_chunk":            divideCounts(steady.countMessages()-idle.countMessages(), steady.AckedChunks),
		"synced_writes_per_chunk":       divideCounts(steady.appendCount+steady.registerWriteCount, steady.AckedChunks),
		"messages_per_start":            divideCounts(start.countMessages(steadyMessageTypes...), streamCount),
		"synced_writes_per_start":       divideCounts(start.registerWriteCount, streamCount),
		"messages_per_takeover":         divideCounts(takeover.countMessages(steadyMessageTypes...), takeover.Handoffs),
		"synced_writes_per_takeover":    divideCounts(takeover.registerWriteCount, takeover.Handoffs),
	}
}
