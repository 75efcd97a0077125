package sim

import (
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// megabit is 1 Mbit/s in bytes per second.
const megabit = 125_000

// capacity holds the lowest bandwidths of a scenario, in bytes per second. 0 is no limit.
type capacity struct{ node, link, disk int }

// drawBandwidths gives a node, its disk and its links one to four times the scenario's capacity.
func (s *simulation) drawBandwidths(node *world.Node) {
	draw := func(lowest int) int { return lowest * drawElement(s.Random, 1, 1, 2, 4) }
	lowest := s.scenario.capacity
	node.SendBandwidth.BytesPerSecond, node.ReceiveBandwidth.BytesPerSecond = draw(lowest.node), draw(lowest.node)
	node.Disk.WriteBandwidth.BytesPerSecond, node.Disk.ReadBandwidth.BytesPerSecond = draw(lowest.disk), draw(lowest.disk)
	for _, peer := range s.Nodes {
		s.Network.SetBandwidth(node.ID, peer.ID, draw(lowest.link))
	}
}

// computeCopyTime returns the time in which the scenario's slowest link carries tailBytes once per
// replica: to the new owner, and from there to the others. It is 0 if no link is limited.
func (s *simulation) computeCopyTime(tailBytes protocol.Offset) (copyTime time.Duration) {
	for _, bytesPerSecond := range []int{s.scenario.capacity.node, s.scenario.capacity.link} {
		if bytesPerSecond > 0 {
			copyTime = max(copyTime, record.ReplicaCount*time.Duration(tailBytes)*time.Second/time.Duration(bytesPerSecond))
		}
	}
	return copyTime
}

// throttleNode leaves one direction of a node about the bandwidth that its streams need, or less.
func (f *injector) throttleNode(node *world.Node) {
	bandwidth := drawElement(f.Random, &node.SendBandwidth, &node.ReceiveBandwidth)
	if normal := bandwidth.BytesPerSecond; normal == 0 || normal > 10*megabit { // It is not throttled yet.
		bandwidth.BytesPerSecond = drawElement(f.Random, megabit/4, megabit, 10*megabit)
		f.scheduleReversal(func() { bandwidth.BytesPerSecond = normal })
	}
}
