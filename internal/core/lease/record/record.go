// Package record defines the lease record of a stream and the descriptors of its segments.
//
// Values are immutable once they are proposed, sent or passed to a callback: change a copy.
// The CBOR keys are part of the disk and wire formats; never reuse one.
package record

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

// Revision orders the records of one stream. The zero value precedes every record.
type Revision struct {
	Epoch   protocol.Epoch `cbor:"1,keyasint,omitempty"`
	Version uint64         `cbor:"2,keyasint,omitempty"`
}

// Compare orders revisions by epoch, then by version.
func (r Revision) Compare(other Revision) int {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.Version, other.Version))
}

// IsAfter reports whether r is higher than other.
func (r Revision) IsAfter(other Revision) bool { return r.Compare(other) > 0 }

func (r Revision) String() string { return fmt.Sprintf("%d.%d", r.Epoch, r.Version) }

// SessionID identifies one encoder's unbroken byte sequence. It is random; 0 means no session.
type SessionID uint64

// SessionAttributes are stored with a session for the layers above the log.
type SessionAttributes struct {
	// ReconnectWindow, if not 0, ends the stream once it has been disconnected for this long.
	ReconnectWindow time.Duration `cbor:"1,keyasint,omitempty"`
	// Annotation is opaque to the log.
	Annotation []byte `cbor:"2,keyasint,omitempty"`
	// KeyGeneration is that of the encoder's stream key, or 0 if it has a token.
	KeyGeneration uint64 `cbor:"10,keyasint,omitempty"`
}

// Record says who owns a stream and which segments make up its log.
// The zero value is the record of a stream that never existed.
type Record struct {
	Revision Revision `cbor:"1,keyasint"`
	// Owner is the node that serves, or last served, an encoder. A node that only seals leaves it.
	Owner   topology.NodeID `cbor:"2,keyasint,omitempty"`
	Session SessionID       `cbor:"3,keyasint,omitempty"`
	Attempt uint32          `cbor:"4,keyasint,omitempty"`
	// SessionStart is the offset of the first byte of Session.
	SessionStart protocol.Offset   `cbor:"5,keyasint,omitempty"`
	Attributes   SessionAttributes `cbor:"6,keyasint,omitempty"`
	Ended        bool              `cbor:"7,keyasint,omitempty"`
	// Deleted implies Ended, and StartOffset == SealedEnd.
	Deleted bool `cbor:"8,keyasint,omitempty"`
	// StartOffset is the first retained offset. It never decreases.
	StartOffset protocol.Offset `cbor:"9,keyasint,omitempty"`
	// SealedEnd is the end of the last sealed segment, and the start of Open.
	SealedEnd protocol.Offset `cbor:"10,keyasint,omitempty"`
	Open      *Descriptor     `cbor:"11,keyasint,omitempty"`
	// Sealed lists the latest sealed segments, contiguous up to SealedEnd. Earlier ones are in
	// descriptor registers. Where a segment is in both, the register has the current replicas.
	Sealed []Descriptor `cbor:"12,keyasint,omitempty"`
	// ProposedAt is the proposer's estimate of the time, in Unix milliseconds. No safety rule reads it.
	ProposedAt int64 `cbor:"13,keyasint,omitempty"`
	// SealedFlags counts the flagged chunks below SealedEnd.
	SealedFlags FlagCounts `cbor:"14,keyasint,omitempty"`
	// SealedLast is that of the chunk that ends at SealedEnd. A deletion clears it. If a recovery knows only
	// the chunk that starts there, as the first of a tail, it is that one's.
	SealedLast ChunkTime `cbor:"32,keyasint,omitzero"`
	// Anchors date the chunks from SealedEnd on that have no time. The first may lie below it.
	Anchors []Anchor `cbor:"30,keyasint,omitempty"`
	// MediaEndTime is when the last chunk without a time that an owner has recorded ends, in Unix milliseconds, or 0.
	MediaEndTime int64 `cbor:"41,keyasint,omitempty"`
	// Connections lists the latest ones, ascending.
	Connections []Connection `cbor:"31,keyasint,omitempty"`
	// SessionEpoch is the epoch in which the latest session began, or resumed after a timeout. It stays
	// when Session is cleared.
	SessionEpoch protocol.Epoch `cbor:"15,keyasint,omitempty"`
	// History is nil in the record of a node without broadcasts. Use GetHistory.
	History *History `cbor:"20,keyasint,omitempty"`
	// IsTimedOut ends the stream for readers, but lets Session resume. A node that does not know the
	// field sees a disconnected stream.
	IsTimedOut bool `cbor:"21,keyasint,omitempty"`
	// MinKeyGeneration is the generation after the latest reset or deletion. Use GetMinKeyGeneration.
	MinKeyGeneration uint64 `cbor:"50,keyasint,omitempty"`
	// DeletionEpoch is the epoch of the latest deletion that did not repeat another.
	DeletionEpoch protocol.Epoch `cbor:"51,keyasint,omitempty"`
	// AwaitsFirstByte is set if no broadcast has been open since SessionEpoch, as far as History shows.
	AwaitsFirstByte bool `cbor:"52,keyasint,omitempty"`
	// HasDataLoss is set if no replica had some committed bytes of Session when their segment was sealed.
	HasDataLoss bool `cbor:"53,keyasint,omitempty"`
	// MinTokenEpoch is set by a conditional takeover, such as an expiry or a timeout. Use GetMinTokenEpoch.
	MinTokenEpoch *protocol.Epoch `cbor:"74,keyasint,omitzero"`
	// LiveLogs lists, ascending, those of the stream's live-first sessions. Only the last can be open.
	LiveLogs []LiveLog `cbor:"80,keyasint,omitempty"`
	// Live is set in the record of a live log.
	Live LiveState `cbor:"81,keyasint,omitzero"`
}

// HasEmptySessionAt reports whether no broadcast has been open since SessionEpoch, if the log reaches end.
func (r Record) HasEmptySessionAt(end protocol.Offset) bool {
	return r.AwaitsFirstByte && !r.GetHistory().OmitsBytes(end)
}

// GetConditionEpoch returns the epoch that names this state in an end or deletion, if the log reaches
// end. A session's first byte takes no epoch, so the epoch below SessionEpoch stands for the time before it.
func (r Record) GetConditionEpoch(end protocol.Offset) protocol.Epoch {
	if r.HasEmptySessionAt(end) && !r.HasEnded() {
		return r.SessionEpoch - 1
	}
	return r.Revision.Epoch
}

// GetMinKeyGeneration returns the generation below which this record refuses stream keys. A record that
// release 1 or 2 stored has no MinKeyGeneration, so the key's own register remains the lasting revocation.
func (r Record) GetMinKeyGeneration() uint64 {
	return max(r.MinKeyGeneration, r.Attributes.KeyGeneration)
}

// GetMinTokenEpoch returns the epoch below which a new session's token is obsolete (L4): at least that of the
// latest takeover for an encoder, an end, a deletion or a key reset.
func (r Record) GetMinTokenEpoch() protocol.Epoch {
	if r.MinTokenEpoch != nil {
		return *r.MinTokenEpoch
	}
	return r.Revision.Epoch
}

// Exists reports whether the stream ever had an owner.
func (r Record) Exists() bool { return r.Revision.Epoch != 0 }

// HasClosedSegment reports whether this record, if chosen, shows that the segment is not open and
// never will be: it is sealed, or it was abandoned. All earlier segments are then closed too.
func (r Record) HasClosedSegment(id SegmentID) bool {
	return !id.IsAfter(r.Revision) && (r.Open == nil || r.Open.ID.IsAfter(id))
}

// SealOpenSegment closes the open segment at end. flags counts its chunks below end.
// A segment sealed at its start gets no descriptor, since the next one has the same start.
func (r *Record) SealOpenSegment(end protocol.Offset, flags FlagCounts, now time.Time) {
	sealed := *r.Open
	r.Open = nil
	if end > sealed.Start {
		sealed.End, sealed.SealedAt = end, now.UnixMilli()
		sealed.Anchors, r.Anchors = splitAnchors(r.Anchors, end)
		if end >= r.SessionStart { // No anchor dates a later session.
			r.Anchors = r.Anchors[CountAnchorsBelow(r.Anchors, r.SessionStart):]
		}
		r.Sealed = append(slices.Clip(r.Sealed), sealed)
		r.SealedEnd, r.SealedFlags = end, r.SealedFlags.Add(flags)
	}
}

// SetSealedLast follows SealOpenSegment. last is the zero value if that segment is empty, or ends without a time.
func (r *Record) SetSealedLast(last ChunkTime) {
	if last.Time != 0 {
		r.SealedLast, r.Anchors, r.MediaEndTime = last, nil, 0
	}
}

// OpenSegment starts a segment at SealedEnd, with the record's revision and owner.
func (r *Record) OpenSegment(replicas []Replica) {
	r.Open = &Descriptor{ID: r.Revision, Start: r.SealedEnd, Replicas: replicas, FlagsBefore: r.SealedFlags, Preceding: r.SealedLast, Owner: r.Owner}
}

// DropSealedThrough removes from Sealed the descriptors that end at or below end.
func (r *Record) DropSealedThrough(end protocol.Offset) {
	for len(r.Sealed) > 0 && r.Sealed[0].End <= end {
		r.Sealed = r.Sealed[1:]
	}
}

// Trim raises StartOffset to start, but not into the open segment.
func (r *Record) Trim(start protocol.Offset) {
	r.StartOffset = max(r.StartOffset, min(start, r.SealedEnd))
	r.DropSealedThrough(r.StartOffset)
}
