package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const (
	// laneFaultDuration exceeds the time for which a node is suspect or ejected.
	laneFaultDuration = 12 * time.Second
	// controlRedialTime is how long the transport keeps a control connection that delivers nothing.
	controlRedialTime = 3 * time.Second
)

var laneNames = [env.LaneCount]string{"control", "media", "read", "bulk"}

// laneFault impairs some of the packets between the failed nodes and the healthy ones.
type laneFault struct {
	name string
	// isSelected gets isOutbound if a failed node sends the packet.
	isSelected func(r *laneFaultRun, packet world.Packet, isOutbound bool) bool
	// isSlow delays the packets, which are otherwise lost.
	isSlow bool
}

// listLaneFaults cuts and slows, in each direction, each lane, the data lanes, and the connections that the sender has dialed.
func listLaneFaults() (faults []laneFault) {
	for index, direction := range []string{"outbound", "inbound"} {
		addFaults := func(name string, isSelectedLane func(env.Lane) bool) {
			isSelected := func(_ *laneFaultRun, packet world.Packet, isOutbound bool) bool {
				return isOutbound == (index == 0) && isSelectedLane(packet.Message.Route().Lane)
			}
			faults = append(faults, laneFault{"cut " + direction + " " + name, isSelected, false}, laneFault{"slow " + direction + " " + name, isSelected, true})
		}
		for lane := range env.LaneCount {
			addFaults(laneNames[lane]+" lane", func(other env.Lane) bool { return other == lane })
		}
		addFaults("data lanes", func(lane env.Lane) bool { return lane != env.LaneControl })
		faults = append(faults, laneFault{name: "cut " + direction + " connections", isSelected: func(r *laneFaultRun, packet world.Packet, isOutbound bool) bool {
			if packet.Message.Route().Lane == env.LaneControl {
				return r.Now() < r.startedAt+controlRedialTime && r.isControlCut(packet.From.Node, packet.To)
			}
			return isOutbound == (index == 0)
		}})
	}
	return faults
}

// laneFaultRun adds pinned streams on the failed nodes to a singleFaultRun.
type laneFaultRun struct {
	*singleFaultRun
	fault     laneFault
	startedAt time.Duration
	// slowdown is how many times as long as their sending a slow lane takes to deliver its packets.
	slowdown float64
	// maxControlDelay is that of a bloated queue. The small messages of that lane build none themselves.
	maxControlDelay time.Duration
	cutControls     map[[2]topology.NodeID]bool
}

// newLaneFaultRun fails a node or a site.
func newLaneFaultRun(seed uint64, trace io.Writer) *laneFaultRun {
	r := &laneFaultRun{singleFaultRun: newSingleFaultRun(seed, trace), maxControlDelay: 400 * time.Millisecond, cutControls: map[[2]topology.NodeID]bool{}}
	r.failed = slices.DeleteFunc(r.failed, func(node *world.Node) bool { return node.Site != r.Nodes[0].Site })
	return r
}

func (r *laneFaultRun) injectLaneFault(fault laneFault) {
	r.fault, r.slowdown = fault, drawElement(r.Random, 1.25, 2, 4)
	for index, node := range r.failed {
		r.startPinnedStream(fmt.Sprintf("early%d", index), node)
	}
	r.RunFor(time.Second + r.DrawDuration(time.Second))
	r.Tracef("fault: %s of %d nodes, slowdown=%v", fault.name, len(r.failed), r.slowdown)
	r.startedAt, r.Network.Filter = r.Now(), r.filterPacket
	for index, maxDelay := range []time.Duration{time.Second, laneFaultDuration - maxReadLag} {
		r.AfterFunc(r.DrawDuration(maxDelay), func() { r.startPinnedStream(fmt.Sprintf("late%d", index), drawElement(r.Random, r.failed...)) })
	}
	r.RunFor(laneFaultDuration)
}

// isControlCut draws which side has dialed the control connection of two nodes.
func (r *laneFaultRun) isControlCut(a, b topology.NodeID) bool {
	pair := [2]topology.NodeID{min(a, b), max(a, b)}
	if _, found := r.cutControls[pair]; !found {
		r.cutControls[pair] = r.DrawBool(0.5)
	}
	return r.cutControls[pair]
}

func (r *laneFaultRun) filterPacket(packet world.Packet) world.Action {
	isOutbound, isInbound := slices.Contains(r.failed, r.GetNode(packet.From.Node)), slices.Contains(r.failed, r.GetNode(packet.To))
	switch {
	case isOutbound == isInbound || !r.fault.isSelected(r, packet, isOutbound):
		return world.Deliver
	case !r.fault.isSlow:
		return world.Drop
	}
	delay := time.Duration((r.slowdown - 1) * float64(r.Now()-r.startedAt))
	if packet.Message.Route().Lane == env.LaneControl {
		delay = min(delay, r.maxControlDelay)
	}
	r.AfterFunc(delay, r.releaseOldestPacket)
	return world.Hold
}

func (r *laneFaultRun) releaseOldestPacket() {
	count := 0
	r.Network.Release(func(world.Packet) bool {
		count++
		return count == 1
	})
}
