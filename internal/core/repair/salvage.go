package repair

import (
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// A salvage (D3) reads a sealed segment that has no complete copy from a lost node that its descriptor still
// lists. That node only answers salvageRequest, and its own copy never counts.

// salvageTimeout allows for a batch on a link that the throttle has filled.
const salvageTimeout = 15 * time.Second

// salvageRequest asks for a prefix of the chunks in [From, End). An empty range only probes the receiver.
type salvageRequest struct {
	Key  record.SegmentKey `cbor:"1,keyasint"`
	From protocol.Offset   `cbor:"2,keyasint,omitempty"`
	End  protocol.Offset   `cbor:"3,keyasint,omitempty"`
}

// salvageReply is encoded as a concatenation of chunks. Decoding verifies their checksums.
type salvageReply struct{ chunks []protocol.Chunk }

func (*salvageRequest) Route() env.Route {
	return env.Route{Kind: 140, Lane: env.LaneControl, IsSalvage: true}
}

func (*salvageReply) Route() env.Route {
	return env.Route{Kind: 141, Lane: env.LaneBulk, IsSalvage: true}
}

func (r *salvageReply) CountPayloadBytes() int { return protocol.CountPayloadBytes(r.chunks) }

func (r *salvageReply) AppendEncoding(buffer []byte) []byte {
	for _, chunk := range r.chunks {
		buffer = protocol.AppendChunk(buffer, chunk)
	}
	return buffer
}

func (r *salvageReply) Decode(data []byte) (err error) {
	r.chunks, err = protocol.DecodeChunks(data)
	return err
}

// checkRange fails unless the reply has contiguous chunks, from the one with request.From, that all start before request.End.
func (r *salvageReply) checkRange(request *salvageRequest) error {
	if len(r.chunks) == 0 || r.chunks[0].Offset > request.From || r.chunks[0].End() <= request.From {
		return fmt.Errorf("no chunk has offset %d", request.From)
	}
	for index, chunk := range r.chunks[1:] {
		if expected := r.chunks[index].End(); chunk.Offset != expected || chunk.Offset >= request.End {
			return fmt.Errorf("a chunk has offset %d, expected %d and below %d", chunk.Offset, expected, request.End)
		}
	}
	return nil
}

// RequestSalvage lets repair read from the lost ones among nodes for SalvageLifetime.
func (s *Service) RequestSalvage(nodes []topology.NodeID, done func(error)) {
	s.counter.pollBacklogs(s.listReachableNodes(), &backlogRequest{SalvagedNodes: nodes}, func(clusterBacklog) { done(nil) })
}

// serveSalvage runs on every node, because no member tells a lost node of its declaration.
func (r *replicaServer) serveSalvage(_ env.Sender, request *salvageRequest, respond func(*salvageReply)) {
	if request.From >= request.End {
		respond(&salvageReply{})
		return
	}
	r.node.Chunks.Read(request.Key, request.From, request.End, batchBytes, func(chunks []protocol.Chunk, _ error) { respond(&salvageReply{chunks}) })
}

// salvageChunks has the callbacks of read.Service.FetchChunks.
func (r *replicaServer) salvageChunks(node topology.NodeID, request *salvageRequest, onPiece func([]protocol.Chunk, func()), done func(error)) {
	env.Call(r.env.Router, node, request, salvageTimeout, func(_ env.Sender, reply *salvageReply, err error) {
		if err == nil {
			err = reply.checkRange(request)
		}
		if err == nil {
			onPiece(reply.chunks, func() {})
		}
		done(err)
	})
}
