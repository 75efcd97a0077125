package spool

import (
	"sort"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
)

// calendarStepMilliseconds exceeds the jitter of clock.Read.
const calendarStepMilliseconds = 250

// calendar converts between the clock.WriteClock and the Unix milliseconds of a spool's records. Only the calendar
// continues across a reboot. Within one process, its steps change no chunk's time.
type calendar struct {
	clock clock.WriteClock
	// offsets is ascending. The first is that of this process's start, and applies to the records of earlier ones.
	offsets []calendarOffset
}

// calendarOffset is the calendar minus the clock.WriteClock, for the records from start on.
type calendarOffset struct {
	start        Position
	milliseconds int64
}

func newCalendar(writeClock clock.WriteClock) calendar {
	return calendar{writeClock, []calendarOffset{{0, time.Now().UnixMilli() - writeClock.ReadMilliseconds()}}}
}

// convertToCalendar returns the time to store in the record at start, which replaces any later ones.
func (c *calendar) convertToCalendar(start Position, reading int64, now time.Time) int64 {
	c.offsets = c.offsets[:c.findOffset(start)+1]
	offset := c.offsets[len(c.offsets)-1].milliseconds
	if current := now.UnixMilli() - c.clock.ReadMilliseconds(); max(current-offset, offset-current) > calendarStepMilliseconds {
		c.offsets, offset = append(c.offsets, calendarOffset{start, current}), current
	}
	if reading == 0 {
		return 0
	}
	return reading + offset
}

// convertToClock returns the reading for the record at start, or 0 if its time is absent or too old.
func (c *calendar) convertToClock(start Position, stored int64) int64 {
	reading := stored - c.offsets[c.findOffset(start)].milliseconds
	if stored == 0 || reading < 0 {
		return 0
	}
	return min(reading, c.clock.ReadMilliseconds())
}

func (c *calendar) findOffset(start Position) int {
	return sort.Search(len(c.offsets), func(index int) bool { return c.offsets[index].start > start }) - 1
}
