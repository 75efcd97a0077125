package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxTimestampStep is the largest step that media takes without a discontinuity flag.
	maxTimestampStep = time.Minute
	// maxChunkDuration keeps a pause from counting as the duration of the chunk after it.
	maxChunkDuration = 100 * time.Millisecond
	// minPauseMilliseconds separates two bursts of a publisher without timestamps.
	minPauseMilliseconds = 1000
	// minAnchorSpanMilliseconds limits the rolls of a publisher whose every chunk is a discontinuity.
	minAnchorSpanMilliseconds = 30_000
	// maxKnownWriteTimes bounds their memory to 10 KB.
	maxKnownWriteTimes = 256
)

// writeTime is a protocol.WriteTime with its offset and its time.
type writeTime struct {
	record.Anchor
	followsPause bool
	// maxTime, unless it is 0, is the time from the Hello. A Report can only exceed it by an unmeasured delay.
	maxTime int64
}

// anchorTracker chooses the anchors of one connection. Its times are Unix milliseconds.
type anchorTracker struct {
	// current covers the next chunk, unless it is the zero value.
	current record.Anchor
	// pending lists the anchors that no proposal has included.
	pending []record.Anchor
	// hasTimestamps is set once a chunk has had one.
	hasTimestamps bool
	// awaitsFrame is set from a discontinuity without a timestamp or keyframe, such as early tables, to the first frame.
	awaitsFrame bool
	// followsSuspension is set if this connection has sealed the previous segment, so that no anchor is lost.
	followsSuspension bool
	// previous is the last chunk, with its arrival time.
	previous record.Anchor
	// writeTimes are from the encoder, and ascending. None counts below minTime, the end of the previous session.
	writeTimes []writeTime
	minTime    int64
	// lastAnchorTime and mediaEndTime are those of the earlier chunks, of any session.
	lastAnchorTime, mediaEndTime int64

	drift  driftDetector
	shifts shiftHistory
	clock  encoderClock
}

// startAnchors continues the timeline of next, whose log ends at end, unless its session has no bytes.
func (o *Owner) startAnchors(next *record.Record, end protocol.Offset) {
	t, now := anchorTracker{mediaEndTime: next.MediaEndTime, drift: newDriftDetector(o.hello.CannotResend)}, o.service.getUnixMilliseconds()
	var last record.Anchor
	if count := len(next.Anchors); count > 0 {
		last = next.Anchors[count-1]
	}
	t.lastAnchorTime = last.Time
	if end == next.SessionStart { // T1: a new session inherits no anchor
		if t.minTime = min(findPreviousMediaEnd(*next, last, end), now); end == next.SealedEnd {
			next.Anchors = nil
		}
	} else if last.Offset >= next.SessionStart { // T1: a reconnect keeps the anchor of its own session
		t.current = last
	}
	t.addWriteTimes(max(o.hello.AckedOffset, next.SessionStart), o.hello.WriteTimes, now-(o.service.env.Now()-o.helloAt).Milliseconds())
	for index := range t.writeTimes {
		t.writeTimes[index].maxTime = t.writeTimes[index].Time
	}
	t.drift.isBacklogKnown = t.drift.isBacklogKnown || len(o.hello.WriteTimes) > 0
	if t.followsSuspension = o.isSuspended; o.isSuspended { // The reports of this connection have dated the chunks that wait.
		t.writeTimes, t.clock, t.drift.isBacklogKnown = o.anchors.writeTimes, o.anchors.clock, o.anchors.drift.isBacklogKnown
	}
	o.anchors = t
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
		if latest = min(latest, sealed.SealedAt); len(sealed.Anchors) > 0 {
			last = sealed.Anchors[len(sealed.Anchors)-1]
		}
	}
	return max(latest, last.Time)
}

// observeChunk dates a chunk. The replicas get a new anchor ahead of its chunk, because a record has it only a round trip after the commit.
func (o *Owner) observeChunk(header protocol.ChunkHeader) {
	previous := o.anchors.current
	o.anchors.shifts.dropSealed(o.chosen.SealedEnd)
	o.anchors.drift.lags.deferral.dropSealed(o.chosen.SealedEnd)
	if o.anchors.observeChunk(header, header.Offset == o.sessionStart, o.service.getUnixMilliseconds()); o.anchors.current != previous {
		o.writer.SendAnchors([]record.Anchor{o.anchors.current}) // T3: the replicas get each anchor
	}
}

// addWriteTimes keeps the times of earlier lists, which another connection may have overtaken. A list with
// room to spare withdraws the later pauses that it omits.
func (t *anchorTracker) addWriteTimes(base protocol.Offset, times []protocol.WriteTime, receivedAt int64) {
	start := base
	if len(times) > 0 {
		start += times[0].Distance
	}
	t.writeTimes = slices.DeleteFunc(t.writeTimes, func(known writeTime) bool {
		return known.Offset < max(base, t.previous.Offset) || known.followsPause && known.Offset >= start && len(times) < protocol.MaxWriteTimes-1
	})
	for _, written := range times {
		added := writeTime{record.Anchor{Offset: base + written.Distance, Time: receivedAt - int64(written.AgeMilliseconds)}, written.FollowsPause, 0}
		if index, found := slices.BinarySearchFunc(t.writeTimes, added, func(a, b writeTime) int { return cmp.Compare(a.Offset, b.Offset) }); found {
			added.maxTime = t.writeTimes[index].maxTime
			added.Time = min(added.Time, cmp.Or(added.maxTime, added.Time))
			t.writeTimes[index] = added
		} else {
			t.writeTimes = slices.Insert(t.writeTimes, index, added)
		}
	}
	t.writeTimes = t.writeTimes[:min(len(t.writeTimes), maxKnownWriteTimes)]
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
	start := arrival.Time
	for _, earlier := range []int64{t.lastAnchorTime, t.getMediaEndTime()} {
		if earlier <= start+maxLag { // T1: timelines do not overlap
			arrival.Time = max(arrival.Time, earlier)
		}
	}
	t.addAnchor(arrival)
}

// followsPause reports whether the encoder dates arrival well after its timestamp does.
func (t *anchorTracker) followsPause(arrival record.Anchor) bool {
	return slices.ContainsFunc(t.writeTimes, func(written writeTime) bool {
		return written.followsPause && written.Offset == arrival.Offset && written.Time > t.current.ConvertTimestamp(arrival.Timestamp)+maxLag/2
	})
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
	if t.current.ConvertTimestamp(first.Timestamp) < earliest-maxLag { // T1: a lost later anchor
		t.minTime, t.current = max(t.minTime, t.current.Time), record.Anchor{}
	}
}

// observeChunk takes a header as the encoder sent it. isFirst marks the start of a session or broadcast.
func (t *anchorTracker) observeChunk(header protocol.ChunkHeader, isFirst bool, now int64) {
	arrival, previous := record.Anchor{Offset: header.Offset, Timestamp: header.Timestamp, Time: now}, t.previous
	t.hasTimestamps = t.hasTimestamps || header.Timestamp != 0
	if t.interruptsLags(header, now) {
		t.correctPendingPause()
	}
	covering, step := t.current, header.Timestamp-previous.Timestamp
	if previous.Time == 0 && !t.followsSuspension {
		t.discardOutdatedAnchor(header)
	}
	switch {
	case t.current.Time == 0, header.Flags&protocol.FlagDiscontinuity != 0, previous.Time == 0 && !t.hasTimestamps,
		previous.Time != 0 && step.Abs() > maxTimestampStep, t.followsPause(arrival):
		t.anchorAtWriteTime(arrival, now)
	case isFirst, t.awaitsFrame && header.Timestamp != 0:
		t.anchorAtWriteTime(arrival, t.current.ConvertTimestamp(header.Timestamp))
	case t.hasTimestamps:
		if corrected, found := t.drift.observeChunk(t.current, arrival); found {
			t.drift.lags.deferral.addCorrection(t.current, corrected)
			t.appendAnchor(corrected)
		}
		for _, earlier := range t.drift.lags.deferral.takeBackfill(now) { // T5: a confirmed drift is backfilled
			t.shifts.corrections = record.AppendAnchor(t.shifts.corrections, earlier)
			t.appendAnchor(earlier)
		}
	case now-previous.Time >= minPauseMilliseconds:
		t.endBurst()
		t.addAnchor(arrival)
	}
	// A gap in the timestamps causes a lead too, but does not show that earlier chunks were delayed.
	if covering.Time == 0 || isFirst || t.awaitsFrame || header.Timestamp == 0 || header.Flags&protocol.FlagDiscontinuity != 0 || previous.Time != 0 && step.Abs().Milliseconds() > maxLag { // T4: a gap revokes nothing
		t.shifts, t.drift.lags.deferral.corrections = shiftHistory{}, nil
	} else {
		t.reviseShifts(covering, arrival)
	}
	t.awaitsFrame = (t.awaitsFrame || header.Flags&protocol.FlagDiscontinuity != 0) && header.Timestamp == 0 && header.Flags&protocol.FlagKeyframe == 0
	if t.previous = arrival; t.hasTimestamps {
		duration := min(max(step, 0), maxChunkDuration) // It is taken to be that of the previous chunk.
		if previous.Time == 0 {
			duration = 0
		}
		t.mediaEndTime = t.current.ConvertTimestamp(header.Timestamp + duration)
	}
}

// reviseShifts takes a chunk that continues the timeline of covering, the anchor before its arrival.
func (t *anchorTracker) reviseShifts(covering, arrival record.Anchor) {
	isCatchUpStep := t.current != covering && t.shifts.addCorrection(covering, t.current, arrival.Time)
	switch lead := t.current.ConvertTimestamp(arrival.Timestamp) - arrival.Time; {
	case t.shifts.isCatchingUp(lead, arrival.Time): // T4: a catch-up revokes shifts
		t.addAnchor(t.shifts.revokeShifts(t.current, lead, arrival.Time))
	case isCatchUpStep:
		t.appendAnchor(t.shifts.alignCorrections(t.current, arrival.Time))
	default:
		return
	}
	// Readers and recoveries add the reported anchors after the last recorded one, so one must follow those that are revoked.
	arrival.Time = t.current.ConvertTimestamp(arrival.Timestamp)
	t.appendAnchor(arrival)
}

// getMediaEndTime returns the time before which no later timeline should start. If the backlog is unknown,
// media that is ahead of its arrival may only have a late anchor, whose error must not spread.
func (t *anchorTracker) getMediaEndTime() int64 {
	if t.drift.isBacklogKnown || t.previous.Time == 0 { // T1: a late anchor delays no other
		return t.mediaEndTime
	}
	return min(t.mediaEndTime, t.previous.Time)
}

// endBurst anchors the last chunk of a publisher without timestamps.
func (t *anchorTracker) endBurst() {
	if !t.hasTimestamps && t.previous.Offset > t.current.Offset {
		t.addAnchor(t.previous)
	}
}

// addAnchor starts a timeline.
func (t *anchorTracker) addAnchor(anchor record.Anchor) {
	t.drift.lags = lagHistory{}
	t.appendAnchor(anchor)
}

func (t *anchorTracker) appendAnchor(anchor record.Anchor) {
	t.current, t.lastAnchorTime, t.pending = anchor, anchor.Time, record.AppendAnchor(t.pending, anchor)
}

// needsSegment reports that the open segment, whose anchors are chosen, is about to have no room for another.
func (t *anchorTracker) needsSegment(chosen []record.Anchor) bool {
	return t.hasTimestamps && len(chosen) >= record.MaxAnchorCount-1 && t.previous.Time-chosen[1].Time >= minAnchorSpanMilliseconds
}

// needsVersion reports an anchor that readers should not wait for until the segment is sealed.
func (t *anchorTracker) needsVersion(chosen []record.Anchor, committed protocol.Offset) bool {
	return t.hasTimestamps && len(t.pending) > 0 && t.pending[0].Offset < committed && len(chosen) < record.MaxAnchorCount
}

// moveAnchors adds the anchors of committed chunks to next. Any other offset may get another session's bytes.
func (t *anchorTracker) moveAnchors(next *record.Record, committed protocol.Offset) {
	t.endBurst()
	next.MediaEndTime = t.getMediaEndTime()
	for len(t.pending) > 0 && t.pending[0].Offset < committed {
		next.Anchors, t.pending = record.AppendAnchor(next.Anchors, t.pending[0]), t.pending[1:]
	}
}
