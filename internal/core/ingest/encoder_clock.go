package ingest

import "time"

const (
	// An encoder's clock may lose one part in maxClockErrorDivisor, ten times the error of a poor crystal.
	maxClockErrorDivisor = 1000
	// maxClockMilliseconds keeps the conversion to a time.Duration from overflowing.
	maxClockMilliseconds = 1 << 42
)

// encoderClock relates protocol.Report.ClockMilliseconds to this node's monotonic clock.
type encoderClock struct {
	// offset is the least difference of the two clocks, as of sampledAt.
	offset, sampledAt time.Duration
	hasSample         bool
}

// measureDelay returns how much longer than the fastest one a report was in transit.
// A clock that dates the report before earliestSendTime has lost time, so the measurement restarts.
func (c *encoderClock) measureDelay(clockMilliseconds uint64, earliestSendTime, now time.Duration) time.Duration {
	if clockMilliseconds == 0 || clockMilliseconds > maxClockMilliseconds {
		return 0
	}
	offset := now - time.Duration(clockMilliseconds)*time.Millisecond
	least := offset
	if c.hasSample {
		least = min(offset, c.offset+(now-c.sampledAt)/maxClockErrorDivisor)
	}
	if offset-least > now-earliestSendTime {
		least = offset
	}
	*c = encoderClock{least, now, true}
	return offset - least
}
