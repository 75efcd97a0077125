package peers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestMessagesCountOnlyFromAnAdmittedRelease(t *testing.T) {
	node := world.New(world.Config{Map: world.NewMap(3, 1, 1).WithMinRelease(topology.Release3)}).Nodes[0]
	node.Run(func() {
		monitor := NewMonitor(node.Env, node.Chunks, flow.NewController(node.Env, node.Registers, flow.Options{}), func() int { return 0 })
		requireAdmission := func(release topology.Release, expected bool) {
			require.Equal(t, expected, monitor.AdmitMessage(env.Sender{Node: "b/1", Boot: 1}, env.Envelope{Message: &openMediaLane{}, SenderRelease: release}))
			require.Equal(t, expected, !monitor.IsRefused("b/1"))
		}
		requireAdmission(topology.Release3, false)
		requireAdmission(topology.Release4, true)
		node.Env.Topology.SetMap(node.Env.Topology.Map().WithMinRelease(topology.Release5))
		require.True(t, monitor.IsRefused("b/1"))
		requireAdmission(topology.Release4, false)
		requireAdmission(topology.Release5, true)
	})
}
