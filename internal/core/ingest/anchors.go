package ingest

import (
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxTimestampStep is the largest step that media takes without a discontinuity flag.
	maxTimestampStep = time.Minute
	// minPauseMilliseconds separates two bursts of a publisher without timestamps.
	minPauseMilliseconds = 1000
	// The lag of a chunk is its arrival time minus its time. That of a backlog rises or falls. If the least
	// lag of two windows in a row is the same and beyond maxLagMilliseconds, the media clock has drifted.
	lagWindowMilliseconds = 30_000
	maxLagMilliseconds    = 2000
	maxLagChange          = maxLagMilliseconds / 4
)

// anchorTracker chooses the anchors of one connection. Its times are Unix milliseconds.
type anchorTracker struct {
	// current covers the next chunk, unless it is the zero value.
	current record.Anchor
	// pending lists the anchors that no proposal has included.
	pending []record.Anchor
	// hasTimestamps is set once a chunk has had one.
	hasTimestamps bool
	// previous is the last chunk, with its arrival time.
	previous record.Anchor
	// writeTimes are the latest from the encoder. None counts below minTime, the last change before the session.
	writeTimes []record.Anchor
	minTime    int64

	windowStart, minLag, previousMinLag int64
}

// startAnchors continues the timeline of next, whose log ends at end, unless its session has no bytes.
func (o *Owner) startAnchors(next *record.Record, end protocol.Offset) {
	t, now := anchorTracker{}, o.service.getUnixMilliseconds()
	if end == next.SessionStart { // T1: a new session inherits no anchor
		if t.minTime = min(next.ProposedAt, now); end == next.SealedEnd {
			next.Anchors = nil
		}
	} else if count := len(next.Anchors); count > 0 { // T1: a reconnect keeps the anchor
		t.current = next.Anchors[count-1]
	}
	t.setWriteTimes(max(o.hello.AckedOffset, next.SessionStart), o.hello.WriteTimes, now-(o.service.env.Now()-o.helloAt).Milliseconds())
	o.anchors = t
}

func (t *anchorTracker) setWriteTimes(base protocol.Offset, times []protocol.WriteTime, receivedAt int64) {
	t.writeTimes = t.writeTimes[:0]
	for _, written := range times {
		t.writeTimes = append(t.writeTimes, record.Anchor{Offset: base + written.Distance, Time: receivedAt - int64(written.AgeMilliseconds)})
	}
}

// anchorAtWriteTime anchors a chunk at the time that the encoder gave it, or else at fallback.
func (t *anchorTracker) anchorAtWriteTime(arrival record.Anchor, fallback int64) {
	// Without an anchor, the chunks since the acked offset are only those in flight when an owner was lost.
	isFirstAnchor := t.current.Time == 0
	for _, written := range t.writeTimes {
		if isFirstAnchor && written.Offset < arrival.Offset || written.Offset == arrival.Offset { // T1: the encoder's age
			fallback = written.Time
		}
	}
	arrival.Time = min(arrival.Time, max(fallback, t.minTime, t.current.Time)) // T1: anchors ascend
	t.addAnchor(arrival)
}

// discardOutdatedAnchor detects a discontinuity whose owner was lost before it recorded the anchor: the
// inherited one then dates a connection's first chunk before an earlier chunk.
func (t *anchorTracker) discardOutdatedAnchor(first protocol.ChunkHeader) {
	earliest := t.current.Time
	for _, written := range t.writeTimes {
		if written.Offset <= first.Offset {
			earliest = max(earliest, written.Time)
		}
	}
	if t.current.ConvertTimestamp(first.Timestamp) < earliest-maxLagMilliseconds { // T1: a lost later anchor
		t.minTime, t.current = max(t.minTime, t.current.Time), record.Anchor{}
	}
}

// observeChunk takes a header as the encoder sent it. isFirst marks the start of a session or broadcast.
func (t *anchorTracker) observeChunk(header protocol.ChunkHeader, isFirst bool, now int64) {
	arrival, previous := record.Anchor{Offset: header.Offset, Timestamp: header.Timestamp, Time: now}, t.previous
	t.hasTimestamps = t.hasTimestamps || header.Timestamp != 0
	if previous.Time == 0 {
		t.discardOutdatedAnchor(header)
	}
	switch {
	case t.current.Time == 0, header.Flags&protocol.FlagDiscontinuity != 0, previous.Time == 0 && !t.hasTimestamps,
		previous.Time != 0 && (header.Timestamp-previous.Timestamp).Abs() > maxTimestampStep:
		t.anchorAtWriteTime(arrival, now)
	case isFirst:
		t.anchorAtWriteTime(arrival, t.current.ConvertTimestamp(header.Timestamp))
	case t.hasTimestamps:
		t.correctDrift(arrival)
	case now-previous.Time >= minPauseMilliseconds:
		t.endBurst()
		t.addAnchor(arrival)
	}
	t.previous = arrival
}

// endBurst anchors the last chunk of a publisher without timestamps.
func (t *anchorTracker) endBurst() {
	if !t.hasTimestamps && t.previous.Offset > t.current.Offset {
		t.addAnchor(t.previous)
	}
}

func (t *anchorTracker) correctDrift(arrival record.Anchor) {
	lag := arrival.Time - t.current.ConvertTimestamp(arrival.Timestamp)
	if arrival.Time-t.windowStart < lagWindowMilliseconds {
		t.minLag = min(t.minLag, lag)
		return
	}
	isNear := func(a, b, tolerance int64) bool { return max(a-b, b-a) <= tolerance }
	if !isNear(t.minLag, 0, maxLagMilliseconds) && isNear(t.minLag, t.previousMinLag, maxLagChange) { // T2: only a constant lag
		arrival.Time -= max(lag-t.minLag, 0)
		t.addAnchor(arrival)
		return
	}
	t.windowStart, t.previousMinLag, t.minLag = arrival.Time, t.minLag, lag
}

func (t *anchorTracker) addAnchor(anchor record.Anchor) {
	t.current, t.pending = anchor, record.AppendAnchor(t.pending, anchor)
	t.windowStart, t.minLag, t.previousMinLag = 0, 0, 0
}

// needsVersion reports an anchor that readers should not wait for until the segment is sealed.
func (t *anchorTracker) needsVersion(chosen []record.Anchor, committed protocol.Offset) bool {
	return t.hasTimestamps && len(t.pending) > 0 && t.pending[0].Offset < committed && len(chosen) < record.MaxAnchorCount
}

// moveAnchors adds the anchors of committed chunks to next. Any other offset may get another session's bytes.
func (t *anchorTracker) moveAnchors(next *record.Record, committed protocol.Offset) {
	t.endBurst()
	for len(t.pending) > 0 && t.pending[0].Offset < committed {
		next.Anchors, t.pending = record.AppendAnchor(next.Anchors, t.pending[0]), t.pending[1:]
	}
}
