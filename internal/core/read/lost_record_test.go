package read_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func TestRunningNodeForgetsABroadcastWhoseRecordWasLost(t *testing.T) {
	c := startCluster(t, 2)
	acceptors := c.engines["a/1"].Env.Topology.Map().GetAcceptors(streamName)
	survivor := c.Nodes[slices.IndexFunc(c.Nodes, func(node *world.Node) bool { return !slices.Contains(acceptors, node.ID) })].ID
	resolveSnapshot := func() (read.Snapshot, error) {
		return awaitResult(c, survivor, func(e *engine.Engine, done func(read.Snapshot, error)) { e.Egress.ResolveSnapshot(streamName, done) })
	}
	requireReadEnd(t, c.recordStream(2)[1].End, c.readToEnd(survivor, 0))

	for _, node := range c.Nodes {
		if node.ID != survivor {
			node.Crash()
			node.Disk.Wipe()
			node.Start()
		}
	}
	c.RunFor(time.Second)
	for _, node := range c.Nodes {
		if node.ID != survivor {
			node.Run(c.engines[node.ID].Lease.AcceptDataLoss)
		}
	}
	for range 5 { // A viewer keeps the survivor's state of the stream in use.
		c.RunFor(time.Second)
		_, _ = resolveSnapshot()
	}
	_, err := resolveSnapshot()
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err))

	p := c.startPublisher(acceptors[0], streamName)
	p.stopGenerating()
	written := protocol.NewChunk(p.acked, bytes.Repeat([]byte{1}, chunkBytes))
	p.connection.nextOffset = written.End()
	p.connection.node.Run(func() { p.connection.owner.Write(written) })
	p.endStream()
	chunks, err := awaitResult(c, survivor, func(e *engine.Engine, done func([]protocol.Chunk, error)) {
		e.Egress.Read(streamName, written.Offset, written.End(), done)
	})
	require.NoError(t, err)
	require.Equal(t, written.Payload, chunks[0].Payload)
	snapshot, err := resolveSnapshot()
	require.NoError(t, err)
	require.Positive(t, snapshot.MinEpoch)
}
