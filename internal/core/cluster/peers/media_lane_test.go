package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func startLaneMonitors(siteCount int) (*world.World, map[topology.NodeID]*Monitor) {
	monitors := map[topology.NodeID]*Monitor{}
	w := world.New(world.Config{Map: world.NewMap(siteCount, 1, 1), OnStart: func(node *world.Node) {
		monitors[node.ID] = NewMonitor(node.Env, node.Chunks, flow.NewController(node.Env, node.Registers, flow.Options{}), func() int { return 0 })
	}})
	w.RunFor(3 * time.Second)
	return w, monitors
}

func TestNodeThatReceivesNoMediaGetsNoCopyAndCostsNoQuorum(t *testing.T) {
	w, monitors := startLaneMonitors(3)
	sender, receiver := monitors[w.Nodes[0].ID], w.Nodes[1]
	w.Network.Filter = func(packet world.Packet) world.Action {
		if packet.To == receiver.ID && packet.Message.Route().Lane == env.LaneMedia {
			return world.Drop
		}
		return world.Deliver
	}
	require.False(t, w.RunUntil(10*time.Second, func() bool { return !sender.CanReachWriteQuorum() }))
	require.Len(t, sender.ChooseReplicas(Placement{HasTail: true}), 2)

	w.Network.Filter = nil
	require.True(t, w.RunUntil(2*time.Second, func() bool { return len(sender.ChooseReplicas(Placement{})) == 3 }))
}

func TestPausesStallNoLane(t *testing.T) {
	w, monitors := startLaneMonitors(5)
	hasStalledLane := func() bool {
		for _, monitor := range monitors {
			if len(monitor.stalledPeers) > 0 {
				return true
			}
		}
		return false
	}
	for range 300 {
		for _, node := range w.Nodes {
			if w.DrawBool(0.5) {
				node.Pause()
				w.AfterFunc(w.DrawDuration(2*time.Second), node.Resume)
			}
		}
		require.False(t, w.RunUntil(2*time.Second+w.DrawDuration(3*time.Second), hasStalledLane))
	}
}

// A replica takes media input for a sign that the renewals of its owner are only queued.
func TestLaneProbeIsNoMediaInput(t *testing.T) {
	w, monitors := startLaneMonitors(3)
	sender, receiver := w.Nodes[0], w.Nodes[1]
	require.Equal(t, laneVerified, monitors[sender.ID].byID[receiver.ID].mediaLane.state)
	require.Greater(t, receiver.Env.Router.GetMediaSilence(sender.ID), w.Now())
}
