package client

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func newFileSystemWithChunkSync(syncChunkFile func() error) fileSystem {
	files := osFileSystem
	files.sync = func(file *os.File) error {
		if filepath.Ext(file.Name()) == ".chunks" {
			return syncChunkFile()
		}
		return nil
	}
	return files
}

func TestSpoolCarries60FPSAndAudioAt20MillisecondsPerSync(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		const syncDuration, framesPerSecond, frameBytes, frameCount = 20 * time.Millisecond, 60 + 47, 7000, 1500
		publisher := cluster.openSpoolPublisher(newFileSystemWithChunkSync(func() error { return sleepFor(context.Background(), syncDuration) }), t.TempDir())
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
		files.sync = func(file *os.File) error { // From the second sync of chunks, the disk cannot even record a bypass.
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

// newLockingFileSystem fails every call on a path for which isLocked returns true.
func newLockingFileSystem(isLocked func(path string) bool) fileSystem {
	lockError := syscall.EBUSY
	if runtime.GOOS == "windows" {
		lockError = 32 // ERROR_SHARING_VIOLATION
	}
	files := unsyncedFileSystem
	files.open = func(path string, flags int, mode os.FileMode) (*os.File, error) {
		if isLocked(path) {
			return nil, lockError
		}
		return os.OpenFile(path, flags, mode)
	}
	files.rename = func(oldPath, newPath string) error {
		if isLocked(newPath) {
			return lockError
		}
		return os.Rename(oldPath, newPath)
	}
	files.remove = func(path string) error {
		if isLocked(path) {
			return lockError
		}
		return os.Remove(path)
	}
	return files
}

func TestSpoolSurvivesATransientLockAtEveryFileOperation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		payload := make([]byte, chunkFileBytes)
		for lockedIndex, operationCount := 1, 1; lockedIndex <= operationCount; lockedIndex++ {
			operationCount = 0
			unlockTimes := map[string]time.Time{}
			spool, err := openSpool(newLockingFileSystem(func(path string) bool {
				if operationCount++; operationCount == lockedIndex {
					unlockTimes[path] = time.Now().Add(time.Second)
				}
				return time.Now().Before(unlockTimes[path])
			}), t.TempDir(), "news")
			require.NoError(t, err)
			for range 2 {
				chunk := protocol.NewChunk(spool.end, payload)
				require.NoError(t, spool.appendChunk(chunk))
				_, err := spool.readChunk(chunk.Offset)
				require.NoError(t, err)
				require.NoError(t, spool.saveSession(sessionState{AckedPosition: chunk.End()}))
			}
			require.NoError(t, spool.close(true))
			entries, err := os.ReadDir(spool.directory)
			require.NoError(t, err)
			require.Len(t, entries, 1, "only the lock file may remain")
		}
	})
}

func TestPermanentFileLockFailsAfterTheTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		_, err := openSpool(newLockingFileSystem(func(path string) bool { return filepath.Base(path) == manifestFileName }), t.TempDir(), "news")
		require.True(t, isFileLocked(err))
		require.Equal(t, fileLockTimeout, time.Since(startedAt))
	})
}

func TestSpoolWaitsForTheExitOfItsPreviousPublisher(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		directory, closed := t.TempDir(), make(chan error, 1)
		previous, err := openSpool(unsyncedFileSystem, directory, "news")
		require.NoError(t, err)
		time.AfterFunc(time.Second, func() { closed <- previous.close(false) })
		next, err := openSpool(unsyncedFileSystem, directory, "news")
		require.NoError(t, <-closed)
		require.NoError(t, err)
		require.NoError(t, next.close(false))
	})
}
