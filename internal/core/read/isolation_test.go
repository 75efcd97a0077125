package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

// A node that still receives learns of new segments, so its reader waits for a fetch and not for a push.
func TestNodeThatCannotSendFailsItsFollowersInTime(t *testing.T) {
	for _, node := range []topology.NodeID{"b/1", "c/1", "d/1", "e/1"} {
		t.Run(string(node), func(t *testing.T) {
			c := startCluster(t, 1)
			r := c.startFollowers(c.startPublisher("a/1", streamName), node)[0]
			for _, other := range c.Nodes {
				c.Network.Block(node, other.ID)
			}
			var lastOffset protocol.Offset
			var receivedAt time.Duration
			c.RunUntil(10*time.Second, func() bool {
				if r.offset != lastOffset {
					lastOffset, receivedAt = r.offset, c.Now()
				}
				return r.err != nil
			})
			require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(r.err))
			require.Less(t, c.Now()-receivedAt, 2200*time.Millisecond)
		})
	}
}

func TestIsolatedNodeRefusesANewFollowerWithoutAwaitingARound(t *testing.T) {
	c := startCluster(t, 1)
	c.startPublisher("a/1", streamName)
	c.Network.Isolate("e/1")
	c.RunFor(2 * time.Second)
	r := c.startReader("e/1", 0, true)
	c.RunFor(200 * time.Millisecond)
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(r.err))
}
