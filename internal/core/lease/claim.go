package lease

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Claim says on whose behalf a Prepare runs, so that acceptors can refuse an obsolete one (L4).
// Each kind of request has a constructor. The zero value is never refused.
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
	// StreamEpoch, if not 0, is refused by the record of a live log that has seen a higher epoch of its stream.
	StreamEpoch protocol.Epoch `cbor:"80,keyasint,omitempty"`
}

// NewReconnectClaim returns the claim of a session that has resumed before. keyGeneration is 0 without a stream key.
func NewReconnectClaim(session record.SessionID, attempt uint32, tokenEpoch protocol.Epoch, keyGeneration uint64) Claim {
	return Claim{Session: session, Attempt: attempt, TokenEpoch: tokenEpoch, KeyGeneration: keyGeneration}
}

// NewSessionClaim is NewReconnectClaim for a token that precedes the first Resume of its session.
func NewSessionClaim(session record.SessionID, attempt uint32, tokenEpoch protocol.Epoch, keyGeneration uint64) Claim {
	claim := NewReconnectClaim(session, attempt, tokenEpoch, keyGeneration)
	claim.HasPrecedence = true
	return claim
}

// NewConditionalClaim returns the claim of a change that applies only to the record observed: an expiry,
// a timeout, a trim, a correction or a write-back.
func NewConditionalClaim(observed record.Revision) Claim { return Claim{Observed: &observed} }

// NewEndClaim returns the claim of an end or a deletion. maxSessionEpoch is 0 for one without a condition.
func NewEndClaim(maxSessionEpoch protocol.Epoch) Claim {
	return Claim{MaxSessionEpoch: maxSessionEpoch, HasPrecedence: true}
}

// NewEmptySessionEndClaim is NewEndClaim for a request that precedes the first byte of the session of sessionEpoch.
func NewEmptySessionEndClaim(sessionEpoch protocol.Epoch) Claim {
	claim := NewEndClaim(sessionEpoch)
	claim.RequiresEmptySession = true
	return claim
}

// NewKeyResetClaim returns the claim of a reset that revokes the stream keys below minGeneration.
func NewKeyResetClaim(minGeneration uint64) Claim {
	return Claim{KeyGeneration: minGeneration - 1, HasPrecedence: true}
}

// NewLiveLogClaim returns the claim with which an epoch of a stream takes over or fences its live log.
func NewLiveLogClaim(streamEpoch protocol.Epoch) Claim { return Claim{StreamEpoch: streamEpoch} }

// IsNewSession reports a result of NewSessionClaim.
func (c Claim) IsNewSession() bool { return c.HasPrecedence && c.Session != 0 }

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
	case c.HasRevokedKey(stored): // G4: refuse a revoked key
		return true
	case c.StreamEpoch != 0:
		return stored.Live.StreamEpoch > c.StreamEpoch // V1: refuse an earlier epoch of the stream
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
