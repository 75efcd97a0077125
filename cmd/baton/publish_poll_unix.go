//go:build unix

package main

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// waitUntilReadable takes no byte of input. It returns false at once if it cannot wait for that kind of input.
func waitUntilReadable(input io.Reader) (isReadable bool) {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	raw, err := file.SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(descriptor uintptr) {
		descriptors, pollError := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, error(unix.EINTR)
		for errors.Is(pollError, unix.EINTR) {
			_, pollError = unix.Poll(descriptors, -1)
		}
		isReadable = pollError == nil && descriptors[0].Revents&unix.POLLNVAL == 0 // macOS cannot poll a terminal.
	})
	return isReadable && err == nil
}
