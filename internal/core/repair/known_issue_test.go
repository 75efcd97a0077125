package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func TestLiveListHasAStreamThroughoutItsHandoff(t *testing.T) {
	require.Len(t, listDuringHandoff(t, "*lease.prepareRequest"), 1)
}

func TestLiveListHasAStreamWhoseTakeoverIsNotChosenYet(t *testing.T) {
	streams := listDuringHandoff(t, "*lease.acceptRequest")
	require.Len(t, streams, 1)
	require.EqualValues(t, segmentBytes, streams[0].CommittedOffset)
}

// listDuringHandoff returns the live streams while a takeover waits for its messages of heldType.
func listDuringHandoff(t *testing.T, heldType string) []protocol.LiveStream {
	c := newCluster(t)
	c.openSegment(record.SessionAttributes{})
	c.filterPackets(world.Hold, func(packet world.Packet) bool { return hasType(packet, heldType) })
	c.Nodes[1].Run(func() {
		c.engines[c.Nodes[1]].Ingest.Connect(ingest.Hello{Stream: stream, State: c.encoder.state, Attempt: 2}, &testEncoder{})
	})
	c.waitUntil(func() bool { return len(c.Network.Held) > 0 })
	c.Nodes[0].Run(func() { c.owner.Write(protocol.NewChunk(segmentBytes, []byte("late"))) })
	c.RunFor(300 * time.Millisecond) // The old owner learns of the fence.
	list, _ := awaitResult(c, func(e *engine.Engine, done func(protocol.StreamList, error)) {
		e.Egress.ListLiveStreams(read.ListQuery{MaxCount: 1}, func(list protocol.StreamList) { done(list, nil) })
	})
	return list.Streams
}

func TestKnownIssueDeclarationAwaitsAShardWithoutAnUpgradedAcceptor(t *testing.T) {
	knownissue.ExpectFailure(t, "K248", "the lost node is not marked as repaired")
	c := newClusterWithMap(t, world.NewMap(7, 1, 8))
	c.publishSegments(2)
	c.RunFor(3 * time.Minute)
	lost, upgraded, olderNodes := c.Nodes[0], c.Nodes[1], c.Nodes[2:]
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		if slices.Contains(olderNodes, c.GetNode(packet.From.Node)) {
			removeLaterFields(packet)
		}
		return false
	})
	for _, older := range olderNodes {
		older.Restart()
		c.engines[older].Membership.CountBacklog = func(done func(repair.Backlog, bool)) { done(repair.Backlog{}, false) }
		c.RunFor(time.Minute)
	}
	lost.Crash()
	c.RunFor(time.Minute)
	require.NoError(t, c.attemptDeclaration(lost))
	c.waitForCopies(3)
	c.RunFor(10 * time.Minute)
	require.True(t, upgraded.Env.Topology.Map().Nodes[0].IsRepaired, "the lost node is not marked as repaired")
}

func TestKnownIssueTailThatMayBeAckedIsReadableWhileEveryDiskRefusesAppends(t *testing.T) {
	knownissue.ExpectFailure(t, "K21", "acked bytes are unreadable")
	c := newCluster(t)
	c.fillDisksDuringAppend()
	c.published = c.published[:segmentBytes]
	_, err := c.readStream(0)
	require.NoError(t, err, "acked bytes are unreadable")
}
