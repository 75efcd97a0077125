package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

func TestLostDiskIsRememberedAfterABootOfAnEarlierRelease(t *testing.T) {
	c := newCluster(t, 3)
	node := c.GetNode(nodeA)
	node.Run(c.services[nodeA].ReportDataLoss)
	c.RunFor(time.Second)
	node.Restart()
	c.RunFor(10 * time.Second)
	require.True(t, c.services[nodeA].MayLackData())
	node.Run(func() { // An earlier release rewrites the map without localState.
		rewritten := storedMap{Format: release3StoreFormat, Chosen: c.services[nodeA].chosenMap}
		node.Registers.Write([]env.KeyValue{{Key: mapKey, Value: encodeValue(rewritten)}}, func(err error) { require.NoError(t, err) })
	})
	c.RunFor(time.Second)
	node.Restart()
	c.RunFor(10 * time.Second)
	require.True(t, c.services[nodeA].MayLackData(), "the node has forgotten its lost disk")

	node.Run(c.services[nodeA].MarkRestored)
	c.RunFor(time.Second)
	node.Restart()
	c.RunFor(10 * time.Second)
	require.False(t, c.services[nodeA].MayLackData())
}
