//go:build unix

package spool

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// openLockedFile fails if path is locked. The lock ends with the file or the process.
func openLockedFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// isLockHeld recognizes the failure of openLockedFile for a locked path.
func isLockHeld(err error) bool { return errors.Is(err, syscall.EWOULDBLOCK) || isFileLocked(err) }

// isFileLocked recognizes a sharing violation on an SMB mount.
func isFileLocked(err error) bool { return errors.Is(err, syscall.EBUSY) }

// closeLockedFile unlocks explicitly, because a forked child shares the lock until its exec.
func closeLockedFile(file *os.File) error {
	return errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_UN), file.Close())
}

// checkOwner refuses a directory of another user, who could add a spool to it.
func checkOwner(directory string) error {
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return fmt.Errorf("%q belongs to uid=%d, expected %d", directory, owner, os.Geteuid())
	}
	return nil
}
