// Package retention decides when a sealed segment expires. Package repair enforces the decision.
//
// Invariant: the zero Policy expires nothing.
package retention

import (
	"cmp"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Policy expires a segment as soon as either limit does. A limit of 0 is disabled.
type Policy struct {
	// MaxAge counts from the confirmation of a segment on both clocks of Time, so every byte is retained at least this long.
	MaxAge time.Duration `cbor:"1,keyasint,omitempty"`
	// MaxStreamBytes expires a segment once this many sealed bytes of its stream follow it.
	MaxStreamBytes int64 `cbor:"2,keyasint,omitempty"`
}

// Time has lower bounds of two independent clocks. Only errors of both expire a segment early.
type Time struct {
	Calendar time.Time
	// Uptime advances only by elapsed monotonic time. It was equal to Calendar at its start.
	Uptime time.Time
}

// Intersect returns a policy that expires a segment only if both p and other do.
func (p Policy) Intersect(other Policy) Policy {
	return Policy{selectWeakerLimit(p.MaxAge, other.MaxAge), selectWeakerLimit(p.MaxStreamBytes, other.MaxStreamBytes)}
}

func selectWeakerLimit[T ~int64](a, b T) T {
	if a <= 0 || b <= 0 {
		return 0
	}
	return max(a, b)
}

// CanExpire reports whether any segment in [start, sealedEnd) can expire unless the stream grows.
func (p Policy) CanExpire(start, sealedEnd protocol.Offset) bool {
	return start < sealedEnd && (p.MaxAge > 0 || p.reachesSizeLimit(start, sealedEnd))
}

// GetTimeToLive returns the time until sealed expires, which is 0 if it has expired.
// expires is false if only its confirmation, or growth of the stream beyond sealedEnd, can expire it.
func (p Policy) GetTimeToLive(sealed record.Descriptor, sealedEnd protocol.Offset, now Time) (remaining time.Duration, expires bool) {
	switch {
	case p.reachesSizeLimit(sealed.End, sealedEnd):
		return 0, true
	case p.MaxAge > 0 && sealed.ConfirmedAt != 0:
		byCalendar := time.UnixMilli(sealed.ConfirmedAt).Add(p.MaxAge).Sub(now.Calendar) // S7: several sites support the start of the age.
		byUptime := time.UnixMilli(cmp.Or(sealed.ConfirmedUptime, sealed.ConfirmedAt)).Add(p.MaxAge).Sub(now.Uptime)
		return max(byCalendar, byUptime, 0), true // S7: the age has elapsed.
	default:
		return 0, false
	}
}

func (p Policy) reachesSizeLimit(start, end protocol.Offset) bool {
	return p.MaxStreamBytes > 0 && start < end && end-start >= protocol.Offset(p.MaxStreamBytes)
}
