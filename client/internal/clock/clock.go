// Package clock measures time that continues while the machine sleeps.
package clock

import "time"

// Resolution is the step in which Read adds the time of a sleep.
const Resolution = 100 * time.Millisecond

// maxSpooledAge rejects a time from a calendar that was not yet set.
const maxSpooledAge = 30 * 24 * time.Hour

// Read is a monotonic clock that, unlike that of time.Now, continues while the machine sleeps.
func Read() time.Time {
	return time.Now().Add(measureSleep().Round(Resolution)) // Rounding removes the jitter of two readings.
}

// MeasureAge takes a result of Read.
func MeasureAge(since time.Time) time.Duration { return Read().Sub(since) }

// WriteClock is the clock of protocol.Hello.ClockMilliseconds. A Publisher keeps its reading in the Time of each chunk.
type WriteClock struct{ origin time.Time }

// NewWriteClock returns a clock that is positive for every chunk that a spool can date.
func NewWriteClock() WriteClock { return WriteClock{Read().Add(-maxSpooledAge - time.Second)} }

func (c WriteClock) ReadMilliseconds() int64 { return MeasureAge(c.origin).Milliseconds() }

// ConvertMilliseconds returns the result of Read at the time of a reading.
func (c WriteClock) ConvertMilliseconds(reading int64) time.Time {
	return c.origin.Add(time.Duration(reading) * time.Millisecond)
}
