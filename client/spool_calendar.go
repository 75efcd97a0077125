package client

import (
	"sort"
	"time"
)

// calendarStepMilliseconds exceeds the jitter of readClock.
const calendarStepMilliseconds = 250

// spoolCalendar converts between the writeClock and the Unix milliseconds of a spool's records. Only the calendar
// continues across a reboot. Within one process, its steps change no chunk's time.
type spoolCalendar struct {
	clock writeClock
	// offsets is ascending. The first is that of this process's start, and applies to the records of earlier ones.
	offsets []calendarOffset
}

// calendarOffset is the calendar minus the writeClock, for the records from start on.
type calendarOffset struct {
	start        position
	milliseconds int64
}

func newSpoolCalendar(clock writeClock) spoolCalendar {
	return spoolCalendar{clock, []calendarOffset{{0, time.Now().UnixMilli() - clock.readMilliseconds()}}}
}

// convertToCalendar returns the time to store in the record at start, which replaces any later ones.
func (c *spoolCalendar) convertToCalendar(start position, reading int64, now time.Time) int64 {
	c.offsets = c.offsets[:c.findOffset(start)+1]
	offset := c.offsets[len(c.offsets)-1].milliseconds
	if current := now.UnixMilli() - c.clock.readMilliseconds(); max(current-offset, offset-current) > calendarStepMilliseconds {
		c.offsets, offset = append(c.offsets, calendarOffset{start, current}), current
	}
	if reading == 0 {
		return 0
	}
	return reading + offset
}

// convertToClock returns the reading for the record at start, or 0 if its time is absent or too old.
func (c *spoolCalendar) convertToClock(start position, stored int64) int64 {
	reading := stored - c.offsets[c.findOffset(start)].milliseconds
	if stored == 0 || reading < 0 {
		return 0
	}
	return min(reading, c.clock.readMilliseconds())
}

func (c *spoolCalendar) findOffset(start position) int {
	return sort.Search(len(c.offsets), func(index int) bool { return c.offsets[index].start > start }) - 1
}
