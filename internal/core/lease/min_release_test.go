package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

func TestMinReleaseAppliesOnceItIsSyncedAndOutlastsLaterMaps(t *testing.T) {
	c := newCluster(t, 3)
	node := c.GetNode(nodeA)
	for _, each := range c.Nodes {
		each.Crash()
		each.Disk.Wipe()
		each.InitialMap, each.CanBootstrap = each.InitialMap.WithMinRelease(0), true
	}
	node.Start()
	c.RunFor(time.Second)
	readFormat := func() int {
		data, err := node.Registers.Get(mapKey)
		require.NoError(t, err)
		return decodeValue[storedMap](data).Format
	}
	require.Equal(t, 1, readFormat(), "release 3 opens only format 1")

	node.Run(func() { c.services[nodeA].RaiseMinRelease(topology.Release4) })
	require.True(t, c.RunUntil(time.Second, func() bool { return node.Env.HasMinRelease(topology.Release4) }))
	node.Crash()
	node.Start()
	require.True(t, node.Env.HasMinRelease(topology.Release4))
	require.Equal(t, 2, readFormat())

	next := node.InitialMap.WithMinRelease(0) // As release 3 would propose it.
	next.Version++
	node.Run(func() { c.services[nodeA].PublishMap(next) })
	require.Equal(t, next.Version, node.Env.Topology.Map().Version)
	require.True(t, node.Env.HasMinRelease(topology.Release4))
}
