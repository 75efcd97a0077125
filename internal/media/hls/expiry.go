package hls

import (
	"context"
	"iter"
	"time"

	"github.com/covey-live/baton/protocol"
)

// A player compares the URL of each segment with that of its previous reload (RFC 8216, section 6.3.4).
// In a playlist without EXT-X-ENDLIST, an expiry therefore never depends on the time of the request.
const (
	// A live segment expires minValidity after the end of its period, which lasts renewalInterval.
	// Only an ended playlist lists it in a later period than its first.
	renewalInterval, minValidity = time.Hour, time.Hour
	// The segments of one phaseInterval have the same periods. The first starts one phaseInterval
	// before the earliest of them.
	phaseInterval = 10 * time.Minute

	// A growing replay can list a segment until the viewer's token expires. Its URL is valid for replayValidity
	// more, and is the same for all tokens that expire in one tokenExpiryInterval.
	replayValidity, tokenExpiryInterval = 12 * time.Hour, 12 * time.Hour
	// No player reloads an ended replay whose last segment has finishedAge. Its URLs are renewed like those
	// of a live playlist, and also last for its duration plus replayMargin, in whole hours.
	finishedAge, replayMargin = time.Hour, 30 * time.Minute
)

// URLFormatter returns the URL of segment that is valid until expiresAt.
type URLFormatter func(segment Segment, expiresAt time.Time) string

// SetViewer makes the URLs independent of the time of the request and of the active signing key.
// Without it, they are those of release 3, which the nodes of a rolling upgrade must agree on.
func (s *Selection) SetViewer(keyID string, tokenExpiresAt time.Time) {
	s.keyID = keyID
	if s.Kind == Replay {
		s.replayExpirySeconds = tokenExpiresAt.Truncate(tokenExpiryInterval).Add(tokenExpiryInterval + replayValidity).Unix()
	}
}

// GetKeyID names the key that must sign the URL of segment, or is empty for the active one. That signs
// a live segment which release 3 may have listed, so that the end of an upgrade changes no URL.
func (s *Selection) GetKeyID(segment Segment) string {
	if s.Kind == Live && !segment.hasChunkTime {
		return ""
	}
	return s.keyID
}

// expiryPolicy returns the expiry of a segment's URL.
type expiryPolicy func(Segment) time.Time

func newExpiryPolicy(now time.Time, selection Selection, isEnded bool, segments iter.Seq[Segment]) expiryPolicy {
	validity, hasViewer := minValidity, selection.keyID != ""
	if selection.Kind == Replay {
		duration, lastTime := replayMargin, int64(0)
		if isEnded || !hasViewer {
			for segment := range segments {
				duration, lastTime = duration+segment.Duration, segment.Time
			}
		}
		isFinished := isEnded && now.Sub(time.UnixMilli(lastTime)) >= finishedAge
		if hasViewer && !isFinished {
			return func(Segment) time.Time { return time.Unix(selection.replayExpirySeconds, 0) }
		}
		validity += duration.Truncate(time.Hour)
	} else if hasViewer && !isEnded {
		// Only a wrong clock of an earlier release has dated a segment after now.
		return func(segment Segment) time.Time {
			return computePeriodEnd(segment, time.UnixMilli(min(segment.Time, now.UnixMilli()))).Add(validity)
		}
	}
	return func(segment Segment) time.Time { return computePeriodEnd(segment, now).Add(validity) }
}

// computePeriodEnd returns the end of the period of segment that contains at.
func computePeriodEnd(segment Segment, at time.Time) time.Time {
	phase := time.UnixMilli(segment.Time).Truncate(phaseInterval).Add(-phaseInterval)
	shift := phase.Sub(phase.Truncate(renewalInterval))
	return at.Add(-shift).Truncate(renewalInterval).Add(shift + renewalInterval)
}

// CheckExpiry refuses a URL whose expiresAt has passed, unless its segment, at start, is within targetLookback
// of the end of an open broadcast. The live playlist of a backlog lists such URLs.
func (s *Service) CheckExpiry(ctx context.Context, stream string, start protocol.Offset, expiresAt time.Time) error {
	if s.log.GetTime().Before(expiresAt) {
		return nil
	}
	type recentSegmentsKey struct{ stream string }
	result, err := shareCall(ctx, &s.calls, recentSegmentsKey{stream}, func(ctx context.Context) (build, error) {
		return s.buildPlaylist(ctx, Selection{Stream: stream, Kind: Live}, func(Segment, time.Time) string { return "" })
	})
	if err == nil && !result.playlist.isEnded && start >= result.playlist.lookbackStart {
		return nil
	}
	return protocol.Errorf(protocol.CodeForbidden, "the segment's URL expired at %s: load the playlist again", expiresAt.UTC().Format(time.RFC3339))
}
