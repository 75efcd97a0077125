package lease

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Outcome is the result of one round of votes.
type Outcome uint8

const (
	// NoQuorum means that too few acceptors answered in time. An Accept may still take effect.
	NoQuorum Outcome = iota
	// Granted means that a majority promised the epoch, or that the record is chosen.
	Granted
	// Preempted means that acceptors declined, and that a higher epoch may succeed.
	Preempted
	// Refused means that the highest record among a majority's replies refuses the claim.
	Refused
)

// Vote is the result of Client.Prepare or Client.Accept.
type Vote struct {
	Outcome Outcome
	// Record is the highest record among the replies to a Prepare.
	Record record.Record
	// Promised is the highest promise among the replies.
	Promised protocol.Epoch
	// IsFinal is set with Refused if the replies confirm that Record is chosen (L3).
	IsFinal bool
}

// Snapshot is what a majority of acceptors reports about a stream.
type Snapshot struct {
	// Record is the highest record among the replies.
	Record record.Record
	// Promised is the highest promise among the replies.
	Promised protocol.Epoch
	// IsChosen reports that L3 confirms Record, or that a majority has no record.
	IsChosen bool
}

// Client runs quorum operations on the registers of streams. Each round retransmits until it is
// decided or RoundTimeout passes, which slow disks extend to slowRoundTimeout. An operation on a record
// is one round, and one on descriptors is a few. Each calls done exactly once, in a later event.
// Errors have protocol.CodeNoQuorum unless stated otherwise.
type Client interface {
	// Prepare asks for promises of epoch (L1, L4).
	Prepare(stream string, epoch protocol.Epoch, claim Claim, done func(Vote))
	// Accept proposes a record under an epoch that Prepare granted (L2). It may be repeated.
	Accept(stream string, proposal record.Record, done func(Vote))
	// Read asks a majority for the record, and changes no promise.
	Read(stream string, done func(Snapshot, error))
	// ReadMajority is like Read, but never waits for further replies that could confirm the record.
	ReadMajority(stream string, done func(Snapshot, error))
	// ReadHighest returns only the record of ReadMajority.
	ReadHighest(stream string, done func(record.Record, error))
	// ReadNearest returns the record of the first acceptor that replies, which may be outdated.
	ReadNearest(stream string, done func(record.Record, error))
	// Watch passes chosen records of the stream to observer, in rising order, as acceptors report
	// them. It may skip records, the latest one too if L3 cannot confirm it.
	Watch(stream string, observer func(record.Record)) (cancel func())

	// CreateDescriptor moves a sealed descriptor of a chosen record to its register, if that is
	// absent. After a nil error the register has a chosen value.
	CreateDescriptor(stream string, sealed record.Descriptor, done func(error))
	// SwapDescriptor replaces version next.Version-1 of a descriptor with next. The error has
	// protocol.CodeConflict if the register holds another value or is trimmed; next may have been
	// chosen and replaced in between.
	SwapDescriptor(stream string, next record.Descriptor, done func(error))
	// ListDescriptors returns, ascending, the chosen values of the first maxCount descriptor
	// registers that end above from.
	ListDescriptors(stream string, from protocol.Offset, maxCount int, done func([]record.Descriptor, error))
	// ListDescriptorsBefore returns, ascending, the chosen values of the last maxCount descriptor
	// registers that start below end.
	ListDescriptorsBefore(stream string, end protocol.Offset, maxCount int, done func([]record.Descriptor, error))
	// TrimDescriptors permanently deletes the descriptor registers that end at or below start,
	// which must be the StartOffset of a chosen record. A later CreateDescriptor of one has no effect.
	TrimDescriptors(stream string, start protocol.Offset, done func(error))
}
