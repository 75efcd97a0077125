package spool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/clock"
)

func TestCalendarStepChangesNoTimeWithinAProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calendar := newCalendar(clock.NewWriteClock())
		var readings, stored []int64
		for index, calendarError := range []time.Duration{0, -20 * 365 * 24 * time.Hour, time.Hour, 0} {
			time.Sleep(time.Second)
			readings = append(readings, calendar.clock.ReadMilliseconds())
			stored = append(stored, calendar.convertToCalendar(Position(index), readings[index], time.Now().Add(calendarError)))
			require.Equal(t, time.Now().Add(calendarError).UnixMilli(), stored[index])
		}
		for index, expected := range readings {
			require.Equal(t, expected, calendar.convertToClock(Position(index), stored[index]))
		}

		restarted := newCalendar(clock.NewWriteClock())
		now := restarted.clock.ReadMilliseconds()
		for index, expected := range []int64{now - 3000, 0, now, now} {
			require.Equal(t, expected, restarted.convertToClock(Position(index), stored[index]))
		}
	})
}
