package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const lastCopyMessage = "the holder of the last copy is declared lost without the flag"

// requireLastCopyIsProtected stops the first node, and reboots the second on snapshot.
func (c *testCluster) requireLastCopyIsProtected(snapshot world.DiskImage) {
	holder, restored := c.Nodes[0], c.Nodes[1]
	holder.Crash()
	restored.Crash()
	restored.Disk.RestoreSnapshot(snapshot)
	c.RunFor(time.Second) // No heartbeat of the old boot remains in flight.
	c.Network.Heal()
	restored.Start()
	c.RunFor(time.Minute)
	key := holder.Disk.ListSegments()[0]
	for _, node := range c.Nodes {
		require.Equal(c.t, node == holder, protocol.CountPayloadBytes(node.Disk.ListChunks(key)) == len(c.published), "node %s has all acked bytes", node.ID)
	}
	require.Error(c.t, c.attemptDeclaration(holder), lastCopyMessage)
}

func TestKnownIssuePeerThatWasCutOffConfirmsARollbackForADeclaration(t *testing.T) {
	knownissue.ExpectFailure(t, "K400", lastCopyMessage)
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.Network.Isolate(c.Nodes[2].ID)
	c.RunFor(20 * time.Second)
	snapshot := c.Nodes[1].Disk.TakeSnapshot()
	c.publishSegments(1)
	c.RunFor(time.Minute)
	c.requireLastCopyIsProtected(snapshot)
}

func TestKnownIssueDeclarationMissesARollbackOfTheLastSecond(t *testing.T) {
	knownissue.ExpectFailure(t, "K400", lastCopyMessage)
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.openSegment(record.SessionAttributes{})
	c.RunFor(2 * time.Second)
	snapshot := c.Nodes[1].Disk.TakeSnapshot()
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return packet.To == c.Nodes[2].ID && hasType(packet, "*segment.Append")
	})
	chunk := protocol.NewChunk(segmentBytes, []byte("last"))
	c.published = append(c.published, chunk.Payload...)
	c.Nodes[0].Run(func() { c.owner.Write(chunk) })
	require.True(t, c.RunUntil(time.Second, func() bool { return c.encoder.acked == chunk.End() }))
	c.requireLastCopyIsProtected(snapshot)
}

func TestKnownIssueCountOmitsALaggingThirdCopy(t *testing.T) {
	const message = "a segment with two copies is not counted"
	knownissue.ExpectFailure(t, "K272", message)
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	lagging := c.Nodes[2]
	c.filterPackets(world.Drop, func(packet world.Packet) bool { return packet.To == lagging.ID && hasType(packet, "*segment.Append") })
	sealed := c.publishSegments(1)
	require.Len(t, sealed.Replicas, 3)
	require.Empty(t, lagging.Disk.ListSegments())
	isCounted := false
	c.waitUntil(func() bool {
		isCounted = isCounted || c.countUnderReplicated() > 0
		return len(lagging.Disk.ListSegments()) > 0
	})
	require.True(t, isCounted, message)
}
