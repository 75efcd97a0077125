package segment

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Times is what a successor needs of the times of a segment's chunks (T2).
type Times struct {
	// First is the time of the first chunk of the segment's own epoch, which follows any copied tail.
	First int64            `cbor:"1,keyasint,omitempty"`
	Last  record.ChunkTime `cbor:"2,keyasint,omitzero"`
}

// include takes the next chunk of the segment id.
func (t *Times) include(header protocol.ChunkHeader, id record.SegmentID) {
	if t.First == 0 && header.Epoch == id.Epoch {
		t.First = header.Time
	}
	t.Last = record.GetChunkTime(header)
}

// FindLastBelow describes the segment's chunk that ends at end, if there is one. It returns fallback unless a reply ends there too.
func (r *Recovery) FindLastBelow(end protocol.Offset, fallback record.ChunkTime) record.ChunkTime {
	if end == r.segment.Start {
		return record.ChunkTime{}
	}
	for _, reply := range r.replies {
		if reply != nil && reply.End == end {
			return reply.Times.Last
		}
	}
	return fallback
}
