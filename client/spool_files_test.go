package client

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func newFileSystemWithChunkSync(syncChunkFile func() error) spool.FileSystem {
	files := spool.OSFileSystem
	files.Sync = func(file *os.File) error {
		if filepath.Ext(file.Name()) == ".chunks" {
			return syncChunkFile()
		}
		return nil
	}
	return files
}

func TestSpoolCarries60FPSAndAudioAt20MillisecondsPerSync(t *testing.T) {
	testenv.SkipSlowTest(t)
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		const syncDuration, framesPerSecond, frameBytes, frameCount = 20 * time.Millisecond, 60 + 47, 7000, 1500
		publisher := cluster.openSpoolPublisher(newFileSystemWithChunkSync(func() error { return clock.Wait(context.Background(), syncDuration) }), t.TempDir())
		commitText(t, publisher, "a")
		startedAt := time.Now()
		for index := range frameCount {
			dueAt := startedAt.Add(time.Duration(index) * time.Second / framesPerSecond)
			time.Sleep(time.Until(dueAt))
			require.NoError(t, publisher.WriteChunk(t.Context(), make([]byte, frameBytes), 0, 0))
			require.LessOrEqual(t, time.Since(dueAt), 2*syncDuration)
		}
		lastWriteAt := time.Now()
		require.NoError(t, publisher.End(t.Context()))
		require.LessOrEqual(t, time.Since(lastWriteAt), 2*syncDuration)
		require.Equal(t, 1+frameCount*frameBytes, len(cluster.readLog()))
	})
}

func TestNeitherChunkNorEndIsSentBeforeTheSync(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		var syncCount atomic.Int32
		files := unsyncedFileSystem
		files.Sync = func(file *os.File) error { // From the second sync of chunks, the disk cannot even record a bypass.
			if filepath.Ext(file.Name()) == ".chunks" {
				time.Sleep(time.Second)
				syncCount.Add(1)
			}
			if syncCount.Load() >= 2 {
				return syscall.EIO
			}
			return nil
		}
		publisher := cluster.openSpoolPublisher(files, t.TempDir())
		writeText(t, publisher, "a")
		require.NoError(t, publisher.Sync(t.Context()))
		require.EqualValues(t, 1, syncCount.Load())
		writeText(t, publisher, "b")
		require.ErrorIs(t, publisher.End(t.Context()), syscall.EIO)
		require.ErrorIs(t, publisher.Sync(t.Context()), syscall.EIO)
		require.ErrorIs(t, publisher.Close(), syscall.EIO)
		require.Equal(t, "a", cluster.readLog())
		require.False(t, cluster.isEnded)
	})
}
