package storage

import (
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readRetryDelays precede the repetitions of a read that failed with an I/O error, in units of limits.readRetryUnit.
// They are short, because a request waits for them, and an error that outlasts them destroys nothing either.
var readRetryDelays = [...]time.Duration{0, 1, 10, 50}

func retryRead[T any](unit time.Duration, read func() (T, error)) (T, error) {
	result, err := read()
	for index := 0; index < len(readRetryDelays) && isIOError(err); index++ {
		time.Sleep(readRetryDelays[index] * unit)
		result, err = read()
	}
	return result, err
}

// retryingFS repeats each read of data or metadata that fails with an I/O error.
type retryingFS struct {
	fileSystem
	unit time.Duration
}

func (f retryingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := retryRead(f.unit, func() (vfs.File, error) { return f.fileSystem.Open(path, options...) })
	if err != nil {
		return nil, err
	}
	return retryingFile{file, f.unit}, nil
}

func (f retryingFS) OpenDir(path string) (vfs.File, error) {
	return retryRead(f.unit, func() (vfs.File, error) { return f.fileSystem.OpenDir(path) })
}

func (f retryingFS) Stat(path string) (vfs.FileInfo, error) {
	return retryRead(f.unit, func() (vfs.FileInfo, error) { return f.fileSystem.Stat(path) })
}

func (f retryingFS) List(path string) ([]string, error) {
	return retryRead(f.unit, func() ([]string, error) { return f.fileSystem.List(path) })
}

func (f retryingFS) GetAllocatedBytes(path string) (int64, error) {
	return retryRead(f.unit, func() (int64, error) { return f.fileSystem.GetAllocatedBytes(path) })
}

// hasPath returns an error unless it knows whether path exists.
func hasPath(files fileSystem, path string) (bool, error) {
	_, err := files.Stat(path)
	return err == nil, ignoreError(err, fs.ErrNotExist)
}

type retryingFile struct {
	vfs.File
	unit time.Duration
}

func (f retryingFile) Read(buffer []byte) (int, error) {
	return retryRead(f.unit, func() (int, error) {
		count, err := f.File.Read(buffer)
		if count > 0 {
			return count, nil // The next call meets the error again.
		}
		return count, err
	})
}

func (f retryingFile) ReadAt(buffer []byte, position int64) (int, error) {
	return retryRead(f.unit, func() (int, error) { return f.File.ReadAt(buffer, position) })
}

func (f retryingFile) Stat() (vfs.FileInfo, error) { return retryRead(f.unit, f.File.Stat) }
