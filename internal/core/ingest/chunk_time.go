package ingest

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// maxTimeLagMilliseconds is how far a chunk's time may precede its receipt. Within that range times follow the
// timestamps, so that a short stall leaves no gap in the dates of a playlist, on which players fail.
const maxTimeLagMilliseconds = 5000

// unknownTimestamp stands for that of a previous chunk that has neither a time nor an anchor.
const unknownTimestamp = -1

// chunkTimes is the state with which an Owner dates the chunks of one epoch. Times are Unix milliseconds.
type chunkTimes struct {
	// previous is that of the log's last chunk, even if that is stored without a time.
	previous record.ChunkTime
	// first is the stored time of the epoch's first chunk.
	first int64
	// datedEnd is the end of the chunks that a preempted epoch has dated. They keep their times.
	datedEnd protocol.Offset
}

// computeChunkTime implements T1 for a chunk that was received at about receivedAt, and at latest at the latest.
func computeChunkTime(previous record.ChunkTime, header protocol.ChunkHeader, receivedAt, latest int64) int64 {
	chunkTime := previous.Time + header.Timestamp.Milliseconds() - previous.Timestamp.Milliseconds()
	continuesTimeline := header.Timestamp != 0 && previous.Timestamp != unknownTimestamp && header.Flags&protocol.FlagDiscontinuity == 0
	if !continuesTimeline || chunkTime < receivedAt-maxTimeLagMilliseconds { // T1: at most 5 s before the receipt
		chunkTime = receivedAt
	}
	chunkTime = min(chunkTime, latest)      // T1: never after the receipt
	return max(chunkTime, previous.Time, 1) // T1: never decreases
}

// startTimes continues the times of next, the first record of an epoch, whose log ends at end.
func (o *Owner) startTimes(next *record.Record, end protocol.Offset) {
	last := next.SealedLast // T2: the record has the last sealed chunk
	if end > next.SealedEnd {
		last = o.takeover.recovered.Times.Last // T2: a tail follows it
	}
	if last.Time == 0 {
		last = inheritAnchors(next, end, o.service.getUnixMilliseconds())
	}
	o.times = chunkTimes{previous: last, datedEnd: o.times.datedEnd}
	if !o.chosen.Exists() {
		o.receipts.helloOffset = max(o.hello.AckedOffset, next.SessionStart)
	}
}

// assignTime returns the time to store for the log's next chunk. header has the
// encoder's write clock, and as its Time the latest at which it can have been received.
func (o *Owner) assignTime(header protocol.ChunkHeader) int64 {
	t, latest := &o.times, header.Time
	if header.Offset >= t.datedEnd {
		backlog := o.receipts.estimateBacklog(header, o.service.env.Now())
		header.Time = computeChunkTime(t.previous, header, latest-backlog, latest)
		o.receipts.limitBacklog(latest - header.Time)
	}
	t.previous = record.GetChunkTime(header)
	if header.Offset == o.resumeOffset {
		t.first = header.Time
	}
	return header.Time
}
