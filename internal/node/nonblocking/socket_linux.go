package nonblocking

import (
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read returns 0 and no error if the socket has no input. buffer must not be empty.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	byteCount, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if byteCount == 0 {
		return 0, io.EOF
	}
	return convertResult("read", byteCount, errno)
}

// Write writes as much of data as the socket has room for, which may be nothing.
func Write(descriptor uintptr, data []byte) (int, error) {
	byteCount, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	return convertResult("write", byteCount, errno)
}

// PollEvents fills events, which must not be empty, from an epoll instance. It returns their number, or 0 after an error.
func PollEvents(descriptor uintptr, events []unix.EpollEvent) int {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(eventCount)
}

func convertResult(operation string, byteCount uintptr, errno unix.Errno) (int, error) {
	switch errno {
	case 0:
		return int(byteCount), nil
	case unix.EAGAIN:
		return 0, nil
	default:
		return 0, os.NewSyscallError(operation, errno)
	}
}
