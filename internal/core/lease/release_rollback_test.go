package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLostDiskIsRememberedAfterABootOfAnEarlierRelease(t *testing.T) {
	c := newCluster(t, 3)
	node := c.GetNode(nodeA)
	node.Run(c.services[nodeA].ReportDataLoss)
	c.RunFor(time.Second)
	node.Restart()
	c.RunFor(10 * time.Second)
	require.True(t, c.services[nodeA].MayLackData())
	for _, stopped := range c.Nodes { // That release rewrites the map without localState.
		c.stopAsRelease2(stopped)
	}
	for _, stopped := range c.Nodes {
		stopped.Start()
	}
	c.RunFor(10 * time.Second)
	require.True(t, c.services[nodeA].MayLackData(), "the node has forgotten its lost disk")

	node.Run(c.services[nodeA].MarkRestored)
	c.RunFor(time.Second)
	node.Restart()
	c.RunFor(10 * time.Second)
	require.False(t, c.services[nodeA].MayLackData())
}
