package repair

import (
	"fmt"
	"slices"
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

// serveSalvage runs on every node, because no member tells a lost node of its declaration.
func (s *Service) serveSalvage(_ env.Sender, request *salvageRequest, respond func(*salvageReply)) {
	if request.From >= request.End {
		respond(&salvageReply{})
		return
	}
	s.node.Chunks.Read(request.Key, request.From, request.End, batchBytes, func(chunks []protocol.Chunk, _ error) { respond(&salvageReply{chunks}) })
}

// salvageChunks has the callbacks of read.Service.FetchChunks.
func (s *Service) salvageChunks(node topology.NodeID, request *salvageRequest, onPiece func([]protocol.Chunk, func()), done func(error)) {
	env.Call(s.env.Router, node, request, salvageTimeout, func(_ env.Sender, reply *salvageReply, err error) {
		if err == nil {
			err = reply.checkRange(request)
		}
		if err == nil {
			onPiece(reply.chunks, func() {})
		}
		done(err)
	})
}

// lostNodeProbe is what a coordinator knows about a lost node whose data is not repaired.
type lostNodeProbe struct {
	isRunning bool
	// boot answered the latest probe, or is 0.
	boot topology.BootID
}

// probeLostNodes contacts no lost node until a scan finds an unrecoverable segment.
func (s *Service) probeLostNodes() {
	hasUnrecoverable := slices.ContainsFunc(s.shards, shardState.hasUnrecoverableSegment)
	for _, node := range s.env.Topology.Map().Nodes {
		switch probe := s.lostNodeProbes[node.ID]; {
		case !node.IsUnrepaired():
			delete(s.lostNodeProbes, node.ID)
		case !probe.isRunning && (hasUnrecoverable || probe.boot != 0):
			s.probeLostNode(node.ID, probe.boot)
		}
	}
}

func (s *Service) probeLostNode(node topology.NodeID, previousBoot topology.BootID) {
	s.lostNodeProbes[node] = lostNodeProbe{isRunning: true, boot: previousBoot}
	timeout := queryTimeout
	if previousBoot != 0 { // The reply waits behind salvaged chunks.
		timeout = salvageTimeout
	}
	env.Call(s.env.Router, node, &salvageRequest{}, timeout, func(from env.Sender, _ *salvageReply, _ error) {
		s.lostNodeProbes[node] = lostNodeProbe{boot: from.Boot}
		if from.Boot == 0 || from.Boot == previousBoot {
			return
		}
		s.env.Logger.Warn("a node that was declared lost is running; repair reads the segments without a complete copy from it", "lost_node", node)
		for shardIndex := range s.shards {
			if shard := &s.shards[shardIndex]; shard.hasUnrecoverableSegment() || shard.running != nil {
				shard.invalidate()
			}
		}
	})
}

// listSalvageSources returns the lost replicas that answer probes, if the segment has no complete copy.
func (s *Service) listSalvageSources(audited auditedSegment) (nodes []topology.NodeID) {
	for _, replica := range audited.Replicas {
		if audited.lacksCompleteCopy() && s.lostNodeProbes[replica.Node].boot != 0 {
			nodes = append(nodes, replica.Node)
		}
	}
	return nodes
}
