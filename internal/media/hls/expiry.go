package hls

import (
	"iter"
	"time"
)

const (
	// renewalInterval is the period at which a segment gets a new URL.
	renewalInterval = time.Hour
	// The segments of one phaseInterval are renewed together. Their first period starts one phaseInterval
	// before the earliest of them, so a URL is constant from 10 minutes before its time to 40 minutes after.
	phaseInterval = 10 * time.Minute
	// minValidity is the least time for which a listed URL stays valid. A replay adds its duration, in
	// whole hours so that a growing one keeps its URLs, and at least replayMargin remains for pauses.
	minValidity  = time.Hour
	replayMargin = 30 * time.Minute
)

// URLFormatter returns the URL of segment that is valid until expiresAt.
type URLFormatter func(segment Segment, expiresAt time.Time) string

// expiryPolicy makes a URL depend only on its segment, the time and the length of the playlist, so that
// viewers and nodes share it.
type expiryPolicy struct {
	now      time.Time
	validity time.Duration
}

func newExpiryPolicy(now time.Time, kind Kind, segments iter.Seq[Segment]) expiryPolicy {
	var duration time.Duration
	if kind == Replay {
		for segment := range segments {
			duration += segment.Duration
		}
	}
	return expiryPolicy{now, minValidity + (duration + replayMargin).Truncate(time.Hour)}
}

// getExpiry returns the end of the segment's current period, plus the validity.
func (p expiryPolicy) getExpiry(segment Segment) time.Time {
	phase := time.UnixMilli(segment.Time).Truncate(phaseInterval).Add(-phaseInterval)
	shift := phase.Sub(phase.Truncate(renewalInterval))
	return p.now.Add(-shift).Truncate(renewalInterval).Add(shift + renewalInterval + p.validity)
}
