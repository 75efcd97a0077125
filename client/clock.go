package client

import "time"

// maxSpooledAge rejects a time from a calendar that was not yet set.
const maxSpooledAge = 30 * 24 * time.Hour

// readClock is a monotonic clock that, unlike that of time.Now, continues while the machine sleeps.
func readClock() time.Time {
	return time.Now().Add(measureSleep().Round(writeMarkInterval)) // Rounding removes the jitter of two readings.
}

// measureAge takes a result of readClock.
func measureAge(since time.Time) time.Duration { return readClock().Sub(since) }

// writeClock is the clock of protocol.Hello.ClockMilliseconds. A Publisher keeps its reading in the Time of each chunk.
type writeClock struct{ origin time.Time }

// newWriteClock returns a clock that is positive for every chunk that a spool can date.
func newWriteClock() writeClock { return writeClock{readClock().Add(-maxSpooledAge - time.Second)} }

func (c writeClock) readMilliseconds() int64 { return measureAge(c.origin).Milliseconds() }

// convertMilliseconds returns the result of readClock at the time of a reading.
func (c writeClock) convertMilliseconds(reading int64) time.Time {
	return c.origin.Add(time.Duration(reading) * time.Millisecond)
}
