package spool

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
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

// restartAfterSteps runs one process per calendarErrors, which appends one chunk per second and element.
// It returns the ages of the chunks in a last process, whose calendar is right.
func restartAfterSteps(t *testing.T, isRebooted bool, calendarErrors ...[]time.Duration) (ages []time.Duration) {
	directory := t.TempDir()
	var end Position
	for _, runErrors := range calendarErrors {
		spool, err := openSpool(unsyncedFileSystem, directory, "news")
		require.NoError(t, err)
		for _, calendarError := range runErrors {
			spool.readCalendar = func() time.Time { return time.Now().Add(calendarError) }
			chunk := protocol.NewChunk(end, []byte("a"))
			chunk.Time, end = spool.GetClock().ReadMilliseconds(), chunk.End()
			require.NoError(t, spool.AppendChunk(chunk))
			time.Sleep(time.Second)
		}
		if isRebooted {
			content := spool.calendar.exportOffsets(0)
			content.BootID = "another"
			content.CRC = content.computeCRC()
			spool.saveCalendar(content)
		}
		require.NoError(t, spool.Close(false))
	}
	spool, err := openSpool(unsyncedFileSystem, directory, "news")
	require.NoError(t, err)
	defer spool.CloseFiles()
	for position := range end {
		chunk, err := spool.ReadChunk(position)
		require.NoError(t, err)
		ages = append(ages, time.Duration(spool.GetClock().ReadMilliseconds()-chunk.Time)*time.Millisecond)
	}
	return ages
}

var expectedAges = []time.Duration{3 * time.Second, 2 * time.Second, time.Second}

func TestCalendarStepChangesNoTimeAcrossARestart(t *testing.T) {
	if bootID, _ := clock.NewWriteClock().GetOrigin(); bootID == "" && runtime.GOOS != "linux" {
		t.Skip("this system has no boot ID")
	}
	synctest.Test(t, func(t *testing.T) {
		const unset = -20 * 365 * 24 * time.Hour
		require.Equal(t, expectedAges, restartAfterSteps(t, false, []time.Duration{time.Hour, time.Hour, time.Hour}))
		require.Equal(t, expectedAges, restartAfterSteps(t, false, []time.Duration{unset, 0, -time.Hour}))
		require.Equal(t, expectedAges, restartAfterSteps(t, false, []time.Duration{unset}, []time.Duration{time.Hour}, []time.Duration{-time.Hour}))
	})
}

func TestCalendarStepWithinABacklogChangesNoTimeAcrossAReboot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, expectedAges, restartAfterSteps(t, true, []time.Duration{-time.Hour, time.Hour, 0}))
	})
}

func TestKnownIssueCalendarStepAtARebootChangesNoTime(t *testing.T) {
	const message = "the ages of the chunks"
	knownissue.ExpectFailure(t, "K1630", message)
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, expectedAges, restartAfterSteps(t, true, []time.Duration{-time.Hour, -time.Hour, -time.Hour}), message)
	})
}
