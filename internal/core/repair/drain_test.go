package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
)

func TestDrainMovesOneOfTwoCopiesWhileTheOtherIsUnreachable(t *testing.T) {
	c := newCluster(t, withArchive(false))
	c.publishSegments(1)
	c.waitForCopies(2)
	replicas := c.listDescriptors()[0].Replicas
	c.GetNode(replicas[0].Node).Crash()
	c.RunFor(10 * time.Second)
	c.runOperation(func(e *engine.Engine, done func(error)) {
		e.Membership.DrainNodes([]topology.NodeID{replicas[1].Node}, done)
	})
	c.RunFor(c.options.Repair.UnreachableTimeout / 2)
	require.True(t, c.hasCopies(2))
	require.NotContains(t, c.listDescriptors()[0].Replicas, replicas[1])
	c.store.IsUnavailable = true
	c.requireReadable(0)
}
