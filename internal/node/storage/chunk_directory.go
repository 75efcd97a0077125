package storage

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// chunkDirectoryFormat holds the format version and the record marker. They are in a name and
	// not in a file, so that no damaged block can make all records unreadable.
	chunkDirectoryFormat = chunkDirectoryPrefix + "v%d-%x"
	chunkFileSuffix      = ".chunks"
	temporaryFileName    = "compaction.tmp"
)

// chunkDirectory is the set of chunk files.
type chunkDirectory struct {
	*disk
	path   string
	marker recordMarker
	knownDamage
}

func openChunkDirectory(disk *disk) (*chunkDirectory, error) {
	marker, err := findMarker(disk)
	if err != nil {
		return nil, err
	}
	corruptRecords, err := lru.New[location, damage](maxCorruptRecords)
	if err != nil {
		return nil, err
	}
	d := &chunkDirectory{disk, disk.getPath(fmt.Sprintf(chunkDirectoryFormat, formatVersion, marker)), marker, knownDamage{corruptRecords: corruptRecords}}
	d.clearDamagedFiles()
	err = disk.files.MkdirAll(d.path, 0o700)
	if err != nil {
		return nil, err
	}
	// This checks for O_DIRECT before the first append, and discards an interrupted compaction.
	probe, err := disk.files.OpenWritable(d.getTemporaryPath(), !disk.BufferedIO)
	if err != nil {
		return nil, fmt.Errorf("create a chunk file with buffered_io=%t (a filesystem without O_DIRECT needs true): %w", disk.BufferedIO, err)
	}
	return d, errors.Join(probe.Close(), disk.files.Remove(d.getTemporaryPath()), disk.syncDirectory(d.path), disk.syncDirectory(disk.Directory))
}

// findMarker returns the marker of the existing chunk directory, or a new one.
func findMarker(disk *disk) (marker recordMarker, err error) {
	names, err := disk.files.List(disk.Directory)
	if err != nil {
		return marker, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, chunkDirectoryPrefix) })
	if len(names) == 0 {
		_, err = rand.Read(marker[:])
		return marker, err
	}
	var version int
	var decoded []byte
	_, err = fmt.Sscanf(names[0], chunkDirectoryFormat, &version, &decoded)
	copy(marker[:], decoded)
	if err != nil || len(names) > 1 || names[0] != fmt.Sprintf(chunkDirectoryFormat, formatVersion, marker) {
		return marker, fmt.Errorf("found chunk directories %q, expected one of format version %d", names, formatVersion)
	}
	return marker, nil
}

func (d *chunkDirectory) getFilePath(id fileID) string {
	return d.files.PathJoin(d.path, fmt.Sprintf("%016x%s", uint64(id), chunkFileSuffix))
}

func (d *chunkDirectory) getTemporaryPath() string {
	return d.files.PathJoin(d.path, temporaryFileName)
}

// listFiles returns, in order, the files whose ID is at least from.
func (d *chunkDirectory) listFiles(from fileID) ([]fileID, error) {
	names, err := d.files.List(d.path)
	var ids []fileID
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, chunkFileSuffix)
		id, err := strconv.ParseUint(digits, 16, 64)
		if hasSuffix && err == nil && fileID(id) >= from {
			ids = append(ids, fileID(id))
		}
	}
	slices.Sort(ids)
	return ids, err
}

func (d *chunkDirectory) removeFile(id fileID) error {
	err := d.getFailure()
	if err != nil {
		return err
	}
	err = d.files.Remove(d.getFilePath(id))
	if err == nil {
		err = d.syncDirectory(d.path)
	}
	return d.classifyError(ignoreError(err, fs.ErrNotExist))
}

// modifyChunkFile is modifyFile for a file that has records. One that cannot be opened for reading
// either is damaged, which does not fail the disk.
func (d *chunkDirectory) modifyChunkFile(id fileID, modify func(writableFile) error) error {
	return d.modifyFile(d.getFilePath(id), func(err error) error {
		file, readErr := d.files.Open(d.getFilePath(id))
		if readErr == nil {
			_ = file.Close()
		} else if !isEnvironmentError(err) {
			return d.checkOpenError(id, readErr)
		}
		if errors.Is(err, syscall.EISDIR) {
			return d.checkOpenError(id, err)
		}
		return d.classifyError(err)
	}, modify)
}

// modifyFile calls modify with the file at path, opened for buffered writes.
func (d *chunkDirectory) modifyFile(path string, convertOpenError func(error) error, modify func(writableFile) error) error {
	err := d.getFailure()
	if err != nil {
		return err
	}
	file, err := d.files.OpenWritable(path, false)
	if err != nil {
		return convertOpenError(err)
	}
	return errors.Join(modify(file), d.classifyError(file.Close()))
}
