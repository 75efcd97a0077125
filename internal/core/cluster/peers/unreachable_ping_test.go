package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestLargeClusterRarelyPingsUnreachableNodeUntilThatPings(t *testing.T) {
	monitors := map[topology.NodeID]*Monitor{}
	w := world.NewStopped(world.Config{Map: world.NewMap(20, 30, 1), OnStart: func(node *world.Node) {
		monitors[node.ID] = NewMonitor(node.Env, node.Chunks, flow.NewController(node.Env, node.Registers, flow.Options{}), func() int { return 0 })
	}})
	sender, absent, pingCount := w.Nodes[0], w.Nodes[1], 0
	w.Network.OnSend = func(packet world.Packet) { pingCount += countIf(packet.To == absent.ID) }
	sender.Start()
	w.RunFor(10 * time.Second)
	require.InDelta(t, 5, pingCount, 1)

	pingCount = 0
	require.True(t, w.RunUntil(3*time.Second, func() bool { return pingCount > 0 }))
	w.RunFor(100 * time.Millisecond)
	absent.Start()
	require.True(t, w.RunUntil(700*time.Millisecond, func() bool { return monitors[sender.ID].GetStatus(absent.ID).IsReachable }))
}
