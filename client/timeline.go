package client

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// minHiddenPause is the loss of media time against the clock that the node should correct.
	minHiddenPause = 2 * time.Second
	// An input that gains catchUpTolerance afterwards was only delayed. A pause is listed once it has had that long to do so.
	catchUpTolerance = time.Second
)

// timeline finds the chunks that their timestamps cannot date. The node sees only arrivals, which a
// backlog delays, so it needs the write times of those.
type timeline struct {
	// origin is the clock reading for timestamp 0, as of the last mark or a later, earlier write.
	origin        time.Time
	lastTimestamp time.Duration
	// marks is ascending, and may begin with acked ones.
	marks []timeMark
}

// timeMark is a first chunk, a first timestamp, a discontinuity, or the end of a pause that the timestamps omit, as after a sleep of the machine.
type timeMark struct {
	start position
	// writtenAt is a result of readClock.
	writtenAt    time.Time
	followsPause bool
	// originBeforePause is set only for a pause of this process.
	originBeforePause time.Time
}

// getLastMark returns the zero value if there is none.
func (t *timeline) getLastMark() (last timeMark) {
	if len(t.marks) > 0 {
		last = t.marks[len(t.marks)-1]
	}
	return last
}

func (t *timeline) addChunk(header protocol.ChunkHeader, writtenAt time.Time, acked position) {
	origin := writtenAt.Add(-header.Timestamp)
	for len(t.marks) > 0 && t.marks[0].start < acked {
		t.marks = t.marks[1:]
	}
	startsTimestamps := t.lastTimestamp == 0 && header.Timestamp != 0
	if t.lastTimestamp = header.Timestamp; header.Flags&protocol.FlagDiscontinuity != 0 || t.origin.IsZero() {
		t.origin, t.marks = origin, append(t.marks, timeMark{start: header.Offset, writtenAt: writtenAt})
		return
	}
	for last := len(t.marks) - 1; last >= 0 && !t.marks[last].originBeforePause.IsZero() && t.origin.Sub(origin) > catchUpTolerance; last-- {
		t.origin, t.marks = t.marks[last].originBeforePause, t.marks[:last]
	}
	switch lag := origin.Sub(t.origin); {
	case lag < -catchUpTolerance || header.Timestamp == 0:
		t.origin = origin
	case lag > minHiddenPause:
		t.origin, t.marks = origin, append(t.marks, timeMark{header.Offset, writtenAt, true, t.origin})
		return
	}
	if startsTimestamps {
		t.marks = append(t.marks, timeMark{start: header.Offset, writtenAt: writtenAt})
	}
}

// readClock is a monotonic clock that, unlike that of time.Now, continues while the machine sleeps.
func readClock() time.Time {
	return time.Now().Add(measureSleep().Round(writeMarkInterval)) // Rounding removes the jitter of two readings.
}

// measureAge takes a result of readClock.
func measureAge(since time.Time) time.Duration { return readClock().Sub(since) }
