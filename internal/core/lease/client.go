package lease

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Claim says on whose behalf a Prepare runs, so that acceptors can refuse an obsolete one (L4).
// The zero value is never refused.
type Claim struct {
	// Session, if not 0, is refused by a record that has another session and an epoch above
	// TokenEpoch, or the same session and an attempt above Attempt.
	Session    record.SessionID `cbor:"1,keyasint,omitempty"`
	Attempt    uint32           `cbor:"2,keyasint,omitempty"`
	TokenEpoch protocol.Epoch   `cbor:"3,keyasint,omitempty"`
	// Observed, if not nil, is refused by a record with a higher revision. An expiry sets it.
	Observed *record.Revision `cbor:"4,keyasint,omitempty"`
	// MaxSessionEpoch, if not 0, is refused by a record whose latest session began at a higher
	// epoch. An end or a deletion sets it.
	MaxSessionEpoch protocol.Epoch `cbor:"5,keyasint,omitempty"`
	// KeyGeneration, if not 0, is also refused by a record that has revoked that stream key. A session
	// with a key sets it, and so does the reset of that key.
	KeyGeneration uint64 `cbor:"20,keyasint,omitempty"`
	// RequiresEmptySession, with MaxSessionEpoch, is also refused once the session of that epoch has a broadcast.
	RequiresEmptySession bool `cbor:"21,keyasint,omitempty"`
	// HasPrecedence marks a claim that displaces the publisher, whose reconnect must not preempt it (L7).
	HasPrecedence bool `cbor:"22,keyasint,omitempty"`
	// IsTentative, with HasPrecedence, makes nobody yield yet. A new session fences nothing before it has
	// a majority, and would otherwise keep its precedence at a minority after a refusal.
	IsTentative bool `cbor:"23,keyasint,omitempty"`
	// FirstTokenEpoch is set for a token that precedes the session's first Resume. Unlike TokenEpoch it is never
	// raised. A record of another session does not refuse it after only conditional takeovers.
	FirstTokenEpoch protocol.Epoch `cbor:"74,keyasint,omitempty"`
}

// HasRevokedKey reports whether stored refuses KeyGeneration.
func (c Claim) HasRevokedKey(stored record.Record) bool {
	return c.KeyGeneration != 0 && c.KeyGeneration < stored.GetMinKeyGeneration()
}

// MissesFirstByte reports whether RequiresEmptySession is violated, if the log of stored reaches end.
func (c Claim) MissesFirstByte(stored record.Record, end protocol.Offset) bool {
	return c.RequiresEmptySession && stored.SessionEpoch == c.MaxSessionEpoch && !stored.HasEmptySessionAt(end)
}

// IsRefusedBy reports whether stored makes the claim obsolete (L4).
func (c Claim) IsRefusedBy(stored record.Record) bool {
	switch {
	case c.HasRevokedKey(stored): // K4: refuse a revoked key
		return true
	case c.Observed != nil:
		return stored.Revision.IsAfter(*c.Observed)
	case c.MaxSessionEpoch != 0:
		return stored.SessionEpoch > c.MaxSessionEpoch || c.MissesFirstByte(stored, stored.GetHistory().Offset)
	case c.Session == 0:
		return false
	case c.Session == stored.Session:
		return stored.Attempt > c.Attempt
	case c.FirstTokenEpoch >= stored.GetMinTokenEpoch(): // L4: a seal replaces no session
		return false
	default:
		return stored.Revision.Epoch > c.TokenEpoch
	}
}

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
	// ReadHighest is like Read, but never waits for further replies that could confirm the record.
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
