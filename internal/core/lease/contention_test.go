package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// With two of five acceptors down, every round needs all the others, and each of them also proposes.
func TestConcurrentSwapsAndWriteBacksNeverGetNoQuorum(t *testing.T) {
	var longest time.Duration
	for seed := range uint64(200) {
		c := newStartingCluster(t, seed, 5, 1)
		c.waitUntilAllCaughtUp()
		c.createDescriptors(0, 1)
		require.NoError(t, c.startSwap(proposerP, newUpdatedDescriptor(1, nodeA))())
		filterMessages(c, func(world.Packet, *acceptRequest) world.Action { return world.Drop })
		require.Error(t, c.startSwap(proposerP, newUpdatedDescriptor(2, proposerP))())
		c.Network.Filter = nil
		c.Network.Faults.MaxJitter = 100 * time.Millisecond
		c.GetNode(nodeD).Crash()
		c.GetNode(nodeE).Crash()

		var results []func() error
		startedAt := c.Now()
		for range 4 {
			for _, node := range []topology.NodeID{nodeA, nodeB, nodeC} {
				results = append(results, c.startSwap(node, newUpdatedDescriptor(2, node)), startOperation(c, node, func(s *Service, done func(error)) {
					s.ListDescriptors(testStream, 0, 1, func(_ []record.Descriptor, err error) { done(err) })
				}))
			}
			c.RunFor(100 * time.Millisecond)
		}
		for _, waitForResult := range results {
			err := waitForResult()
			if protocol.GetCode(err) != protocol.CodeConflict {
				require.NoError(t, err, "seed=%d", seed)
			}
		}
		longest = max(longest, c.Now()-startedAt)
		require.EqualValues(t, 2, c.listAfter(0, 1)[0].Version)
	}
	t.Logf("longest=%s", longest)
	require.Less(t, longest, 3*time.Second)
}
