package storage

import (
	"math"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

// boundedFS charges the databases' writes and all preallocations to availableBytes. A removal returns the latter.
type boundedFS struct {
	*faultFS
	mutex             sync.Mutex
	preallocatedBytes map[string]int64
}

func (f *boundedFS) takeSpace(filePath string, byteCount int64, isPreallocation bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	byteCount -= f.preallocatedBytes[filePath]
	if byteCount <= 0 {
		return nil
	}
	if f.availableBytes.Load() < uint64(byteCount) {
		return syscall.ENOSPC
	}
	f.availableBytes.Add(uint64(-byteCount))
	if isPreallocation {
		f.preallocatedBytes[filePath] += byteCount
	}
	return nil
}

func (f *boundedFS) Create(filePath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.faultFS.Create(filePath, category)
	return boundedFile{file, f, filePath}, err
}

func (f *boundedFS) OpenReadWrite(filePath string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.faultFS.OpenReadWrite(filePath, category)
	return boundedFile{file, f, filePath}, err
}

func (f *boundedFS) Remove(filePath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.availableBytes.Add(uint64(f.preallocatedBytes[filePath]))
	delete(f.preallocatedBytes, filePath)
	return f.faultFS.Remove(filePath)
}

func (f *boundedFS) RemoveAll(directory string) error {
	names, _ := f.List(directory)
	for _, name := range names {
		err := f.Remove(f.PathJoin(directory, name))
		if err != nil {
			return err
		}
	}
	return f.faultFS.RemoveAll(directory)
}

type boundedFile struct {
	vfs.File
	files *boundedFS
	path  string
}

// Fd returns an unused descriptor, because Pebble preallocates no file without one.
func (boundedFile) Fd() uintptr { return math.MaxInt32 }

func (f boundedFile) Preallocate(position, length int64) error {
	return f.files.takeSpace(f.path, position+length, true)
}

func (f boundedFile) Write(data []byte) (int, error) {
	err := f.files.takeSpace(f.path, int64(len(data)), false)
	if err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func TestStoreOpensWithoutAnyFreeSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, chunks := &boundedFS{faultFS: newFaultFS(), preallocatedBytes: map[string]int64{}}, generateChunks(1, 0, 1, 100)
		store := openTestStore(t, files)
		require.NoError(t, <-store.startAppend(newKey("a"), chunks))
		for range 2 {
			require.NoError(t, store.Close())
			files.setAvailableBytes(0)
			store = openTestStore(t, files)
			store.requireChunks(newKey("a"), chunks)
			require.True(t, store.Chunks().GetHealth().Full)
			files.setAvailableBytes(testDiskBytes)
			time.Sleep(2 * spacePollInterval)
		}
	})
}

func TestRegisterLogIsPreallocatedAfterAStartOnAFullDisk(t *testing.T) {
	for _, availableBytes := range []uint64{0, maxReserveBytes} {
		synctest.Test(t, func(t *testing.T) {
			files := &boundedFS{faultFS: newFaultFS(), preallocatedBytes: map[string]int64{}}
			require.NoError(t, openTestStore(t, files).Close())
			files.setAvailableBytes(availableBytes)
			store := openTestStore(t, files)
			for index := range 3 {
				if index == 2 { // Pebble preallocates a log at its second write.
					files.setAvailableBytes(0)
				}
				result := store.startWrite(env.KeyValue{Key: "key", Value: []byte("value")})
				time.Sleep(time.Minute)
				require.Len(t, result, 1, "the write waits for space")
				require.NoError(t, <-result)
			}
		})
	}
}
