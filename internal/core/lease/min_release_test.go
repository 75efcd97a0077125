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

	for index, release := range []topology.Release{topology.Release4, topology.Release5} {
		node.Run(func() { c.services[nodeA].RaiseMinRelease(release) })
		require.True(t, c.RunUntil(time.Second, func() bool { return node.Env.HasMinRelease(release) }))
		node.Crash()
		node.Start()
		require.True(t, node.Env.HasMinRelease(release))
		require.Equal(t, 2+index, readFormat())
	}

	next := node.InitialMap.WithMinRelease(0)
	next.Version++
	node.Run(func() { c.services[nodeA].PublishMap(next) })
	require.Equal(t, next.Version, node.Env.Topology.Map().Version)
	require.True(t, node.Env.HasMinRelease(topology.Release5))
}
