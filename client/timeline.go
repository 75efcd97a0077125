package client

import (
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// minHiddenPause is the loss of media time against the clock that the node should correct.
	minHiddenPause = 2 * time.Second
	// An input that gains catchUpTolerance afterwards was only delayed. A pause is listed once it has had that long to do so.
	catchUpTolerance = time.Second
	// maxLinkStall is the longest silence that an SRT connection survives.
	maxLinkStall = 10 * time.Second
)

// timeline finds the chunks that their timestamps cannot date. The node sees only arrivals, which a
// backlog delays, so it needs the write times of those.
type timeline struct {
	// origin is the clock reading for timestamp 0, as of the last mark or a later, earlier write.
	origin        time.Time
	lastTimestamp time.Duration
	// blockedDuration is the part of the input's lag that a full buffer or a saturated link has caused. It is a backlog, and no pause.
	blockedDuration time.Duration
	// marks is ascending, and may begin with acked ones.
	marks []timeMark
}

// timeMark is a first chunk, a first timestamp, a discontinuity, or the end of a pause that the timestamps omit, as after a sleep of the machine.
type timeMark struct {
	start position
	// writtenAt is a result of readClock.
	writtenAt    time.Time
	followsPause bool
	// previousOrigin is that of the chunks before the mark. It is set only for a pause or discontinuity of this process.
	previousOrigin time.Time
}

// getLastMark returns the zero value if there is none.
func (t *timeline) getLastMark() (last timeMark) {
	if len(t.marks) > 0 {
		last = t.marks[len(t.marks)-1]
	}
	return last
}

// findRecordingTime excludes a delay of the input from the write time of the chunk at start.
func (t *timeline) findRecordingTime(start position, written writeMark) time.Time {
	origin := t.origin
	if index := slices.IndexFunc(t.marks, func(mark timeMark) bool { return mark.start > start && !mark.previousOrigin.IsZero() }); index >= 0 {
		origin = t.marks[index].previousOrigin
	}
	if recordedAt := origin.Add(written.timestamp); written.timestamp != 0 && written.writtenAt.Sub(recordedAt) > catchUpTolerance {
		return recordedAt
	}
	return written.writtenAt
}

func (t *timeline) addChunk(header protocol.ChunkHeader, writtenAt time.Time, acked position) {
	origin := writtenAt.Add(-header.Timestamp)
	for len(t.marks) > 0 && t.marks[0].start < acked {
		t.marks = t.marks[1:]
	}
	startsTimestamps := t.lastTimestamp == 0 && header.Timestamp != 0
	if t.lastTimestamp = header.Timestamp; header.Flags&protocol.FlagDiscontinuity != 0 || t.origin.IsZero() {
		t.origin, t.marks = origin, append(t.marks, timeMark{header.Offset, writtenAt, false, t.origin})
		return
	}
	for last := len(t.marks) - 1; last >= 0 && t.marks[last].followsPause && !t.marks[last].previousOrigin.IsZero() && t.origin.Sub(origin) > catchUpTolerance; last-- {
		t.origin, t.marks = t.marks[last].previousOrigin, t.marks[:last]
	}
	lag := origin.Sub(t.origin)
	switch t.blockedDuration = min(t.blockedDuration, max(lag, 0)); {
	case lag < -catchUpTolerance || header.Timestamp == 0:
		t.origin = origin
	case lag-t.blockedDuration > minHiddenPause:
		t.origin, t.marks = origin, append(t.marks, timeMark{header.Offset, writtenAt, true, t.origin})
		return
	}
	if startsTimestamps {
		t.marks = append(t.marks, timeMark{start: header.Offset, writtenAt: writtenAt})
	}
}

// withdrawPauses counts the pauses of up to maxLinkStall that ended after since as a backlog.
func (t *timeline) withdrawPauses(since time.Time) {
	for mark := t.getLastMark(); mark.followsPause && t.origin.Sub(mark.previousOrigin) <= maxLinkStall && mark.writtenAt.After(since); mark = t.getLastMark() {
		t.blockedDuration += t.origin.Sub(mark.previousOrigin)
		t.origin, t.marks = mark.previousOrigin, t.marks[:len(t.marks)-1]
	}
}

// readClock is a monotonic clock that, unlike that of time.Now, continues while the machine sleeps.
func readClock() time.Time {
	return time.Now().Add(measureSleep().Round(writeMarkInterval)) // Rounding removes the jitter of two readings.
}

// measureAge takes a result of readClock.
func measureAge(since time.Time) time.Duration { return readClock().Sub(since) }
