package ingest

import (
	"cmp"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// inheritAnchors returns what the anchors of next show of the last chunk of its log, which ends at end
// and was stored without a time.
func inheritAnchors(next *record.Record, end protocol.Offset, now int64) record.ChunkTime {
	var last record.Anchor
	if count := len(next.Anchors); count > 0 {
		last = next.Anchors[count-1]
	}
	if end > next.SessionStart && last.Offset >= next.SessionStart { // A reconnect keeps the anchor.
		return record.ChunkTime{Time: last.Time, Timestamp: last.Timestamp}
	}
	mediaEnd := min(findPreviousMediaEnd(*next, last, end), now)
	if end == next.SealedEnd {
		next.Anchors = nil
	}
	return record.ChunkTime{Time: mediaEnd, Timestamp: unknownTimestamp}
}

// findPreviousMediaEnd returns the time at which the log of next, which has the anchor last, reached end.
// A timeout, a trim or an end does not raise it.
func findPreviousMediaEnd(next record.Record, last record.Anchor, end protocol.Offset) int64 {
	if end == next.StartOffset {
		return 0
	}
	latest := min(cmp.Or(next.MediaEndTime, next.ProposedAt), next.ProposedAt)
	if count := len(next.Sealed); count > 0 && end == next.SealedEnd {
		sealed := next.Sealed[count-1]
		latest = min(latest, sealed.SealedAt)
		if len(sealed.Anchors) > 0 {
			last = sealed.Anchors[len(sealed.Anchors)-1]
		}
	}
	return max(latest, last.Time)
}
