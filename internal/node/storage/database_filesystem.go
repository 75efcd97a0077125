package storage

import (
	"errors"
	"io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// resourcePollInterval spaces the attempts of an operation that lacks space or resources.
const resourcePollInterval = 100 * time.Millisecond

// compactionCategory is what Pebble passes to Create for the output of a compaction.
const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// failStopFS is the filesystem that Pebble sees. Pebble panics when a write to its log or manifest
// fails, and retries a failed flush forever; S7 allows neither. So the first failure is recorded in
// the disk and hidden from Pebble, and every later modification is discarded. The directory stays
// as a crash would have left it. Users of Pebble must check disk.getFailure after each write.
type failStopFS struct {
	vfs.FS
	disk *disk
}

// runModification runs modify unless the disk has failed. While the kernel refuses it for lack of
// space or resources, which unlike a failed sync drops no data, it waits.
func (f failStopFS) runModification(modify func() error) {
	for isCounted := false; f.disk.getFailure() == nil; {
		err := modify()
		if isOutOfSpace(err) && !isCounted {
			isCounted = true
			f.disk.spaceWaitCount.Add(1)
			defer f.disk.spaceWaitCount.Add(-1)
		}
		canWait := (isOutOfSpace(err) || isOutOfResources(err)) && f.disk.isOpen.Load()
		isFinal := !canWait || !f.disk.tasks.sleep(resourcePollInterval)
		if isFinal {
			_ = f.disk.failOnError(err)
			return
		}
	}
}

func (f failStopFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.openForWrite(func() (vfs.File, error) { return f.FS.Create(path, category) })
	if strings.HasPrefix(f.PathBase(path), "MANIFEST-") {
		// Pebble syncs the directory only after it creates the marker that names a new manifest.
		// A power loss could keep the marker alone, which would look like corruption.
		f.runModification(func() error { return f.disk.syncDirectory(f.PathDir(path)) })
	}
	file.isCompactionOutput = category == compactionCategory
	return file, err
}

func (f failStopFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = f.Rename(oldPath, newPath)
	return f.openForWrite(func() (vfs.File, error) { return f.OpenReadWrite(newPath, category) })
}

func (f failStopFS) openForWrite(open func() (vfs.File, error)) (failStopFile, error) {
	var file vfs.File
	err := fs.ErrClosed
	f.runModification(func() error {
		file, err = open()
		return err
	})
	if err != nil {
		file, err = vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
	}
	return failStopFile{File: file, files: f}, err
}

func (f failStopFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, &f.disk.stalls}, nil
}

func (f failStopFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return failStopFile{File: directory, files: f}, nil
}

func (f failStopFS) Rename(oldPath, newPath string) error {
	f.runModification(func() error { return f.FS.Rename(oldPath, newPath) })
	return nil
}

func (f failStopFS) Remove(path string) error {
	f.runModification(func() error { return ignoreError(f.FS.Remove(path), fs.ErrNotExist) })
	return nil
}

type failStopFile struct {
	vfs.File
	files failStopFS
	// isCompactionOutput makes a write fail for lack of space. Pebble then removes the compaction's outputs,
	// whereas a wait would hold the space that flushes, and thus deletions, need.
	isCompactionOutput bool
}

func (f failStopFile) Write(data []byte) (_ int, spaceErr error) {
	remaining := data
	f.files.runModification(func() error {
		defer f.files.disk.stalls.finishCall(f.files.disk.stalls.startCall())
		count, err := f.File.Write(remaining)
		f.files.disk.writtenBytes.Add(float64(count))
		f.files.disk.databaseBytes.Add(float64(count))
		remaining = remaining[count:]
		if f.isCompactionOutput && isOutOfSpace(err) {
			spaceErr = err
			return nil
		}
		return err
	})
	if spaceErr != nil {
		return len(data) - len(remaining), spaceErr
	}
	return len(data), nil
}

// Preallocate is only a hint. It lets a node vote after another program has taken all space, but on a full
// disk it takes at most a quarter of the rest, which other writes need.
func (f failStopFile) Preallocate(position, length int64) error {
	if disk := f.files.disk; disk.isFull.Load() {
		usage, err := disk.files.GetDiskUsage(disk.Directory)
		if err != nil || uint64(length) > usage.AvailBytes/4 {
			return nil
		}
	}
	return f.File.Preallocate(position, length)
}

func (f failStopFile) Sync() error {
	_ = f.files.disk.runSync(f.File.Sync)
	return nil
}

func (f failStopFile) SyncData() error {
	_ = f.files.disk.runSync(f.File.SyncData)
	return nil
}

// SyncTo is only a writeback hint, which could consume the error that the next sync must report.
func (failStopFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
