package read_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func (c *cluster) findAcceptorAndOtherNode() (acceptor, other topology.NodeID) {
	acceptors := c.engines["a/1"].Env.Topology.Map().GetAcceptors(streamName)
	return acceptors[0], c.Nodes[slices.IndexFunc(c.Nodes, func(node *world.Node) bool { return !slices.Contains(acceptors, node.ID) })].ID
}

// loseOtherDisks restarts all nodes but survivor on empty disks, and accepts that loss.
func (c *cluster) loseOtherDisks(survivor topology.NodeID) {
	lostNodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *world.Node) bool { return node.ID == survivor })
	for _, node := range lostNodes {
		node.Crash()
		node.Disk.Wipe()
		node.Start()
	}
	c.RunFor(time.Second)
	for _, node := range lostNodes {
		node.Run(c.engines[node.ID].Lease.AcceptDataLoss)
	}
}

// writeDistinctChunk stops generating, and writes a chunk that differs from that of newChunk.
func (p *publisher) writeDistinctChunk() protocol.Chunk {
	p.stopGenerating()
	written := protocol.NewChunk(p.acked, bytes.Repeat([]byte{1}, chunkBytes))
	p.connection.nextOffset = written.End()
	p.connection.node.Run(func() { p.connection.owner.Write(written) })
	return written
}

func TestRunningNodeForgetsABroadcastWhoseRecordWasLost(t *testing.T) {
	c := startCluster(t, 2)
	acceptor, survivor := c.findAcceptorAndOtherNode()
	resolveSnapshot := func() (read.Snapshot, error) {
		return awaitResult(c, survivor, func(e *engine.Engine, done func(read.Snapshot, error)) { e.Reads.ResolveSnapshot(streamName, done) })
	}
	requireReadEnd(t, c.recordStream(2)[1].End, c.readToEnd(survivor, 0))

	c.loseOtherDisks(survivor)
	for range 5 { // A viewer keeps the survivor's state of the stream in use.
		c.RunFor(time.Second)
		_, _ = resolveSnapshot()
	}
	_, err := resolveSnapshot()
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err))

	p := c.startPublisher(acceptor, streamName)
	written := p.writeDistinctChunk()
	p.endStream()
	chunks, err := awaitResult(c, survivor, func(e *engine.Engine, done func([]protocol.Chunk, error)) {
		e.Reads.Read(streamName, written.Offset, written.End(), done)
	})
	require.NoError(t, err)
	require.Equal(t, written.Payload, chunks[0].Payload)
	snapshot, err := resolveSnapshot()
	require.NoError(t, err)
	require.Positive(t, snapshot.MinEpoch)
}

func TestSubscriptionDoesNotRestoreALostRecord(t *testing.T) {
	c := startCluster(t, 2)
	acceptor, survivor := c.findAcceptorAndOtherNode()
	p := c.startPublisher(acceptor, streamName)
	r := c.startReader(survivor, 0, true)
	require.True(t, c.RunUntil(5*time.Second, func() bool { return r.offset >= 10*chunkBytes }))
	p.stopGenerating()

	c.loseOtherDisks(survivor)
	c.RunFor(5 * time.Second) // The survivor's follower still subscribes with the lost record.
	for _, node := range c.Nodes {
		_, err := awaitResult(c, node.ID, func(e *engine.Engine, done func(read.Snapshot, error)) { e.Reads.ResolveSnapshot(streamName, done) })
		require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err), "node=%s err=%v", node.ID, err)
	}
}

func TestPushOfALostSegmentIsNotReadAsTheNextBroadcast(t *testing.T) {
	c := startCluster(t, 2)
	acceptor, survivor := c.findAcceptorAndOtherNode()
	lost := c.startPublisher(acceptor, streamName)
	require.True(t, c.RunUntil(5*time.Second, func() bool { return lost.acked >= 20*chunkBytes }))
	_, err := awaitResult(c, survivor, func(e *engine.Engine, done func([]protocol.Chunk, error)) { // It starts a subscription.
		e.Reads.Read(streamName, lost.connection.nextOffset+5*chunkBytes, read.NoEnd, done)
	})
	require.NoError(t, err)
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.To == survivor && fmt.Sprintf("%T", packet.Message) == "*read.push" {
			return world.Hold
		}
		return world.Deliver
	}
	heldOffset := lost.writeDistinctChunk().Offset
	lost.stopGenerating()
	c.RunFor(2 * maxLatency)
	c.Network.Filter = nil

	c.loseOtherDisks(survivor)
	c.RunFor(5 * time.Second)
	p := c.startPublisher(acceptor, streamName)
	r := c.startReader(survivor, 0, true) // It fails the test at a chunk that differs from that of newChunk.
	require.True(t, c.RunUntil(5*time.Second, func() bool { return r.offset >= 2*chunkBytes }))
	require.Positive(t, c.Network.Release(nil))
	c.RunFor(2 * maxLatency)
	require.LessOrEqual(t, p.acked, heldOffset)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return r.offset > heldOffset }))
}
