package storage

import (
	"errors"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/covey-live/baton/internal/core/env"
)

// A file is preallocated in steps of its own length, within these bounds: little for an idle node,
// and ten system calls a second at 150 MB/s.
const (
	minPreallocationBytes = 256 << 10
	maxPreallocationBytes = 16 << 20
)

// activeFile is the chunk file that receives appends.
type activeFile struct {
	directory *chunkDirectory
	id        fileID
	// handles has one descriptor for each concurrent write. Linux reports a writeback error once
	// per descriptor, so on a shared one a sync could consume the error of another.
	handles chan writableFile

	length, allocatedLength int64  // owned by the batch that is being prepared
	indexedBytes            uint64 // owned by the batch that is completing
	recordEnd               int64  // of the last record; owned by the batch that is completing
	syncedLength            atomic.Int64
	// allocatedSize is the file's size after the latest preallocation, and hasShrunk is set once it was found shorter.
	allocatedSize atomic.Int64
	hasShrunk     atomic.Bool
}

func createActiveFile(directory *chunkDirectory, id fileID) (*activeFile, error) {
	f := &activeFile{directory: directory, id: id, handles: make(chan writableFile, maxConcurrentWrites)}
	for range maxConcurrentWrites {
		handle, err := directory.files.OpenWritable(directory.getFilePath(id), !directory.BufferedIO)
		if err != nil {
			return nil, errors.Join(err, f.closeHandles())
		}
		f.handles <- handle
	}
	err := directory.syncDirectory(directory.path)
	if err != nil {
		return nil, errors.Join(err, f.closeHandles())
	}
	return f, nil
}

func (f *activeFile) useHandle(use func(writableFile) error) error {
	handle := <-f.handles
	defer func() { f.handles <- handle }()
	return use(handle)
}

// extendLength adds byteCount allocated bytes to the file. Lack of space is thus found
// before the write, where it is not fatal.
func (f *activeFile) extendLength(byteCount int64) (err error) {
	if missingBytes := f.length + byteCount - f.allocatedLength; missingBytes > 0 {
		extraBytes := min(max(f.length, minPreallocationBytes), maxPreallocationBytes, max(0, f.directory.limits.fileBytes-f.length-byteCount))
		err = f.allocateBytes(missingBytes + extraBytes)
		if errors.Is(err, env.ErrDiskFull) {
			err = f.allocateBytes(missingBytes)
		}
		if err != nil {
			return err
		}
	}
	f.length += byteCount
	return nil
}

func (f *activeFile) allocateBytes(byteCount int64) error {
	err := f.directory.checkSpace(byteCount)
	if err == nil {
		err = f.useHandle(func(handle writableFile) error {
			return ignoreError(handle.Allocate(f.allocatedLength, byteCount), errors.ErrUnsupported)
		})
	}
	if err == nil {
		f.allocatedLength += byteCount
		size, err := f.readSize()
		if err == nil {
			f.allocatedSize.Store(size)
		}
	}
	return f.directory.classifyError(err)
}

func (f *activeFile) writeAndSync(data []byte, position int64) error {
	return f.useHandle(func(handle writableFile) error {
		err := f.writeAt(handle, data, position)
		// The kernel has dropped nothing, unlike after a failed sync, and the blocks are not synced yet.
		for isOutOfResources(err) && f.directory.tasks.sleep(resourcePollInterval) {
			err = f.writeAt(handle, data, position)
		}
		if err != nil {
			return f.directory.failOnError(err)
		}
		_, _ = f.readSize()
		if f.hasShrunk.Load() {
			f.directory.onDamagedFile(f.id)
		}
		return f.directory.runAppendSync(len(data), handle.SyncData)
	})
}

func (f *activeFile) writeAt(handle writableFile, data []byte, position int64) error {
	defer f.directory.stalls.finishCall(f.directory.stalls.startCall())
	count, err := handle.WriteAt(data, position)
	f.directory.writtenBytes.Add(float64(count))
	return err
}

// isTruncated reports whether the file has lost synced bytes. Extending it would hide that from checkFileLengths.
func (f *activeFile) isTruncated() bool {
	syncedLength := f.syncedLength.Load() // Before Stat, because a concurrent batch may raise it.
	size, err := f.readSize()
	return err == nil && size < syncedLength
}

// readSize also maintains hasShrunk. A write that follows a truncation restores the length up to its own end,
// with zeros, but not the preallocation beyond it.
func (f *activeFile) readSize() (int64, error) {
	defer f.directory.stalls.finishCall(f.directory.stalls.startCall())
	allocatedSize := f.allocatedSize.Load()
	info, err := f.directory.files.Stat(f.directory.getFilePath(f.id))
	if err != nil {
		return 0, err
	}
	if info.Size() < allocatedSize {
		f.hasShrunk.Store(true)
	}
	return info.Size(), nil
}

// Close frees the unused preallocation. No write may be in progress.
func (f *activeFile) Close() (err error) {
	// Truncate would extend a file that has lost its end, and so hide that from the next start.
	if f.directory.getFailure() == nil && !f.directory.isFileDamaged(f.id) && !f.isTruncated() {
		err = f.useHandle(func(handle writableFile) error { return handle.Truncate(f.length) })
	}
	return errors.Join(err, f.closeHandles())
}

func (f *activeFile) closeHandles() (err error) {
	for len(f.handles) > 0 {
		err = errors.Join(err, (<-f.handles).Close())
	}
	return err
}

// hugePageBytes is a multiple of blockBytes.
const hugePageBytes = 2 << 20

// alignedBuffer is memory that starts at a multiple of blockBytes, as direct I/O requires. A large
// one consists of huge pages, because the kernel pins each page and describes it to the device.
type alignedBuffer struct{ data []byte }

// getSlice returns an empty slice with at least the given capacity.
func (b *alignedBuffer) getSlice(capacity int64) []byte {
	switch size := uintptr(1) << bits.Len64(uint64(capacity-1)); {
	case int64(len(b.data)) >= capacity:
	case size < hugePageBytes/8:
		b.data = allocateAligned(size, blockBytes)
	default:
		b.data = allocateAligned(max(size, hugePageBytes), hugePageBytes)
		requestHugePages(b.data)
	}
	return b.data[:0]
}

func allocateAligned(size, alignment uintptr) []byte {
	data := make([]byte, size+alignment)
	return data[-uintptr(unsafe.Pointer(&data[0]))%alignment:][:size]
}
