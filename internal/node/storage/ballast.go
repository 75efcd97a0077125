package storage

import (
	"errors"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ballastName is a directory of empty files with allocated blocks, which a start on a filesystem without
	// free space or free inodes removes.
	ballastName = "ballast"
	// ballastBytes holds what opening both databases writes: their manifests, and about one memtable of each.
	ballastBytes = 8 << 20
	// ballastFileBytes is the largest file that ext4 allocates apart from large ones. A larger file would move
	// or split the extents of the chunk files.
	ballastFileBytes = 64 << 10
	// minSpareInodeCount is what the ballast leaves to chunk files, in addition to the reserved inodes.
	minSpareInodeCount = 32
)

// releaseBallast removes the ballast if the databases may not open otherwise.
func (d *disk) releaseBallast() error {
	usage, err := d.files.GetDiskUsage(d.Directory)
	if err != nil || usage.AvailBytes >= 2*ballastBytes {
		return nil // Without a usage, the first write reports a lack of space.
	}
	d.isFull.Store(true)
	d.Logger.Warn("starting with the space of the ballast file", "available_bytes", usage.AvailBytes)
	// ext4 reuses the blocks only once the removal is synced.
	return errors.Join(d.files.RemoveAll(d.getPath(ballastName)), d.syncDirectory(d.Directory))
}

// allocateBallast reports whether it need not be called again. It never makes the disk full.
func (d *disk) allocateBallast() (isDone bool) {
	if d.headroomBytes.Load() < 2*ballastBytes {
		return false
	}
	directory := d.getPath(ballastName)
	info, err := d.files.Stat(directory)
	if err == nil && !info.IsDir() {
		_ = d.files.Remove(directory) // An earlier build had a single file. After an error, MkdirAll fails too.
	}
	for index := range ballastBytes / ballastFileBytes {
		hasFailed := d.files.CountSpareInodes(d.Directory) <= minSpareInodeCount || d.allocateBallastFile(directory, index) != nil
		if hasFailed {
			return false
		}
	}
	return true
}

func (d *disk) allocateBallastFile(directory string, index int) error {
	err := d.files.MkdirAll(directory, 0o700)
	if err != nil {
		return err
	}
	file, err := d.files.OpenReadWrite(d.files.PathJoin(directory, strconv.Itoa(index)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(ignoreError(file.Preallocate(0, ballastFileBytes), errors.ErrUnsupported), file.Close())
}
