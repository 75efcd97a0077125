package storage

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCompactionsContinueAfterSchedulerRefusesOne(t *testing.T) {
	t.Parallel()
	store := openConfiguredStore(t, realFiles, Config{Directory: t.TempDir()}, defaultLimits)
	scheduler := &compactionScheduler{database: store.chunks.index.database}
	options := &pebble.Options{FS: vfs.NewMem()}
	options.Experimental.CompactionScheduler = scheduler
	db, err := pebble.Open("", options)
	require.NoError(t, err)
	defer db.Close()

	isGranted, grant := scheduler.TrySchedule()
	require.True(t, isGranted)
	const flushCount = 8
	for range flushCount {
		require.NoError(t, db.Set([]byte("key"), nil, nil))
		require.NoError(t, db.Flush())
	}
	require.EqualValues(t, flushCount, db.Metrics().ReadAmp())
	grant.Done()
	require.Eventually(t, func() bool { return db.Metrics().ReadAmp() == 1 }, 10*time.Second, time.Millisecond)
}

// fullCompactionFS has space for everything but the outputs of compactions while isFull is set.
type fullCompactionFS struct {
	*faultFS
	isFull  atomic.Bool
	outputs sync.Map
}

func (f *fullCompactionFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		f.outputs.Store(path, true)
	}
	return f.faultFS.Create(path, category)
}

func TestCompactionWithoutSpaceReleasesItsOutputsAndIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &fullCompactionFS{faultFS: newFaultFS()}
		files.isFull.Store(true)
		files.setHook(func(operation, path string) error {
			if _, isOutput := files.outputs.Load(path); isOutput && operation == "write" && files.isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		})
		store, chunks := openTestStore(t, files), generateChunks(1, 0, 2*flushesPerMerge, 100)
		for index := range chunks {
			require.NoError(t, <-store.startAppend(newKey("a"), chunks[index:index+1]))
			require.NoError(t, store.chunks.index.Flush())
		}
		time.Sleep(compactionRetryDelay / 2)
		outputCount := 0
		for path := range files.outputs.Range {
			require.NotContains(t, findFiles(t, files, "/data", ".sst"), path)
			outputCount++
		}
		require.Equal(t, 1, outputCount)
		store.requireChunks(newKey("a"), chunks)
		files.isFull.Store(false)
		time.Sleep(compactionRetryDelay)
		require.Less(t, store.chunks.index.Metrics().ReadAmp(), flushesPerMerge)
		require.False(t, store.Chunks().GetHealth().Failed)
		store.requireChunks(newKey("a"), chunks)
	})
}

func TestIndexIsRebuiltWithinTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, chunks := newFaultFS(), generateChunks(1, 0, maxStartupRebuildFiles+1, 100)
		for index := range chunks {
			store := openTestStore(t, files)
			require.NoError(t, <-store.startAppend(newKey("a"), chunks[index:index+1]))
			require.NoError(t, store.Close())
		}
		require.NoError(t, files.RemoveAll("/data/index"))
		files.setAvailableBytes(maxReserveBytes / 2)
		openTestStore(t, files).requireChunks(newKey("a"), chunks)
	})
}
