package storage

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// faultHook runs before each "create", "allocate", "write", "sync", "punch", "remove", "open"
// and "read". It may block, or return the error of the operation.
type faultHook func(operation, path string) error

// faultFS is an in-memory filesystem that injects errors, and whose crash drops unsynced blocks
// and directory entries.
type faultFS struct {
	*vfs.MemFS
	hook           atomic.Pointer[faultHook]
	availableBytes atomic.Uint64
	// usageRelease, if set, blocks GetDiskUsage until it is closed.
	usageRelease atomic.Pointer[chan struct{}]
}

const testDiskBytes = 64 << 30

func newFaultFS() *faultFS { return wrapMemFS(vfs.NewCrashableMem()) }

func wrapMemFS(memory *vfs.MemFS) *faultFS {
	files := &faultFS{MemFS: memory}
	files.setAvailableBytes(testDiskBytes)
	files.setHook(nil)
	return files
}

// cloneAfterCrash returns the state after a power loss that keeps keptPercent of the unsynced data.
func (f *faultFS) cloneAfterCrash(seed uint64, keptPercent int) *faultFS {
	return wrapMemFS(f.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(seed, 0))}))
}

func (f *faultFS) setAvailableBytes(byteCount uint64) { f.availableBytes.Store(byteCount) }

func (f *faultFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if release := f.usageRelease.Load(); release != nil {
		<-*release
	}
	return vfs.DiskUsage{AvailBytes: f.availableBytes.Load(), TotalBytes: testDiskBytes}, nil
}

func (*faultFS) CountSpareInodes(string) int64 { return math.MaxInt64 }

func (f *faultFS) setHook(hook faultHook) { f.hook.Store(&hook) }

// injectFault calls fault before each operation of one kind on a path that contains pathPart.
func (f *faultFS) injectFault(operation, pathPart string, fault func() error) {
	f.setHook(func(actualOperation, path string) error {
		if actualOperation == operation && strings.Contains(path, pathPart) {
			return fault()
		}
		return nil
	})
}

func (f *faultFS) runHook(operation, path string) error {
	if hook := *f.hook.Load(); hook != nil {
		return hook(operation, path)
	}
	return nil
}

func (f *faultFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	err := f.runHook("create", path)
	if err != nil {
		return nil, err
	}
	file, err := f.MemFS.Create(path, category)
	return faultFile{file, f, path}, err
}

func (f *faultFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	err := f.runHook("open", path)
	if err != nil {
		return nil, err
	}
	file, err := f.MemFS.Open(path)
	return faultFile{file, f, path}, err
}

func (f *faultFS) OpenDir(path string) (vfs.File, error) { return f.Open(path) }

func (f *faultFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.MemFS.OpenReadWrite(path, category)
	return faultFile{file, f, path}, err
}

func (f *faultFS) OpenWritable(path string, _ bool) (writableFile, error) {
	err := f.runHook("create", path)
	if err != nil {
		return nil, err
	}
	file, err := f.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return file.(faultFile), err
}

func (f *faultFS) Remove(path string) error {
	err := f.runHook("remove", path)
	if err != nil {
		return err
	}
	return f.MemFS.Remove(path)
}

// GetAllocatedBytes counts the blocks that are not all zeros.
func (f *faultFS) GetAllocatedBytes(path string) (total int64, err error) {
	err = f.runHook("open", path)
	if err != nil {
		return 0, err
	}
	data, err := f.readFile(path)
	for block := range slices.Chunk(data, blockBytes) {
		if !isZero(block) {
			total += blockBytes
		}
	}
	return total, err
}

func (f *faultFS) readFile(path string) ([]byte, error) {
	file, err := f.MemFS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (f *faultFS) flipBit(t testing.TB, path string, bitIndex int) {
	data, err := f.readFile(path)
	require.NoError(t, err)
	file, err := f.MemFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{data[bitIndex/8] ^ 1<<(bitIndex%8)}, int64(bitIndex/8))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

// findFiles returns, in order, the regular files below root whose path contains pathPart.
func findFiles(t testing.TB, files fileSystem, root, pathPart string) (paths []string) {
	names, err := files.List(root)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := files.PathJoin(root, name)
		info, err := files.Stat(path)
		if err == nil && info.IsDir() {
			paths = append(paths, findFiles(t, files, path, pathPart)...)
		} else if err == nil && strings.Contains(path, pathPart) {
			paths = append(paths, path)
		}
	}
	return paths
}

type faultFile struct {
	vfs.File
	files *faultFS
	path  string
}

func (f faultFile) Write(data []byte) (int, error) {
	err := f.files.runHook("write", f.path)
	if err != nil {
		count, _ := f.File.Write(slices.Clone(data[:len(data)/2]))
		return count, err
	}
	return f.File.Write(slices.Clone(data))
}

func (f faultFile) WriteAt(data []byte, position int64) (int, error) {
	err := f.files.runHook("write", f.path)
	if err != nil {
		count, _ := f.File.WriteAt(data[:len(data)/2], position)
		return count, err
	}
	return f.File.WriteAt(data, position)
}

func (f faultFile) ReadAt(data []byte, position int64) (int, error) {
	err := f.files.runHook("read", f.path)
	if err != nil {
		return 0, err
	}
	return f.File.ReadAt(data, position)
}

func (f faultFile) Sync() error {
	err := f.files.runHook("sync", f.path)
	if err != nil {
		return err
	}
	return f.File.Sync()
}

func (f faultFile) PunchHole(position, length int64) error {
	err := f.files.runHook("punch", f.path)
	if err != nil {
		return err
	}
	_, err = f.File.WriteAt(make([]byte, length), position)
	return err
}

func (f faultFile) DropCachedPages() error    { return nil }
func (f faultFile) SyncData() error           { return f.Sync() }
func (f faultFile) Allocate(_, _ int64) error { return f.files.runHook("allocate", f.path) }

// Truncate overwrites the tail with zeros, because a vfs.MemFS file cannot shrink.
func (f faultFile) Truncate(size int64) error {
	info, err := f.Stat()
	if err == nil {
		_, err = f.File.WriteAt(make([]byte, max(0, info.Size()-size)), size)
	}
	return err
}
