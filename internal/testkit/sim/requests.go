package sim

import (
	"io"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// The functions of this file send one client request to a node, and check its result. done is
// never called if the node is stopped or crashes.

func (c *Cluster) readChunks(node *world.Node, stream *oracle.Stream, from, end protocol.Offset, done func([]protocol.Chunk, error)) {
	read := stream.ObserveRead(from)
	c.runOnEngine(node, func(e *engine.Engine) {
		e.Reads.Read(stream.Name, from, end, func(chunks []protocol.Chunk, err error) {
			if c.config.Trace != nil {
				c.Tracef("%s reader: stream %s from=%d bytes=%d error=%v", node.ID, stream.Name, from, protocol.CountPayloadBytes(chunks), err)
			}
			if protocol.GetCode(err) == protocol.CodeIncomplete {
				err = io.EOF // The oracle checks a timeout as it checks any other end.
			}
			read.CheckChunks(chunks)
			if err != nil {
				read.CheckError(err)
			}
			done(chunks, err)
		})
	})
}

// readStream reads every retained chunk, and passes the snapshot that delimited them to done.
func (c *Cluster) readStream(node *world.Node, stream *oracle.Stream, done func(read.Snapshot, error)) {
	var readFrom func(read.Snapshot, protocol.Offset)
	readFrom = func(snapshot read.Snapshot, from protocol.Offset) {
		if from >= snapshot.CommittedOffset {
			done(snapshot, nil)
			return
		}
		c.readChunks(node, stream, from, snapshot.CommittedOffset, func(chunks []protocol.Chunk, err error) {
			if err != nil {
				done(snapshot, err)
				return
			}
			readFrom(snapshot, chunks[len(chunks)-1].End())
		})
	}
	observation := stream.ObserveRead(0)
	c.runOnEngine(node, func(e *engine.Engine) {
		e.Reads.ResolveSnapshot(stream.Name, func(snapshot read.Snapshot, err error) {
			c.Tracef("%s reader: stream %s committed_offset=%d error=%v", node.ID, stream.Name, snapshot.CommittedOffset, err)
			if err != nil {
				observation.CheckError(err)
				done(snapshot, err)
				return
			}
			observation.CheckCommittedOffset(snapshot.CommittedOffset)
			readFrom(snapshot, snapshot.Record.StartOffset)
		})
	})
}

func (c *Cluster) endStream(node *world.Node, stream *oracle.Stream, epoch protocol.Epoch, done func(error)) {
	done = c.traceRequest(node, stream, "end", stream.ObserveEnd(), done)
	c.runOnEngine(node, func(e *engine.Engine) { e.Ingest.EndStream(stream.Name, epoch, done) })
}

func (c *Cluster) deleteStream(node *world.Node, stream *oracle.Stream, epoch protocol.Epoch, done func(error)) {
	done = c.traceRequest(node, stream, "delete", stream.ObserveDelete(), done)
	c.runOnEngine(node, func(e *engine.Engine) { e.Ingest.DeleteStream(stream.Name, epoch, done) })
}

func (c *Cluster) trimStream(node *world.Node, stream *oracle.Stream, start protocol.Offset, done func(error)) {
	stream.PermitTrim(start)
	done = c.traceRequest(node, stream, "trim", func() {}, done)
	c.runOnEngine(node, func(e *engine.Engine) { e.Ingest.TrimStream(stream.Name, start, done) })
}

// traceRequest returns a completion that traces the result, and calls confirm on success.
func (c *Cluster) traceRequest(node *world.Node, stream *oracle.Stream, operation string, confirm func(), done func(error)) func(error) {
	c.Tracef("%s operator: stream %s %s", node.ID, stream.Name, operation)
	return func(err error) {
		c.Tracef("%s operator: stream %s %s error=%v", node.ID, stream.Name, operation, err)
		if err == nil {
			confirm()
		}
		done(err)
	}
}
