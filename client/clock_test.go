package client

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/client/internal/spool"
)

// listChunkAges returns the age of each chunk of the log by the clock of publisher, or -1 without a write clock.
func (c *fakeCluster) listChunkAges(publisher *Publisher) (ages []time.Duration) {
	c.runLocked(func() {
		for _, chunk := range c.chunks {
			age := time.Duration(-1)
			if reading := int64(chunk.GetWriteClock()); reading != 0 {
				age = clock.MeasureAge(publisher.clock.ConvertMilliseconds(reading))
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
		manifest, err := os.ReadFile(filepath.Join(options.SpoolDirectory, spool.ManifestFileName))
		require.NoError(t, err)
		require.Contains(t, string(manifest), `"version":4,`, "an earlier release must refuse the new records")

		cluster.setMode(1, modeLive)
		publisher = cluster.startPublisher(options)
		require.NoError(t, publisher.Flush(t.Context()))
		require.Equal(t, "abcdef", cluster.readLog())
		ages := cluster.listChunkAges(publisher)
		require.Negative(t, ages[0])
		require.Positive(t, ages[1])
	})
}
