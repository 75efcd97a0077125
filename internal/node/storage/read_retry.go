package storage

import (
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readRetryDelays precede the repetitions of a read that failed with an I/O error. They are short, because
// a request waits for them, and an error that outlasts them destroys nothing either.
var readRetryDelays = [...]time.Duration{0, time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond}

func retryRead[T any](read func() (T, error)) (T, error) {
	result, err := read()
	for index := 0; index < len(readRetryDelays) && isIOError(err); index++ {
		time.Sleep(readRetryDelays[index])
		result, err = read()
	}
	return result, err
}

// retryingFS repeats each read of data or metadata that fails with an I/O error.
type retryingFS struct{ fileSystem }

func (f retryingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := retryRead(func() (vfs.File, error) { return f.fileSystem.Open(path, options...) })
	if err != nil {
		return nil, err
	}
	return retryingFile{file}, nil
}

func (f retryingFS) OpenDir(path string) (vfs.File, error) {
	return retryRead(func() (vfs.File, error) { return f.fileSystem.OpenDir(path) })
}

func (f retryingFS) Stat(path string) (vfs.FileInfo, error) {
	return retryRead(func() (vfs.FileInfo, error) { return f.fileSystem.Stat(path) })
}

func (f retryingFS) List(path string) ([]string, error) {
	return retryRead(func() ([]string, error) { return f.fileSystem.List(path) })
}

func (f retryingFS) GetAllocatedBytes(path string) (int64, error) {
	return retryRead(func() (int64, error) { return f.fileSystem.GetAllocatedBytes(path) })
}

// hasPath returns an error unless it knows whether path exists.
func hasPath(files fileSystem, path string) (bool, error) {
	_, err := files.Stat(path)
	return err == nil, ignoreError(err, fs.ErrNotExist)
}

type retryingFile struct{ vfs.File }

func (f retryingFile) Read(buffer []byte) (int, error) {
	return retryRead(func() (int, error) {
		count, err := f.File.Read(buffer)
		if count > 0 {
			return count, nil // The next call meets the error again.
		}
		return count, err
	})
}

func (f retryingFile) ReadAt(buffer []byte, position int64) (int, error) {
	return retryRead(func() (int, error) { return f.File.ReadAt(buffer, position) })
}

func (f retryingFile) Stat() (vfs.FileInfo, error) { return retryRead(f.File.Stat) }
