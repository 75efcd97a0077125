package ingest

import "time"

const (
	// An encoder's clock may lose one part in maxClockErrorDivisor, ten times the error of a poor crystal.
	maxClockErrorDivisor = 1000
	// maxClockMilliseconds keeps the conversion to a time.Duration from overflowing.
	maxClockMilliseconds = 1 << 42
)

// encoderClock relates the clock of a Hello, its Reports and its chunks to this node's monotonic clock.
type encoderClock struct {
	// offset is the least difference of the two clocks, as of sampledAt.
	offset, sampledAt time.Duration
	hasSample         bool
}

func isValidClock(clockMilliseconds uint64) bool {
	return clockMilliseconds > 0 && clockMilliseconds <= maxClockMilliseconds
}

// measureDelay returns how much longer than the fastest one a reading took to arrive.
func (c *encoderClock) measureDelay(clockMilliseconds uint64, now time.Duration) time.Duration {
	if !isValidClock(clockMilliseconds) {
		return 0
	}
	offset := now - time.Duration(clockMilliseconds)*time.Millisecond
	least := offset
	if c.hasSample {
		least = min(offset, c.offset+(now-c.sampledAt)/maxClockErrorDivisor)
	}
	*c = encoderClock{least, now, true}
	return offset - least
}

// measureReportDelay is like measureDelay. A clock that dates the report before earliestSendTime has lost
// time, so the measurement restarts.
func (c *encoderClock) measureReportDelay(clockMilliseconds uint64, earliestSendTime, now time.Duration) time.Duration {
	delay := c.measureDelay(clockMilliseconds, now)
	if delay > now-earliestSendTime {
		c.offset += delay
		return 0
	}
	return delay
}
