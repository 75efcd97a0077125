package storage

import (
	"errors"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ballastName is an empty file with allocated blocks, which a start on a filesystem without free space removes.
	ballastName = "ballast"
	// ballastBytes holds what opening both databases writes: their manifests, and about one memtable of each.
	ballastBytes = 8 << 20
	// inodeBallastName is a directory of empty files, which is removed and restored with the ballast.
	inodeBallastName = "ballast-inodes"
	// ballastInodeCount covers, twice, the new manifest, marker, options, log and tables of both databases.
	ballastInodeCount = 32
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
	return errors.Join(ignoreError(d.files.Remove(d.getPath(ballastName)), fs.ErrNotExist),
		d.files.RemoveAll(d.getPath(inodeBallastName)), d.syncDirectory(d.Directory))
}

// allocateBallast reports whether it need not be called again. It never makes the disk full.
func (d *disk) allocateBallast() (isDone bool) {
	if d.headroomBytes.Load() < 2*ballastBytes || d.createInodeBallast() != nil {
		return false
	}
	file, err := d.files.OpenReadWrite(d.getPath(ballastName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	return errors.Join(ignoreError(file.Preallocate(0, ballastBytes), errors.ErrUnsupported), file.Close()) == nil
}

func (d *disk) createInodeBallast() error {
	directory := d.getPath(inodeBallastName)
	err := d.files.MkdirAll(directory, 0o700)
	for index := 0; err == nil && index < ballastInodeCount; index++ {
		var file vfs.File
		if file, err = d.files.OpenReadWrite(d.files.PathJoin(directory, strconv.Itoa(index)), vfs.WriteCategoryUnspecified); err == nil {
			err = file.Close()
		}
	}
	return err
}
