package hls

import (
	"context"
	"iter"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// A shared URL expires minValidity after the end of its current period, which lasts renewalInterval.
	renewalInterval, minValidity = time.Hour, time.Hour
	// The segments of one phaseInterval have the same periods. The first starts one phaseInterval before the
	// earliest of them, so all live viewers of a segment get one URL, and renewals are spread over the hour.
	phaseInterval = 10 * time.Minute

	// In release 4, the URLs of a growing replay last replayValidity longer than the tokenExpiryInterval of the viewer's token.
	replayValidity, tokenExpiryInterval = 12 * time.Hour, 12 * time.Hour
	// Those of an ended replay whose last segment has finishedAge also last for its duration plus replayMargin, in whole hours.
	finishedAge, replayMargin = time.Hour, 30 * time.Minute
)

// Phase is the start of the periods of a segment's shared URL within the hour, in phaseIntervals.
type Phase int

// ComputePhase returns the phase of the segment that starts at segmentTime.
func ComputePhase(segmentTime time.Time) Phase {
	start := segmentTime.Add(-phaseInterval)
	return Phase(start.Sub(start.Truncate(renewalInterval)) / phaseInterval)
}

// ComputeExpiry returns the expiry of the shared URL that a viewer gets at now.
func (p Phase) ComputeExpiry(now time.Time) time.Time {
	shift := time.Duration(p) * phaseInterval
	return now.Add(-shift).Truncate(renewalInterval).Add(shift + renewalInterval + minValidity)
}

// URLFormatter returns the URL of segment. sharedExpiry is the zero time unless the selection lists shared URLs.
type URLFormatter func(segment Segment, sharedExpiry time.Time) string

// ListSharedURLs makes the playlist list the URLs of release 4, whose nodes accept no others. They are equal
// on both releases, because a player compares them between reloads (RFC 8216, section 6.3.4).
func (s *Selection) ListSharedURLs(tokenExpiresAt time.Time) {
	s.hasSharedURLs = true
	if s.Kind == Replay {
		s.replayExpirySeconds = tokenExpiresAt.Truncate(tokenExpiryInterval).Add(tokenExpiryInterval + replayValidity).Unix()
	}
}

// newExpiryPolicy returns the function that computes the sharedExpiry of a URLFormatter.
func newExpiryPolicy(now time.Time, selection Selection, isEnded bool, segments iter.Seq[Segment]) func(Segment) time.Time {
	if !selection.hasSharedURLs {
		return func(Segment) time.Time { return time.Time{} }
	}
	var extension time.Duration
	if selection.Kind == Replay {
		duration, lastTime := replayMargin, int64(0)
		for segment := range segments {
			duration, lastTime = duration+segment.Duration, segment.Time
		}
		if !isEnded || now.Sub(time.UnixMilli(lastTime)) < finishedAge {
			return func(Segment) time.Time { return time.Unix(selection.replayExpirySeconds, 0) }
		}
		extension = duration.Truncate(time.Hour)
	}
	return func(segment Segment) time.Time {
		return ComputePhase(time.UnixMilli(segment.Time)).ComputeExpiry(now).Add(extension)
	}
}

// CheckRetention fails if the segment at start was deleted or trimmed more than maxSnapshotAge ago. It reads no chunk.
func (s *Service) CheckRetention(ctx context.Context, stream string, start protocol.Offset) error {
	l := s.newLookup(ctx, byteRange{stream, start, start})
	if l.err == nil && start < l.snapshot.Record.StartOffset {
		return protocol.Errorf(protocol.CodeOffsetTrimmed, "offset %d of stream %q is no longer retained: start_offset=%d", start, stream, l.snapshot.Record.StartOffset)
	}
	return l.err
}
