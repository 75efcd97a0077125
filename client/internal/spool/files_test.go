package spool

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// newLockingFileSystem fails every call on a path for which isLocked returns true.
func newLockingFileSystem(isLocked func(path string) bool) FileSystem {
	lockError := syscall.EBUSY
	if runtime.GOOS == "windows" {
		lockError = 32 // ERROR_SHARING_VIOLATION
	}
	files := unsyncedFileSystem
	files.Open = func(path string, flags int, mode os.FileMode) (*os.File, error) {
		if isLocked(path) {
			return nil, lockError
		}
		return os.OpenFile(path, flags, mode)
	}
	files.Rename = func(oldPath, newPath string) error {
		if isLocked(newPath) {
			return lockError
		}
		return os.Rename(oldPath, newPath)
	}
	files.Remove = func(path string) error {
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
		payload := make([]byte, ChunkFileBytes)
		for lockedIndex, operationCount := 1, 1; lockedIndex <= operationCount; lockedIndex++ {
			operationCount = 0
			unlockTimes := map[string]time.Time{}
			spool, err := openSpool(newLockingFileSystem(func(path string) bool {
				operationCount++
				if operationCount == lockedIndex {
					unlockTimes[path] = time.Now().Add(time.Second)
				}
				return time.Now().Before(unlockTimes[path])
			}), t.TempDir(), "news")
			require.NoError(t, err)
			for range 2 {
				chunk := protocol.NewChunk(spool.end, payload)
				require.NoError(t, spool.AppendChunk(chunk))
				_, err := spool.ReadChunk(chunk.Offset)
				require.NoError(t, err)
				require.NoError(t, spool.SaveSession(Session{AckedPosition: chunk.End()}))
			}
			require.NoError(t, spool.Close(true))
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
		_, err := openSpool(newLockingFileSystem(func(path string) bool { return filepath.Base(path) == ManifestFileName }), t.TempDir(), "news")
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
		time.AfterFunc(time.Second, func() { closed <- previous.Close(false) })
		next, err := openSpool(unsyncedFileSystem, directory, "news")
		require.NoError(t, <-closed)
		require.NoError(t, err)
		require.NoError(t, next.Close(false))
	})
}
