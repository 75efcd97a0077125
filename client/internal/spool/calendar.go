package spool

import (
	"sort"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
)

// calendarStepMilliseconds exceeds the jitter of clock.Read.
const calendarStepMilliseconds = 250

// calendar converts between the clock.WriteClock and the Unix milliseconds of a spool's records. Only the calendar
// continues across a reboot. Within one boot, its steps change no chunk's time.
type calendar struct {
	clock clock.WriteClock
	// offsets is ascending. The first also applies to all earlier records.
	offsets []calendarOffset
	// savedOffset is the last of the offsets that this process has saved.
	savedOffset calendarOffset
}

// calendarOffset is the calendar minus the clock.WriteClock, for the records from start on.
type calendarOffset struct {
	start        Position
	milliseconds int64
}

func newCalendar(writeClock clock.WriteClock) calendar {
	return calendar{clock: writeClock, offsets: []calendarOffset{{0, time.Now().UnixMilli() - writeClock.ReadMilliseconds()}}}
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

// markSaved reports whether the offsets have changed since its last call.
func (c *calendar) markSaved() (hasChanged bool) {
	previous := c.savedOffset
	c.savedOffset = c.offsets[len(c.offsets)-1]
	return c.savedOffset != previous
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
