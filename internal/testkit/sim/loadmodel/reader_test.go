package loadmodel

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// maxAddedReadDelay is what a reader may add to the worst ack delay of a handoff.
const maxAddedReadDelay = 200 * time.Millisecond

func TestReadersFollowALostRegion(t *testing.T) {
	const maxReadDelay = 1200 * time.Millisecond
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := StartCluster(Config{Seed: seed, RegionCount: 5, SiteSizes: []int{3, 2, 1}, AccessRoundTrip: 40 * time.Millisecond, Machine: Machine{Cores: 2, Send: 185, Receive: 300}})
			all := c.StartPublishers(Offer{Count: 10 * len(c.Nodes), Media: Video, Nodes: c.Nodes, Spread: 4 * time.Second})
			c.RunFor(6 * time.Second)
			var followed, cutOff Group
			for _, p := range all {
				node := c.Nodes[c.Random.IntN(len(c.Nodes))]
				if c.AfterFunc(c.DrawDuration(2*time.Second), func() { p.StartReader(node) }); node.Region == "west" {
					cutOff = append(cutOff, p)
				} else if p.GetNode().Region == "west" {
					followed = append(followed, p)
				}
			}
			c.RunFor(5 * time.Second)
			require.LessOrEqual(t, all.GetReadDelay(100), maxReadDelay, "start")

			all.ResetDelays()
			for _, node := range c.ListNodes("west") {
				c.KillNode(node, true)
			}
			c.RunFor(4 * time.Second)
			t.Logf("ack_delay=%v, read_delay=%v, cut_off_read_delay=%v", followed.GetAckDelay(100), followed.GetReadDelay(100), cutOff.GetReadDelay(100))
			require.LessOrEqual(t, followed.GetReadDelay(100), followed.GetAckDelay(100)+maxAddedReadDelay)
			require.LessOrEqual(t, all.GetReadDelay(100), maxReadDelay)
		})
	}
}

func TestReadersLeaveASlowOrLostServer(t *testing.T) {
	const maxReadDelay = 1500 * time.Millisecond
	// The machines have half the size of those of the reference storm, and so has the link of 200 Mbit/s.
	const slowBytesPerSecond = 12_500_000
	for name, inject := range map[string]func(*Cluster, *world.Node){
		"inbound link":  func(_ *Cluster, node *world.Node) { node.ReceiveBandwidth.BytesPerSecond = slowBytesPerSecond },
		"outbound link": func(_ *Cluster, node *world.Node) { node.SendBandwidth.BytesPerSecond = slowBytesPerSecond },
		"CPU":           func(_ *Cluster, node *world.Node) { node.CPU.Cores /= 6 },
		"disk":          func(c *Cluster, node *world.Node) { c.SetSyncLatency(800*time.Millisecond, node) },
		"power loss":    func(c *Cluster, node *world.Node) { c.KillNode(node, true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := StartCluster(Config{Seed: 1, RegionCount: 5, SiteSizes: []int{3}, AccessRoundTrip: 40 * time.Millisecond, Machine: Machine{Cores: 0.45, Send: 92, Receive: 150}})
			all := c.StartPublishers(Offer{Count: 20 * len(c.Nodes), Media: Video, Nodes: c.Nodes, Spread: 3 * time.Second})
			c.RunFor(5 * time.Second)
			slow := c.GetNode("central1/2")
			owned, others := all.Select(func(p *Publisher) bool { return p.GetNode() == slow })[:8], all.Select(func(p *Publisher) bool { return p.GetNode() != slow })
			local, sameSite := others[:6], others[6:30]
			owned.startReaders(c.ListNodes("west", "south", "north", "east")...)
			local.startReaders(slow)
			sameSite.startReaders(c.GetNode("central1/1"), c.GetNode("central1/3")) // Their source or relay is often the slow node.
			c.RunFor(3 * time.Second)

			all.ResetDelays()
			inject(c, slow)
			c.RunFor(6 * time.Second)
			t.Logf("ack_delay=%v, read_delays: owned=%v, local=%v, same_site=%v", owned.GetAckDelay(100), owned.GetReadDelay(100), local.GetReadDelay(100), sameSite.GetReadDelay(100))
			require.LessOrEqual(t, sameSite.GetReadDelay(100), maxReadDelay)
			// Its own readers, like its publishers, leave only once it is found to be an outlier.
			require.LessOrEqual(t, all.GetReadDelay(100), max(maxReadDelay, owned.GetAckDelay(100)+maxAddedReadDelay))
		})
	}
}

func (g Group) startReaders(nodes ...*world.Node) {
	for index, p := range g {
		p.StartReader(nodes[index%len(nodes)])
	}
}
