package ingest

import (
	"cmp"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// anchorTracker approximates the times of one epoch's chunks with anchors, until the cluster has release 4 (T3).
type anchorTracker struct {
	// current covers the next chunk, unless it is the zero value.
	current record.Anchor
	// pending lists the anchors that no proposal has included.
	pending []record.Anchor
	// last is the latest chunk, unless that is stored with its time.
	last record.Anchor
}

// inheritAnchors returns what the anchors of next show of the last chunk of its log, which ends at end.
func (t *anchorTracker) inheritAnchors(next *record.Record, end protocol.Offset, now int64) record.ChunkTime {
	var last record.Anchor
	if count := len(next.Anchors); count > 0 {
		last = next.Anchors[count-1]
	}
	if end > next.SessionStart && last.Offset >= next.SessionStart { // A reconnect keeps the anchor.
		t.current = last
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

// observeChunk takes a header with the time that the chunk is stored without.
func (t *anchorTracker) observeChunk(header protocol.ChunkHeader) {
	chunk := record.Anchor{Offset: header.Offset, Timestamp: header.Timestamp, Time: header.Time}
	deviation := header.Time - t.current.ConvertTimestamp(header.Timestamp)
	startsTimeline := t.current.Time == 0 || header.Flags&protocol.FlagDiscontinuity != 0 || t.current.Timestamp == 0 && header.Timestamp != 0
	if startsTimeline || max(deviation, -deviation) > maxTimeLagMilliseconds {
		t.endBurst()
		t.addAnchor(chunk)
	}
	t.last = chunk
}

// endAnchors precedes the first chunk that is stored with its time.
func (t *anchorTracker) endAnchors() {
	t.endBurst()
	t.last = record.Anchor{}
}

// endBurst anchors the last chunk of a publisher without timestamps, so that no later pause is interpolated.
func (t *anchorTracker) endBurst() {
	if t.last.Timestamp == 0 && t.last.Offset > t.current.Offset {
		t.addAnchor(t.last)
	}
}

func (t *anchorTracker) addAnchor(anchor record.Anchor) {
	t.current, t.pending = anchor, record.AppendAnchor(t.pending, anchor)
}

// needsVersion reports an anchor that readers should not wait for until the segment is sealed.
func (t *anchorTracker) needsVersion(chosen []record.Anchor, committed protocol.Offset) bool {
	return len(t.pending) > 0 && t.current.Timestamp != 0 && t.pending[0].Offset < committed && len(chosen) < record.MaxAnchorCount
}

// moveAnchors adds the anchors of committed chunks to next. Any other offset may get another session's bytes.
func (t *anchorTracker) moveAnchors(next *record.Record, committed protocol.Offset) {
	t.endBurst()
	next.MediaEndTime = cmp.Or(t.last.Time, next.MediaEndTime)
	for len(t.pending) > 0 && t.pending[0].Offset < committed {
		next.Anchors, t.pending = record.AppendAnchor(next.Anchors, t.pending[0]), t.pending[1:]
	}
}
