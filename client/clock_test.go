package client

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// listChunkAges returns the age of each chunk of the log by the clock of publisher, or -1 without a write clock.
func (c *fakeCluster) listChunkAges(publisher *Publisher) (ages []time.Duration) {
	c.runLocked(func() {
		for _, chunk := range c.chunks {
			age := time.Duration(-1)
			if reading := int64(chunk.GetWriteClock()); reading != 0 {
				age = measureAge(publisher.clock.convertMilliseconds(reading))
			}
			ages = append(ages, age)
		}
	})
	return ages
}

func TestEachChunkOfABacklogHasItsWriteClock(t *testing.T) {
	for name, hasSpool := range map[string]bool{"memory": false, "restarted spool": true} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				cluster.setMode(1, modeRefusing)
				var options PublisherOptions
				if hasSpool {
					options.SpoolDirectory = t.TempDir()
				}
				publisher, startedAt := cluster.startPublisher(options), time.Now()
				for index := range time.Duration(3) {
					writeText(t, publisher, "a")
					time.Sleep(time.Minute)
					if hasSpool {
						require.NoError(t, publisher.Close())
						publisher = cluster.startPublisher(options)
					}
					require.Equal(t, (index+1)*time.Minute, publisher.GetStatus().UnackedDuration)
				}
				cluster.setMode(1, modeLive)
				require.NoError(t, publisher.Flush(t.Context()))
				ages := cluster.listChunkAges(publisher)
				require.Len(t, ages, 3)
				for index, age := range ages {
					require.InDelta(t, time.Since(startedAt)-time.Duration(index)*time.Minute, age, float64(time.Millisecond))
				}
			})
		})
	}
}

func TestSpoolOfTheThirdReleaseContinuesWithTimes(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		options := PublisherOptions{SpoolDirectory: t.TempDir()}
		require.NoError(t, os.CopyFS(options.SpoolDirectory, os.DirFS("testdata/spool-3028b0d")))
		cluster.setMode(1, modeRefusing)
		publisher := cluster.startPublisher(options)
		writeText(t, publisher, "def")
		require.NoError(t, publisher.Close())
		manifest, err := publisher.spool.readManifest()
		require.NoError(t, err)
		require.Equal(t, spoolVersion, manifest.Version, "an earlier release must refuse the new records")

		cluster.setMode(1, modeLive)
		publisher = cluster.startPublisher(options)
		require.NoError(t, publisher.Flush(t.Context()))
		require.Equal(t, "abcdef", cluster.readLog())
		ages := cluster.listChunkAges(publisher)
		require.Negative(t, ages[0])
		require.Positive(t, ages[1])
	})
}

func TestCalendarStepChangesNoTimeWithinAProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calendar := newSpoolCalendar(newWriteClock())
		var readings, stored []int64
		for index, calendarError := range []time.Duration{0, -20 * 365 * 24 * time.Hour, time.Hour, 0} {
			time.Sleep(time.Second)
			readings = append(readings, calendar.clock.readMilliseconds())
			stored = append(stored, calendar.convertToCalendar(position(index), readings[index], time.Now().Add(calendarError)))
			require.Equal(t, time.Now().Add(calendarError).UnixMilli(), stored[index])
		}
		for index, expected := range readings {
			require.Equal(t, expected, calendar.convertToClock(position(index), stored[index]))
		}

		restarted := newSpoolCalendar(newWriteClock())
		now := restarted.clock.readMilliseconds()
		for index, expected := range []int64{now - 3000, 0, now, now} {
			require.Equal(t, expected, restarted.convertToClock(position(index), stored[index]))
		}
	})
}

func TestScanFindsARecordAfterCorruptOnesOfBothSizes(t *testing.T) {
	t.Parallel()
	for timedCount := range position(15) {
		for untimedCount := range position(3) {
			recordCount := timedCount + untimedCount
			skippedBytes := recordCount + timedCount*maxRecordHeaderBytes + untimedCount*recordHeaderBytes
			require.True(t, isPossibleRecordStart(recordCount, skippedBytes))
			require.False(t, isPossibleRecordStart(recordCount, skippedBytes+1))
		}
	}
}
