package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const (
	maxWallClockJump = 24 * time.Hour
	// maxMonotonicClockJump exceeds the lease duration.
	maxMonotonicClockJump = 8 * time.Second
	// maxResidualDelay limits the packet and disk delays that outlast the fault phase.
	maxResidualDelay = time.Second
)

func (f *injector) crashOneNode(node *world.Node) { f.crashNodes(node) }

func (f *injector) crashSite(node *world.Node) { f.crashNodes(f.listSiteNodes(node.Site)...) }

func (f *injector) crashAllNodes(*world.Node) { f.crashNodes(f.Nodes...) }

// crashNodes restarts each running node after its own random downtime.
func (f *injector) crashNodes(nodes ...*world.Node) {
	for _, node := range nodes {
		if node.IsRunning() {
			f.crashNode(node)
			f.scheduleReversal(func() { f.startNode(node) })
		}
	}
}

// scheduleRestart ends the current boot of node later, unless another fault does so first.
func (f *injector) scheduleRestart(node *world.Node) {
	env := node.Env
	f.scheduleReversal(func() {
		if node.Env == env {
			f.crashNodes(node)
		}
	})
}

func (f *injector) drainAndRestart(node *world.Node) {
	f.runOnEngine(node, func(e *engine.Engine) { e.Peers.StartDraining() })
	f.scheduleRestart(node)
}

// dropFences stands for the other streams that fill a replica's table of fences.
func (f *injector) dropFences(node *world.Node) {
	for range 1 + f.Random.IntN(2) {
		f.runOnEngine(node, func(e *engine.Engine) { e.Replica.StartFenceGeneration() })
	}
}

func (f *injector) pauseNode(node *world.Node) {
	node.Pause()
	f.scheduleReversal(node.Resume)
}

// jumpWallClock affects one node throughout half of the runs, in which retention must tolerate jumps
// of monotonic clocks too. Every promise must hold with any number of wrong wall clocks.
func (f *injector) jumpWallClock(node *world.Node) {
	f.wrongClockNode = cmp.Or(f.wrongClockNode, node)
	if f.config.Seed%4 < 2 {
		node = f.wrongClockNode
	} else if node != f.wrongClockNode {
		f.oracle.ObserveSecondWrongClock()
	}
	delta := f.DrawDuration(2*maxWallClockJump) - maxWallClockJump
	node.JumpWallClock(delta)
	f.scheduleReversal(func() { node.JumpWallClock(-delta) })
}

func (f *injector) jumpMonotonicClock(node *world.Node) {
	delta := f.DrawDuration(maxMonotonicClockJump)
	f.oracle.ObserveMonotonicClockJump(delta)
	node.AdvanceMonotonicClock(delta)
}

func (f *injector) blockLink(node *world.Node) {
	f.blockLinks([]*world.Node{node}, []*world.Node{drawElement(f.Random, f.Nodes...)})
}

func (f *injector) partitionNetwork(node *world.Node) {
	joinProbability := drawElement(f.Random, 0, 0.4)
	inside := f.selectNodes(func(other *world.Node) bool { return other == node || f.DrawBool(joinProbability) })
	f.blockLinks(inside, f.selectNodes(func(other *world.Node) bool { return !slices.Contains(inside, other) }))
}

// blockLinks blocks the traffic between two sets of nodes, in one direction or in both.
func (f *injector) blockLinks(inside, outside []*world.Node) {
	const outbound, inbound = 1, 2
	directions := drawElement(f.Random, outbound, inbound, outbound|inbound)
	changeLinks := func(change func(from, to topology.NodeID)) {
		for _, a := range inside {
			for _, b := range outside {
				if directions&outbound != 0 {
					change(a.ID, b.ID)
				}
				if directions&inbound != 0 {
					change(b.ID, a.ID)
				}
			}
		}
	}
	changeLinks(f.Network.Block)
	f.scheduleReversal(func() { changeLinks(f.Network.Unblock) })
}

// stall delays the packets between one node and some of its peers, as a TCP connection does that
// retransmits through an outage. Since a stall may spare lanes, an owner can miss a takeover while
// its appends still arrive.
type stall struct {
	node                  topology.NodeID
	peers                 []topology.NodeID
	isOutbound, isInbound [env.LaneCount]bool
}

func (s *stall) matchPacket(packet world.Packet) bool {
	lane := packet.Message.Route().Lane
	return s.isOutbound[lane] && packet.From.Node == s.node && slices.Contains(s.peers, packet.To) ||
		s.isInbound[lane] && packet.To == s.node && slices.Contains(s.peers, packet.From.Node)
}

func (f *injector) stallLane(node *world.Node) {
	started := &stall{node: node.ID}
	for _, peer := range f.Nodes {
		if f.DrawBool(0.6) {
			started.peers = append(started.peers, peer.ID)
		}
	}
	for lane := range env.LaneCount {
		started.isOutbound[lane], started.isInbound[lane] = f.DrawBool(0.5), f.DrawBool(0.5)
	}
	f.stalls = append(f.stalls, started)
	f.scheduleReversal(func() {
		f.stalls = slices.DeleteFunc(f.stalls, func(active *stall) bool { return active == started })
		f.Network.Release(started.matchPacket)
	})
}

func (f *injector) disturbPackets(*world.Node) {
	f.Network.Faults = world.NetworkFaults{
		LossProbability:        drawElement(f.Random, 0, 0.02, 0.2),
		DuplicationProbability: drawElement(f.Random, 0, 0.05, 0.5),
		DelayProbability:       drawElement(f.Random, 0, 0.05, 0.5),
		MaxDelay:               f.DrawDuration(maxResidualDelay / 2),
		MaxJitter:              f.DrawDuration(drawElement(f.Random, 0, maxResidualDelay/2)),
	}
	f.scheduleReversal(func() { f.Network.Faults = world.NetworkFaults{} })
}
