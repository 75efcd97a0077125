package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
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

func TestLiveListOmitsAStreamThatEndedDuringAStalledTakeover(t *testing.T) {
	require.Empty(t, endDuringStalledHandoff(t).listLiveStreams())
}

func TestNodeThatCannotReadTheRecordOmitsAnEndedStream(t *testing.T) {
	c := endDuringStalledHandoff(t)
	c.filterPackets(world.Drop, func(packet world.Packet) bool { return hasType(packet, "*lease.roundReply") })
	require.Empty(t, c.listLiveStreams())
}

func endDuringStalledHandoff(t *testing.T) *testCluster {
	c := startStalledHandoff(t, "*lease.acceptRequest")
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return packet.From.Node == c.Nodes[1].ID && hasType(packet, "*lease.acceptRequest")
	})
	c.runOperation(func(e *engine.Engine, done func(error)) { e.Ingest.EndStream(stream, 0, done) })
	return c
}

// listDuringHandoff returns the live streams while a takeover waits for its messages of heldType.
func listDuringHandoff(t *testing.T, heldType string) []protocol.LiveStream {
	return startStalledHandoff(t, heldType).listLiveStreams()
}

func startStalledHandoff(t *testing.T, heldType string) *testCluster {
	c := newCluster(t)
	c.openSegment(record.SessionAttributes{})
	c.filterPackets(world.Hold, func(packet world.Packet) bool { return hasType(packet, heldType) })
	c.Nodes[1].Run(func() {
		c.engines[c.Nodes[1]].Ingest.Connect(ingest.Hello{Stream: stream, State: c.encoder.state, Attempt: 2}, &testEncoder{})
	})
	c.waitUntil(func() bool { return len(c.Network.Held) > 0 })
	c.Nodes[0].Run(func() { c.owner.Write(protocol.NewChunk(segmentBytes, []byte("late"))) })
	c.RunFor(300 * time.Millisecond) // The old owner learns of the fence.
	return c
}

func (c *testCluster) listLiveStreams() []protocol.LiveStream {
	list, _ := awaitResult(c, func(e *engine.Engine, done func(protocol.StreamList, error)) {
		e.Reads.ListLiveStreams(read.ListQuery{MaxCount: 1}, func(list protocol.StreamList) { done(list, nil) })
	})
	return list.Streams
}

func TestKnownIssueTailThatMayBeAckedIsReadableWhileEveryDiskRefusesAppends(t *testing.T) {
	knownissue.ExpectFailure(t, "K21", "acked bytes are unreadable")
	c := newCluster(t)
	c.fillDisksDuringAppend()
	c.published = c.published[:segmentBytes]
	_, err := c.readStream(0)
	require.NoError(t, err, "acked bytes are unreadable")
}
