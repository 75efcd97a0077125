package spool

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"
)

const (
	// fileLockTimeout covers a virus scanner, an indexer or a backup program that holds a file open.
	fileLockTimeout       = 30 * time.Second
	fileLockRetryInterval = 10 * time.Millisecond
	// directoryLockTimeout covers the exit of a killed publisher, which may have to finish a sync.
	directoryLockTimeout = 5 * time.Second
)

// FileSystem holds the calls into which tests inject delays and errors.
type FileSystem struct {
	Open   func(path string, flags int, mode os.FileMode) (*os.File, error)
	Rename func(oldPath, newPath string) error
	Remove func(path string) error
	Sync   func(file *os.File) error
	Write  func(file *os.File, data []byte, index int64) error
}

var OSFileSystem = FileSystem{os.OpenFile, os.Rename, os.Remove, (*os.File).Sync, WriteAtIndex}

func WriteAtIndex(file *os.File, data []byte, index int64) error {
	_, err := file.WriteAt(data, index)
	return err
}

// retryWhileLocked repeats operation for up to fileLockTimeout while another program locks its file.
func retryWhileLocked(operation func() error) error {
	return retryOperation(fileLockTimeout, isFileLocked, operation)
}

func lockDirectory(directory string, timeout time.Duration) (lockFile *os.File, err error) {
	err = retryOperation(timeout, isLockHeld, func() error {
		lockFile, err = openLockedFile(filepath.Join(directory, lockFileName))
		return err
	})
	return lockFile, err
}

func retryOperation(timeout time.Duration, isTemporary func(error) bool, operation func() error) error {
	for startedAt := time.Now(); ; time.Sleep(fileLockRetryInterval) {
		err := operation()
		if !isTemporary(err) || time.Since(startedAt) >= timeout {
			return err
		}
	}
}

func (f FileSystem) openFile(path string, flags int) (file *os.File, err error) {
	err = retryWhileLocked(func() error {
		file, err = f.Open(path, flags, 0o600)
		return err
	})
	return file, err
}

// readFile also returns the content that precedes an error.
func (f FileSystem) readFile(path string) ([]byte, error) {
	file, err := f.openFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// overwriteFile reuses the blocks of the file, if it exists, and syncs it. It makes one attempt.
func (f FileSystem) overwriteFile(path string, content []byte) error {
	file, err := f.Open(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return cmp.Or(f.Write(file, content, 0), file.Truncate(int64(len(content))), f.Sync(file), file.Close())
}

func (f FileSystem) renameFile(oldPath, newPath string) error {
	return retryWhileLocked(func() error { return f.Rename(oldPath, newPath) })
}

// removeIfPresent makes one attempt.
func (f FileSystem) removeIfPresent(path string) error {
	err := f.Remove(path)
	if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func (f FileSystem) syncDirectory(path string) error {
	if runtime.GOOS == "windows" { // It cannot sync a directory; NTFS journals the entries.
		return nil
	}
	directory, err := f.openFile(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(directory), directory.Close())
}
