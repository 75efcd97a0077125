package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// forceDeclaration also unblocks repair, and returns the count of the salvage requests that are sent from then on.
func (c *testCluster) forceDeclaration(lost *world.Node) (requestCount *int) {
	c.RunFor(3 * time.Second)
	c.overrideDeclaration(lost.ID)
	requestCount = new(0)
	c.filterPackets(world.Drop, func(packet world.Packet) bool { // This is the rule of package transport.
		isSalvage := packet.Message.Route().IsSalvage
		if isSalvage && !packet.IsReply {
			*requestCount++
		}
		return !isSalvage && (packet.To == lost.ID || packet.From.Node == lost.ID)
	})
	return requestCount
}

// startWithSalvage starts lost, and repeats the request for its salvage as the command does.
func (c *testCluster) startWithSalvage(lost *world.Node) {
	lost.Start()
	commanded := c.Nodes[len(c.Nodes)-1]
	request := func() { c.engines[commanded].Repair.RequestSalvage([]topology.NodeID{lost.ID}, func(error) {}) }
	commanded.Run(func() {
		request()
		commanded.Env.RunPeriodically(repair.SalvageLifetime/3, request)
	})
}

// getNodeProgress asks the last node, which no test declares lost.
func (c *testCluster) getNodeProgress(node *world.Node) (result membership.NodeProgress) {
	commanded, isDone := c.Nodes[len(c.Nodes)-1], false
	commanded.Run(func() {
		c.engines[commanded].Membership.GetProgress(func(progress membership.Progress, err error) {
			require.NoError(c.t, err)
			result, isDone = progress.Nodes[slices.Index(c.Nodes, node)], true
		})
	})
	c.waitUntil(func() bool { return isDone })
	return result
}

func (c *testCluster) waitUntilUnrecoverable(lost *world.Node) {
	c.t.Helper()
	startedAt := c.Now()
	c.waitUntil(func() bool { return c.getNodeProgress(lost).UnrecoverableStream != "" })
	require.Less(c.t, c.Now()-startedAt, time.Minute)
	progress := c.getNodeProgress(lost)
	require.Equal(c.t, []any{stream, segmentBytes, 1}, []any{progress.UnrecoverableStream, int(progress.UnrecoverableEndOffset), int(progress.UnrecoverableSegmentCount)})
}

// lastCopyFaults each leave the only complete copy on the second node, which is stopped.
var lastCopyFaults = map[string]struct {
	siteCount   int
	injectFault func(*testCluster, record.Descriptor)
}{
	"corrupt copy, three sites": {3, func(c *testCluster, sealed record.Descriptor) { c.corruptCopy(c.Nodes[0], sealed, 1) }},
	"corrupt copy, five sites":  {5, func(c *testCluster, sealed record.Descriptor) { c.corruptCopy(c.Nodes[0], sealed, 1) }},
	"wiped node, five sites":    {5, func(c *testCluster, _ record.Descriptor) { wipeNode(c.Nodes[0]) }},
}

func TestLastCopyIsSalvagedFromADeclaredNode(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, test := range lastCopyFaults {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(test.siteCount, 1, 2), withoutScrubber())
			sealed, lost := c.publishTwoCopies(), c.Nodes[1]
			lost.Crash()
			test.injectFault(c, sealed)
			c.forceDeclaration(lost)
			c.waitUntilUnrecoverable(lost)
			c.RunFor(6 * time.Minute) // Retries are at their longest delay.

			c.startWithSalvage(lost)
			c.RunFor(3 * time.Second)
			require.Empty(t, c.getNodeProgress(lost).UnrecoverableStream)
			c.RunFor(30 * time.Second)
			c.requireReadable(0)
			c.RunFor(3 * time.Minute)
			require.False(t, c.engines[lost].Lease.GetStatus().IsCaughtUp)
			require.Len(t, lost.Disk.ListSegments(), 1, "it deletes nothing")
			lost.Crash()
			require.True(t, c.hasCopies(min(test.siteCount-1, 3)), "its copy does not count")
			require.Equal(t, test.siteCount > 3, c.Nodes[0].Env.Topology.Map().Nodes[1].IsRepaired)
		})
	}
}

func TestAuditedSegmentThatLosesItsLastCopyLaterIsNamedAndSalvaged(t *testing.T) {
	c := newAuditedCluster(t, 1, withoutScrubber())
	sealed, lost := c.listDescriptors()[0], c.Nodes[1]
	require.True(t, sealed.IsAudited)
	lost.Crash()
	for _, index := range []int{0, 2} { // No read has found these yet.
		require.True(t, c.Nodes[index].Disk.CorruptChunk(getKey(sealed), chunkBytes))
	}
	c.forceDeclaration(lost)
	c.waitUntilUnrecoverable(lost)
	c.startWithSalvage(lost)
	c.RunFor(30 * time.Second)
	c.requireReadable(0)
}

func TestDeclaredNodeIsNotContactedWhileAnotherCopyIsComplete(t *testing.T) {
	c := newCluster(t)
	c.publishTwoCopies()
	lost := c.Nodes[1]
	lost.Crash()
	requestCount := c.forceDeclaration(lost)
	lost.Start()
	c.waitUntil(func() bool { return c.Nodes[0].Env.Topology.Map().Nodes[1].IsRepaired })
	require.Zero(t, *requestCount)
}

func TestLostNodeSuppliesNothingWithoutACurrentRequest(t *testing.T) {
	c := newCluster(t, withoutScrubber())
	sealed, lost := c.publishTwoCopies(), c.Nodes[1]
	lost.Crash()
	c.corruptCopy(c.Nodes[0], sealed, 1)
	c.forceDeclaration(lost)
	c.waitUntilUnrecoverable(lost)
	c.runOperation(func(e *engine.Engine, done func(error)) { e.Repair.RequestSalvage([]topology.NodeID{lost.ID}, done) })
	c.RunFor(repair.SalvageLifetime)
	lost.Start()
	c.RunFor(10 * time.Minute)
	c.waitUntilUnrecoverable(lost)

	lost.KillProcess()
	c.startWithSalvage(lost)
	c.RunFor(30 * time.Second)
	c.requireReadable(0)
}

func TestSalvageReadsNoSegmentThatHasAnotherSource(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(5, 1, 1), withoutScrubber())
	first, lost := c.publishTwoCopies(), c.Nodes[1]
	c.publishSegments(1)
	lost.Crash()
	c.corruptCopy(c.Nodes[0], first, 1)
	c.forceDeclaration(lost)
	filter := c.Network.Filter
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return filter(packet) == world.Drop || hasType(packet, "*read.fetchRequest")
	})
	c.startWithSalvage(lost)
	c.RunFor(3 * time.Minute)
	for _, node := range c.Nodes[2:] {
		require.Subset(t, []record.SegmentKey{getKey(first)}, node.Disk.ListSegments(), "node %s", node.ID)
	}
	c.Network.Filter = filter
	c.requireReadable(0)
}

func TestIncompleteCopyOfADeclaredNodeRepairsNothing(t *testing.T) {
	c := newCluster(t, withoutScrubber())
	sealed, lost := c.publishTwoCopies(), c.Nodes[1]
	lost.Crash()
	require.True(t, lost.Disk.CorruptChunk(getKey(sealed), segmentBytes-1))
	wipeNode(c.Nodes[0])
	c.forceDeclaration(lost)
	c.startWithSalvage(lost)
	c.RunFor(3 * time.Minute)
	c.waitUntilUnrecoverable(lost)
	require.Equal(t, sealed.Replicas, c.listDescriptors()[0].Replicas)
	require.False(t, c.Nodes[0].Env.Topology.Map().Nodes[1].IsRepaired)
}

func TestDamagedCopiesThatCompleteEachOtherAreNotUnrecoverable(t *testing.T) {
	c := newAuditedCluster(t, 1, withoutScrubber())
	sealed, lost := c.listDescriptors()[0], c.Nodes[1]
	c.blockRepair()
	lost.Crash()
	for chunkIndex := range segmentBytes / chunkBytes {
		c.corruptCopy(c.Nodes[chunkIndex%2*2], sealed, chunkIndex)
	}
	c.forceDeclaration(lost)
	c.waitUntil(func() bool {
		require.Empty(t, c.getNodeProgress(lost).UnrecoverableStream)
		return c.Nodes[0].Env.Topology.Map().Nodes[1].IsRepaired
	})
	c.requireReadable(0)
}
