package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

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
