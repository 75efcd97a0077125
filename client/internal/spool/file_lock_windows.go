package spool

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/windows"
)

// openLockedFile opens path without sharing, so it fails while another handle is open.
func openLockedFile(path string) (*os.File, error) {
	name, err := syscall.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	handle, err := syscall.CreateFile(name, syscall.GENERIC_WRITE, 0, nil, syscall.OPEN_ALWAYS, syscall.FILE_ATTRIBUTE_NORMAL, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(handle), path), nil
}

// isLockHeld recognizes the failure of openLockedFile for a locked path.
func isLockHeld(err error) bool { return isFileLocked(err) }

// isFileLocked includes ERROR_ACCESS_DENIED, with which a rename onto an open file fails.
func isFileLocked(err error) bool {
	return errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, windows.ERROR_LOCK_VIOLATION) ||
		errors.Is(err, windows.ERROR_USER_MAPPED_FILE) || errors.Is(err, windows.ERROR_ACCESS_DENIED)
}

func closeLockedFile(file *os.File) error { return file.Close() }

// checkOwner relies on the access list that a directory inherits from the user's profile.
func checkOwner(string) error { return nil }
