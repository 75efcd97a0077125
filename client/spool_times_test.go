package client

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestSpoolKeepsWriteTimesAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := PublisherOptions{SpoolDirectory: t.TempDir()}
		// runProcess writes one chunk per minute, and returns the write times that it found.
		runProcess := func(chunkFlags ...protocol.ChunkFlags) []protocol.WriteTime {
			p, err := NewPublisher(Config{Resolve: func(context.Context) ([]Endpoint, error) { return nil, nil }}, "news", options)
			require.NoError(t, err)
			p.mutex.Lock()
			times := p.listWriteTimes()
			p.mutex.Unlock()
			for _, flags := range chunkFlags {
				require.NoError(t, p.WriteChunk(t.Context(), make([]byte, 10), time.Second, flags))
				time.Sleep(time.Minute)
			}
			require.NoError(t, p.Close())
			return times
		}
		require.Empty(t, runProcess(0, 0, protocol.FlagDiscontinuity))
		require.Len(t, runProcess(0), 3)
		require.Equal(t, []protocol.WriteTime{
			{AgeMilliseconds: 240_000}, {Distance: 10, AgeMilliseconds: 180_000, FollowsPause: true},
			{Distance: 20, AgeMilliseconds: 120_000}, {Distance: 30, AgeMilliseconds: 60_000},
		}, runProcess())

		time.Sleep(maxSpooledAge - 90*time.Second)
		require.Len(t, runProcess(), 1)
		require.NoError(t, os.Truncate(filepath.Join(options.SpoolDirectory, timesFileName), 100))
		require.Empty(t, runProcess())
	})
}

func TestRestartedPublisherReportsTheAgeOfItsSpool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, options := Config{Resolve: func(context.Context) ([]Endpoint, error) { return nil, nil }}, PublisherOptions{SpoolDirectory: t.TempDir()}
		p, err := NewPublisher(config, "news", options)
		require.NoError(t, err)
		for _, timestamp := range []time.Duration{time.Second, 5 * time.Second} {
			require.NoError(t, p.WriteChunk(t.Context(), make([]byte, 10), timestamp, 0))
		}
		require.NoError(t, p.Close())
		require.NoError(t, os.Chtimes(p.spool.getFilePath(0), time.Time{}, time.Now().Add(-time.Minute)))

		p, err = NewPublisher(config, "news", options)
		require.NoError(t, err)
		status := p.GetStatus()
		require.NoError(t, p.Close())
		require.Equal(t, 64*time.Second, status.UnackedDuration)
	})
}
