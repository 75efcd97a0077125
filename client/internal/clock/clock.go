// Package clock measures time that continues while the machine sleeps.
package clock

import (
	"sync/atomic"
	"time"
)

// Resolution is the step in which Read adds the time of a sleep.
const Resolution = 100 * time.Millisecond

// maxSpooledAge rejects a time from a calendar that was not yet set.
const maxSpooledAge = 30 * 24 * time.Hour

// Read is a monotonic clock that, unlike that of time.Now, continues while the machine sleeps.
func Read() time.Time {
	now := time.Now()
	sample := latestSample.Load()
	if sample == nil || !isSampleCurrent(now.Sub(sample.takenAt), now.Round(0).Sub(sample.takenAt)) {
		sample = &sleepSample{now, measureSleep().Round(Resolution)} // Rounding removes the jitter of two readings.
		latestSample.Store(sample)
	}
	return now.Add(sample.sleep)
}

// sleepSample spares most calls of Read the two system calls of measureSleep.
type sleepSample struct {
	takenAt time.Time
	sleep   time.Duration
}

var latestSample atomic.Pointer[sleepSample]

// isSampleCurrent takes the age of a sleepSample by the monotonic clock and by the calendar. A sleep advances only the latter.
// The limit on the age bounds the error if a step of the calendar cancels that.
func isSampleCurrent(age, calendarAge time.Duration) bool {
	return age.Abs() < time.Second && (calendarAge-age).Abs() < Resolution/10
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

var bootID, bootTime = findBoot()

// GetOrigin returns the uptime at which the clock read 0. Processes with the same id, if that is not empty, have the same uptime.
func (c WriteClock) GetOrigin() (id string, uptimeMilliseconds int64) {
	return bootID, c.origin.Sub(bootTime).Milliseconds()
}
