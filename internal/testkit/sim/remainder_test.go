package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func TestDirectInputSeedsKeepThePromises(t *testing.T) {
	testenv.SkipSlowTest(t)
	result := Soak(t.Context(), FirstDirectSeed, 100, func(err error) { assert.NoError(t, err) })
	require.Positive(t, result.Paths["sim_direct_remainders"].SeedCount)
}

// fenceDirectSession leaves five chunks unacked, of which the stream has the first two. Its successor has other bytes at all later offsets.
func (c *liveCluster) fenceDirectSession() (fenced *encoder, log *oracle.Stream) {
	first := c.startSession(0, 0)
	fenced = &encoder{cluster: c.Cluster, stream: c.stream, state: first.state, produced: 5 * liveChunkBytes}
	for index := range 5 {
		fenced.chunks = append(fenced.chunks, first.createChunk(index))
	}
	first.sendChunks(0, 0, 2)
	c.waitUntil("the stream commits", func() bool { return first.released == 2*liveChunkBytes })
	c.commitAndEnd(c.startSession(1, 0), 2, 6)
	return fenced, c.oracle.GetStream(protocol.FormatLiveLogName("s", first.state.Epoch))
}

func (c *liveCluster) commitAndEnd(m *manualEncoder, first, end int) {
	m.sendChunks(0, first, end)
	m.node.Run(m.session.End)
	c.waitUntil("the stream ends", func() bool { return m.isClosed })
}

func (c *liveCluster) deleteAndReuseStream(nextIndex int) {
	isDeleted := false
	c.deleteStream(c.Nodes[1], c.stream, 0, func(err error) { isDeleted = assert.NoError(c.t, err) })
	c.waitUntil("the stream is deleted", func() bool { return isDeleted })
	c.commitAndEnd(c.startSession(1, 0), nextIndex, nextIndex+1)
}

// startDirectCluster has no session with a live log of its own.
func startDirectCluster(t *testing.T, edits ...func(*ClusterConfig)) *liveCluster {
	c := startLiveCluster(t, edits...)
	c.sendsInOrder = true
	return c
}

func TestFencedDirectInputStaysUntilADeletion(t *testing.T) {
	c := startDirectCluster(t)
	fenced, log := c.fenceDirectSession()
	w := fenced.startRemainder(c.Nodes[0])
	c.RunFor(liveTestTimeout) // Repair inspects the log meanwhile.
	require.Empty(t, w.unacked)
	c.auditRemainders(c.Nodes[2], c.stream)
	require.Equal(t, []protocol.LiveLogStatus{{Epoch: fenced.state.Epoch}}, c.listLiveLogs())
	remainder := c.readLiveLog(log)
	require.Len(t, remainder, 3)
	for index, chunk := range remainder {
		require.Equal(t, fenced.chunks[2+index].Offset, chunk.Offset)
		require.Equal(t, fenced.chunks[2+index].Payload, chunk.Payload)
	}

	c.deleteAndReuseStream(6)
	require.Empty(t, c.listLiveLogs())
	c.waitUntil("the remainder is deleted", func() bool { return log.GetRecord().StartOffset == 300 && c.oracle.CheckCleanup(true) == nil })
}

func TestRemainderThatFollowsADeletionIsObsolete(t *testing.T) {
	c := startDirectCluster(t)
	fenced, log := c.fenceDirectSession()
	createRemainder := func(e *engine.Engine, done func(int, error)) {
		e.Ingest.CreateRemainder("s", fenced.state.Epoch, fenced.chunks, done)
	}
	c.deleteAndReuseStream(6)
	_, err := awaitCall(c, createRemainder)
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err))

	// This node has read the record before the deletion.
	w := &remainderWriter{cluster: c.Cluster, stream: c.stream, node: c.Nodes[0], unacked: fenced.chunks}
	w.hello = ingest.Hello{Stream: "s", State: fenced.state, Attempt: 2, RemainderEpoch: fenced.state.Epoch}
	c.runOnEngine(w.node, func(e *engine.Engine) {
		e.Lease.AddRemainder("s", fenced.state.Epoch, func(error) { w.session = e.Ingest.ConnectRemainder(w.hello, w) })
	})
	c.waitUntil("the remainder is written", func() bool { return len(w.unacked) == 0 })
	require.Empty(t, c.listLiveLogs())
	c.waitUntil("the remainder is deleted", func() bool { return log.GetRecord().StartOffset == 500 && c.oracle.CheckCleanup(true) == nil })
}

func TestRemainderWaitsForRelease5(t *testing.T) {
	c := startDirectCluster(t, func(config *ClusterConfig) { config.Map = config.Map.WithMinRelease(topology.Release4) })
	old := c.Nodes[2]
	restartWithRelease := func(release topology.Release) {
		c.crashNode(old)
		old.Release = release
		c.startNode(old)
	}
	restartWithRelease(topology.Release4)
	c.RunFor(startupTime)
	fenced, _ := c.fenceDirectSession()
	w := fenced.startRemainder(c.Nodes[0])
	c.RunFor(10 * time.Second)
	require.Len(t, w.unacked, 5)
	restartWithRelease(topology.Release5)
	c.waitUntil("the remainder is written", func() bool { return len(w.unacked) == 0 })
	require.Len(t, c.listLiveLogs(), 1)
}
