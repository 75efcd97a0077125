package peers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestMessagesOfABootCountOnlyAfterItsHeartbeatShowsItsRelease(t *testing.T) {
	node := world.New(world.Config{Map: world.NewMap(3, 1, 1).WithMinRelease(topology.Release3)}).Nodes[0]
	node.Run(func() {
		monitor := NewMonitor(node.Env, node.Chunks, flow.NewController(node.Env, node.Registers, flow.Options{}), func() int { return 0 })
		first, second := env.Sender{Node: "b/1", Boot: 1}, env.Sender{Node: "b/1", Boot: 2}
		message := env.Envelope{Message: &openMediaLane{}}
		require.False(t, monitor.AdmitMessage(first, message))
		require.False(t, monitor.IsRefused("b/1"))
		require.True(t, monitor.AdmitMessage(first, env.Envelope{Message: &ping{Advertisement: advertisement{Release: topology.Release3}}}))
		require.True(t, monitor.AdmitMessage(first, message))
		require.False(t, monitor.AdmitMessage(second, message))

		node.Env.Topology.SetMap(node.Env.Topology.Map().WithMinRelease(topology.Release4))
		require.False(t, monitor.AdmitMessage(first, message))
		require.True(t, monitor.IsRefused("b/1"))
		require.True(t, monitor.AdmitMessage(second, env.Envelope{Message: &openMediaLane{}, SenderRelease: topology.Release4}))
		require.False(t, monitor.IsRefused("b/1"))
	})
}
