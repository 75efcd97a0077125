package ingest

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

// receiptEstimator finds how long before its arrival the publisher received a chunk. That is measured for a
// chunk with a write clock, and otherwise estimated from the reported backlog. Ages are in milliseconds.
type receiptEstimator struct {
	clock encoderClock
	// hasWriteClock is set if the Hello had a clock. Other encoders may have any value in the field.
	hasWriteClock bool
	// report is the latest one, which was sent at reportedAt.
	report     protocol.Report
	reportedAt time.Duration
	// backlog is the estimated age of a chunk without a write clock.
	backlog int64
	// writeTimes is the latest list, which was sent at listedAt. Its base is reportOffset, or helloOffset for a Hello's.
	writeTimes                []protocol.WriteTime
	listedAt                  time.Duration
	helloOffset, reportOffset protocol.Offset
	isListFromReport          bool
}

func (e *receiptEstimator) applyHello(hello Hello, now time.Duration) {
	e.clock.measureDelay(hello.ClockMilliseconds, now)
	e.hasWriteClock, e.writeTimes, e.listedAt = e.clock.hasSample, hello.WriteTimes, now
	if len(hello.WriteTimes) > 0 {
		e.backlog = int64(hello.WriteTimes[0].AgeMilliseconds)
	}
}

// applyReport takes a report that was in transit for at least minDelay, and not sent before earliestSendTime.
func (e *receiptEstimator) applyReport(report *protocol.Report, minDelay, earliestSendTime, now time.Duration) {
	delay := max(minDelay, e.clock.measureReportDelay(report.ClockMilliseconds, earliestSendTime, now))
	e.report, e.reportedAt = *report, now-delay
	e.backlog = int64(min(report.BacklogMilliseconds, protocol.MaxAgeMilliseconds)) + delay.Milliseconds()
	if len(report.WriteTimes) > 0 {
		e.writeTimes, e.listedAt, e.reportOffset, e.isListFromReport = report.WriteTimes, now-delay, report.AckedOffset, true
	}
}

func (e *receiptEstimator) isMeasured(header protocol.ChunkHeader) bool {
	return e.hasWriteClock && isValidClock(header.GetWriteClock())
}

// measureAge returns the age of a chunk that arrives now, or 0 if it has no write clock.
func (e *receiptEstimator) measureAge(header protocol.ChunkHeader, now time.Duration) int64 {
	if !e.isMeasured(header) {
		return 0
	}
	return min(e.clock.measureDelay(header.GetWriteClock(), now).Milliseconds(), protocol.MaxAgeMilliseconds) // T1: the write clock
}

// estimateBacklog returns the age of a chunk that has no write clock, and 0 for any other.
func (e *receiptEstimator) estimateBacklog(header protocol.ChunkHeader, now time.Duration) int64 {
	if e.isMeasured(header) {
		return 0
	}
	if header.Timestamp == 0 && header.Flags&protocol.FlagKeyframe == 0 { // T1: a chunk without a timestamp
		e.backlog = e.interpolateAge(header.Offset, now)
	}
	base := e.helloOffset
	if e.isListFromReport {
		base = e.reportOffset
	}
	for _, written := range e.writeTimes {
		if base+written.Distance == header.Offset { // T1: a listed chunk has its own age
			e.backlog = int64(written.AgeMilliseconds) + (now - e.listedAt).Milliseconds()
		}
	}
	return e.backlog // T1: the reported backlog
}

// interpolateAge takes the reported backlog to have been written at a constant rate. It returns 0 outside that range.
func (e *receiptEstimator) interpolateAge(offset protocol.Offset, now time.Duration) int64 {
	distance := uint64(offset - e.report.AckedOffset)
	if distance >= e.report.BacklogBytes {
		return 0
	}
	laterShare := 1 - float64(distance)/float64(e.report.BacklogBytes)
	return int64(laterShare*float64(min(e.report.BacklogMilliseconds, protocol.MaxAgeMilliseconds))) + (now - e.reportedAt).Milliseconds()
}

// limitBacklog follows a chunk whose time precedes its arrival by lag.
func (e *receiptEstimator) limitBacklog(lag int64) { e.backlog = min(e.backlog, max(lag, 0)) }
