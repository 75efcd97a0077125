package oracle

import (
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// segmentWrites is what has been sent under one segment ID.
type segmentWrites struct {
	writer env.Sender
	start  protocol.Offset
	// sentEnds has the end of the last chunk sent to each replica.
	sentEnds map[topology.NodeID]protocol.Offset
	headers  map[protocol.Offset]protocol.ChunkHeader
}

// checkSegmentID fails if an append shows that a second writer uses a segment ID. Replicas would
// drop its chunks as duplicates, and it would count their acks of the first writer's chunks.
// A writer sends each chunk to a replica at most once, so even an equal chunk shows a second one.
func (o *Oracle) checkSegmentID(packet world.Packet) {
	sent, isAppend := packet.Message.(*segment.Append)
	if !isAppend {
		return
	}
	writes, found := o.segmentWrites[sent.Key]
	if !found {
		writes = segmentWrites{packet.From, sent.Start, map[topology.NodeID]protocol.Offset{}, map[protocol.Offset]protocol.ChunkHeader{}}
		o.segmentWrites[sent.Key] = writes
	}
	if packet.From != writes.writer || sent.Start != writes.start {
		Failf(Fencing, "segment ID %v is reused: %v started it at offset %d, and %v at %d", sent.Key, writes.writer, writes.start, packet.From, sent.Start)
	}
	for _, chunk := range sent.Chunks {
		if chunk.Offset < writes.sentEnds[packet.To] {
			Failf(Fencing, "segment ID %v is reused: offset %d is sent to %s again", sent.Key, chunk.Offset, packet.To)
		}
		if first, found := writes.headers[chunk.Offset]; found && first != chunk.ChunkHeader {
			Failf(Fencing, "segment ID %v is reused: it has the chunks %+v and %+v", sent.Key, first, chunk.ChunkHeader)
		}
		writes.sentEnds[packet.To], writes.headers[chunk.Offset] = chunk.End(), chunk.ChunkHeader
	}
}
