package record

import (
	"cmp"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

const (
	// ReplicaCount is N, the number of copies of a segment while that many sites are usable.
	ReplicaCount = 3
	// WriteQuorum is W, the number of synced copies that commit an offset.
	WriteQuorum = 2
)

// SegmentID is the revision of the record that opened the segment.
type SegmentID = Revision

// SegmentKey identifies a segment in the cluster.
type SegmentKey struct {
	Stream string    `cbor:"1,keyasint"`
	ID     SegmentID `cbor:"2,keyasint"`
}

// Compare orders keys by stream, then by ID.
func (k SegmentKey) Compare(other SegmentKey) int {
	return cmp.Or(cmp.Compare(k.Stream, other.Stream), k.ID.Compare(other.ID))
}

func (k SegmentKey) String() string { return k.Stream + "@" + k.ID.String() }

// Replica is one boot of a node that holds a segment.
type Replica struct {
	Node topology.NodeID `cbor:"1,keyasint"`
	Boot topology.BootID `cbor:"2,keyasint"`
	// FenceGeneration is the one that the boot had announced when the segment was placed (S1).
	FenceGeneration uint32 `cbor:"3,keyasint,omitempty"`
}

// GetFenceScope combines Boot and FenceGeneration. Boot IDs are random, so the sum identifies both.
func (r Replica) GetFenceScope() topology.BootID { return r.Boot + topology.BootID(r.FenceGeneration) }

// Descriptor says which offsets a segment covers and where its copies are.
type Descriptor struct {
	ID    SegmentID       `cbor:"1,keyasint"`
	Start protocol.Offset `cbor:"2,keyasint,omitempty"`
	// End is 0 while the segment is open, and above Start once it is sealed.
	End protocol.Offset `cbor:"3,keyasint,omitempty"`
	// Replicas are in distinct sites.
	// A replica of a sealed segment may hold only a prefix until repair completes it.
	Replicas []Replica `cbor:"4,keyasint,omitempty"`
	// SealedAt is the sealing node's wall clock in Unix milliseconds. No deletion depends on it.
	SealedAt int64 `cbor:"5,keyasint,omitempty"`
	// Version is 0 as sealed, and rises with each update of the descriptor register.
	Version uint64 `cbor:"6,keyasint,omitempty"`
	// Archived is set once the archive holds a verified copy.
	Archived bool `cbor:"7,keyasint,omitempty"`
	// FlagsBefore counts the flagged chunks of the stream below Start, trimmed ones included.
	FlagsBefore FlagCounts `cbor:"8,keyasint,omitempty"`
	// Owner is the node that wrote the segment for an encoder. A tail that was only copied keeps its owner.
	Owner topology.NodeID `cbor:"9,keyasint,omitempty"`
	// ConfirmedAt, if not 0, is a time in Unix milliseconds that follows the seal according to the
	// clocks of several sites. Retention by age counts from it. It is 0 in version 0.
	ConfirmedAt int64 `cbor:"20,keyasint,omitempty"`
	// ConfirmedUptime, if not 0, is an upper bound of the cluster's uptime counter at the seal, in milliseconds.
	// Retention by age counts from it too. It is 0 in version 0, and before release 5.
	ConfirmedUptime int64 `cbor:"23,keyasint,omitempty"`
	// IsAudited is set once each of Replicas has reported a complete copy. It is false in version 0.
	IsAudited bool `cbor:"21,keyasint,omitempty"`
	// ArchiveIDs identify the endpoints, with bucket and prefix, at which the object of an archived segment
	// was found. It is empty if an earlier release wrote this version.
	ArchiveIDs []uint64 `cbor:"22,keyasint,omitempty"`
	// Anchors date the chunks of a sealed segment that have no time. The first may lie below Start.
	Anchors []Anchor `cbor:"30,keyasint,omitempty"`
	// Preceding is the SealedLast of the record that opened the segment. Its time lies between those of the
	// chunks below Start and those of the later ones.
	Preceding ChunkTime `cbor:"31,keyasint,omitzero"`
}

// FlagCounts counts the chunks that carry each flag. It lets a reader number the keyframes of a
// stream without scanning it from the start.
type FlagCounts struct {
	Keyframes       uint64 `cbor:"1,keyasint,omitempty"`
	Discontinuities uint64 `cbor:"2,keyasint,omitempty"`
	Splits          uint64 `cbor:"3,keyasint,omitempty"`
}

// CountFlags counts the flags of chunks.
func CountFlags(chunks []protocol.Chunk) FlagCounts {
	var counts FlagCounts
	for _, chunk := range chunks {
		counts.Include(chunk.Flags)
	}
	return counts
}

// Include counts one more chunk.
func (c *FlagCounts) Include(flags protocol.ChunkFlags) {
	if flags&protocol.FlagKeyframe != 0 {
		c.Keyframes++
	} else if flags&protocol.FlagSplit != 0 {
		c.Splits++
	}
	if flags&protocol.FlagDiscontinuity != 0 {
		c.Discontinuities++
	}
}

// Add returns the sum of both counts.
func (c FlagCounts) Add(other FlagCounts) FlagCounts {
	return FlagCounts{c.Keyframes + other.Keyframes, c.Discontinuities + other.Discontinuities, c.Splits + other.Splits}
}

// Subtract returns the counts without other.
func (c FlagCounts) Subtract(other FlagCounts) FlagCounts {
	return FlagCounts{c.Keyframes - other.Keyframes, c.Discontinuities - other.Discontinuities, c.Splits - other.Splits}
}
