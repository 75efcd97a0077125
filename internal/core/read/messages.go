package read

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// subscribe starts or renews the pushes of a stream to the sender.
type subscribe struct {
	Stream string `cbor:"1,keyasint"`
	// Record is chosen and has an open segment. It saves a relay the quorum read. It
	// may be the zero value, while the sender is still reading it; only the owner then pushes.
	Record record.Record `cbor:"2,keyasint"`
	// From is the first offset of the open segment that the sender needs.
	From       protocol.Offset `cbor:"3,keyasint,omitempty"`
	IsForRelay bool            `cbor:"4,keyasint,omitempty"`
	// IsBackup asks for chunks only once the receiver owns the stream.
	IsBackup bool `cbor:"5,keyasint,omitempty"`
	// IsAnnouncement asks for no push, but makes a relay subscribe for a read that still waits for
	// the record.
	IsAnnouncement bool `cbor:"6,keyasint,omitempty"`
	// IsDirect asks for pushes without a gateway. Release 4 ignores it.
	IsDirect bool `cbor:"7,keyasint,omitempty"`
}

type unsubscribe struct {
	Stream string `cbor:"1,keyasint"`
}

// push carries the watermark of a segment, and any number of contiguous committed chunks.
// Its encoding is, big-endian: the segment's epoch (8 bytes) and version (8), the watermark (8),
// the length of the stream name (1), the name, and the chunks.
type push struct {
	key       record.SegmentKey
	watermark protocol.Offset
	chunkList
}

const pushHeaderBytes = 25

// forwardedPush is a push of origin on its way through a gateway. Its encoding is origin and destination,
// each after its length (2 bytes, big-endian), and the push.
type forwardedPush struct {
	origin, destination topology.NodeID
	push
}

// fetchRequest asks a replica for a prefix of Source, or a relay to get one. A reply without
// chunks means that the node has none, or that the relay is busy.
type fetchRequest struct {
	Source     SegmentRange `cbor:"1,keyasint"`
	IsForRelay bool         `cbor:"2,keyasint,omitempty"`
	// TransferID, if not 0, lets the node send pieces ahead of the reply, which is the last piece.
	TransferID uint64 `cbor:"3,keyasint,omitempty"`
	// IsReadAhead lets the node fail with failureReadAheadRefused.
	IsReadAhead bool    `cbor:"4,keyasint,omitempty"`
	Purpose     Purpose `cbor:"5,keyasint,omitempty"`
}

type fetchReply struct{ chunkList }

// fetchPiece carries the next chunks of a transfer or, without chunks, the cause of its failure.
// Its encoding is the transfer ID (8 bytes, big-endian), the failure (1), and the chunks.
type fetchPiece struct {
	transferID uint64
	failure    fetchFailure
	chunkList
}

const pieceHeaderBytes = 9

// pieceAck reports the arrival of the piece of a transfer that ends at End.
type pieceAck struct {
	TransferID uint64          `cbor:"1,keyasint"`
	End        protocol.Offset `cbor:"2,keyasint"`
	// QueueDelay is the longer delay of flow.Feedback, and HoldTime its hold time.
	QueueDelay time.Duration `cbor:"3,keyasint,omitempty"`
	HoldTime   time.Duration `cbor:"4,keyasint,omitempty"`
}

// cancelFetch ends a transfer whose requester no longer needs it.
type cancelFetch struct {
	TransferID uint64 `cbor:"1,keyasint"`
}

// urgentFetchRequest is a fetchRequest that is answered on the lane of live chunks.
type urgentFetchRequest fetchRequest

type urgentFetchReply struct{ chunkList }

// chunkReply is a fetchReply or an urgentFetchReply.
type chunkReply interface {
	env.Message
	getChunks() []protocol.Chunk
}

type marksRequest struct {
	Source SegmentRange `cbor:"1,keyasint"`
	// NeedsAllHeaders omits SelectMarks.
	NeedsAllHeaders bool `cbor:"2,keyasint,omitempty"`
}

// marksReply is encoded as a concatenation of chunk headers.
type marksReply struct{ marks []protocol.ChunkHeader }

// committedOffsetRequest is answered by Owner. Any other node forwards it there.
type committedOffsetRequest struct {
	Key   record.SegmentKey `cbor:"1,keyasint"`
	Owner topology.NodeID   `cbor:"2,keyasint"`
}

type committedOffsetReply struct {
	Committed protocol.Offset `cbor:"1,keyasint,omitempty"`
	IsOwned   bool            `cbor:"2,keyasint,omitempty"`
	// Key 3 is retired.
}

type listRequest ListQuery

type listReply struct {
	Streams []protocol.LiveStream `cbor:"1,keyasint,omitempty"`
	// Interrupted lists streams that may be between two owners. Only their records show whether they are live.
	Interrupted []protocol.LiveStream `cbor:"2,keyasint,omitempty"`
}

func newRoute(kind env.Kind, lane env.Lane) env.Route {
	return env.Route{Kind: kind, Lane: lane}
}

func (*subscribe) Route() env.Route              { return newRoute(100, env.LaneControl) }
func (*unsubscribe) Route() env.Route            { return newRoute(101, env.LaneControl) }
func (*push) Route() env.Route                   { return newRoute(102, env.LaneRead) }
func (*fetchRequest) Route() env.Route           { return newRoute(103, env.LaneControl) }
func (*fetchReply) Route() env.Route             { return newRoute(104, env.LaneBulk) }
func (*urgentFetchRequest) Route() env.Route     { return newRoute(105, env.LaneControl) }
func (*urgentFetchReply) Route() env.Route       { return newRoute(106, env.LaneRead) }
func (*marksRequest) Route() env.Route           { return newRoute(107, env.LaneControl) }
func (*marksReply) Route() env.Route             { return newRoute(108, env.LaneRead) }
func (*committedOffsetRequest) Route() env.Route { return newRoute(109, env.LaneControl) }
func (*committedOffsetReply) Route() env.Route   { return newRoute(110, env.LaneControl) }
func (*listRequest) Route() env.Route            { return newRoute(111, env.LaneControl) }
func (*listReply) Route() env.Route              { return newRoute(112, env.LaneControl) }
func (*fetchPiece) Route() env.Route             { return newRoute(113, env.LaneBulk) }
func (*cancelFetch) Route() env.Route            { return newRoute(114, env.LaneControl) }
func (*pieceAck) Route() env.Route               { return newRoute(115, env.LaneControl) }
func (*forwardedPush) Route() env.Route          { return newRoute(116, env.LaneRead) }

// chunkList is encoded as a concatenation of chunks. Decoding verifies their checksums and that
// they are contiguous.
type chunkList struct{ chunks []protocol.Chunk }

func (l *chunkList) getChunks() []protocol.Chunk { return l.chunks }

func (l *chunkList) CountPayloadBytes() int { return protocol.CountPayloadBytes(l.chunks) }

func (l *chunkList) AppendEncoding(buffer []byte) []byte {
	for _, chunk := range l.chunks {
		buffer = protocol.AppendChunk(buffer, chunk)
	}
	return buffer
}

func (l *chunkList) Decode(data []byte) (err error) {
	l.chunks, err = protocol.DecodeChunks(data)
	for index := 1; index < len(l.chunks); index++ {
		if offset, expected := l.chunks[index].Offset, l.chunks[index-1].End(); offset != expected {
			return fmt.Errorf("chunk %d has offset %d, expected %d", index, offset, expected)
		}
	}
	return err
}

func (p *push) AppendEncoding(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(p.key.ID.Epoch))
	buffer = binary.BigEndian.AppendUint64(buffer, p.key.ID.Version)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(p.watermark))
	buffer = append(buffer, byte(len(p.key.Stream)))
	return p.chunkList.AppendEncoding(append(buffer, p.key.Stream...))
}

func (p *push) Decode(data []byte) error {
	if len(data) < pushHeaderBytes || len(data) < pushHeaderBytes+int(data[pushHeaderBytes-1]) {
		return fmt.Errorf("push of %d bytes ends within its header", len(data))
	}
	nameEnd := pushHeaderBytes + int(data[pushHeaderBytes-1])
	p.key.ID.Epoch = protocol.Epoch(binary.BigEndian.Uint64(data))
	p.key.ID.Version = binary.BigEndian.Uint64(data[8:])
	p.watermark = protocol.Offset(binary.BigEndian.Uint64(data[16:]))
	p.key.Stream = string(data[pushHeaderBytes:nameEnd])
	return p.chunkList.Decode(data[nameEnd:])
}

func (p *forwardedPush) AppendEncoding(buffer []byte) []byte {
	for _, node := range []topology.NodeID{p.origin, p.destination} {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(node))), node...)
	}
	return p.push.AppendEncoding(buffer)
}

func (p *forwardedPush) Decode(data []byte) error {
	for _, node := range []*topology.NodeID{&p.origin, &p.destination} {
		if len(data) < 2 || len(data) < 2+int(binary.BigEndian.Uint16(data)) {
			return fmt.Errorf("forwarded push ends within a node ID: remaining_bytes=%d", len(data))
		}
		end := 2 + int(binary.BigEndian.Uint16(data))
		*node, data = topology.NodeID(data[2:end]), data[end:]
	}
	return p.push.Decode(data)
}

func (p *fetchPiece) AppendEncoding(buffer []byte) []byte {
	return p.chunkList.AppendEncoding(append(binary.BigEndian.AppendUint64(buffer, p.transferID), byte(p.failure)))
}

func (p *fetchPiece) Decode(data []byte) error {
	if len(data) < pieceHeaderBytes {
		return fmt.Errorf("piece of %d bytes ends within its header", len(data))
	}
	p.transferID, p.failure = binary.BigEndian.Uint64(data), fetchFailure(data[pieceHeaderBytes-1])
	return p.chunkList.Decode(data[pieceHeaderBytes:])
}

func (r *marksReply) AppendEncoding(buffer []byte) []byte {
	for _, mark := range r.marks {
		buffer = protocol.AppendChunkHeader(buffer, mark)
	}
	return buffer
}

func (r *marksReply) Decode(data []byte) error {
	for len(data) > 0 {
		mark, err := protocol.DecodeChunkHeader(data)
		if err != nil {
			return err
		}
		r.marks, data = append(r.marks, mark), data[mark.CountEncodedBytes():]
	}
	return nil
}
