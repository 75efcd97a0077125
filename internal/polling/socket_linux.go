package polling

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// idleTimeoutMilliseconds is how long the polling goroutine may outlive its last connection.
const idleTimeoutMilliseconds = 500

func duplicateSocket(socket *net.TCPConn) (rawSocket, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var duplicate int
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return rawSocket(duplicate), cmp.Or(controlErr, os.NewSyscallError("fcntl", err))
}

// readAvailable returns 0 and no error if the socket has no input.
func (s rawSocket) readAvailable(buffer []byte) (int, error) {
	byteCount, err := unix.Read(int(s), buffer)
	if byteCount == 0 {
		return 0, io.EOF
	}
	return max(0, byteCount), convertError("read", err)
}

// writeAvailable writes as much of data as the socket has room for.
func (s rawSocket) writeAvailable(data []byte) (int, error) {
	byteCount, err := unix.Write(int(s), data)
	return max(0, byteCount), convertError("write", err)
}

func convertError(operation string, err error) error {
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return os.NewSyscallError(operation, err)
}

// closeInput makes the socket readable. It fails only on a broken connection, which is readable too.
func (s rawSocket) closeInput() { _ = unix.Shutdown(int(s), unix.SHUT_RD) }

// socketSet is a level-triggered epoll instance.
type socketSet struct {
	descriptor int
	events     []unix.EpollEvent
}

func newSocketSet() (*socketSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &socketSet{descriptor, make([]unix.EpollEvent, 64)}, nil
}

func (s *socketSet) addSocket(socket rawSocket) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, int(socket), &event))
}

// removeSocket cannot fail for a socket that was added.
func (s *socketSet) removeSocket(socket rawSocket) {
	_ = unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_DEL, int(socket), nil)
}

// waitForInput returns all readable sockets, or none after a signal or the idle timeout.
func (s *socketSet) waitForInput() []rawSocket {
	eventCount, _ := unix.EpollWait(s.descriptor, s.events, idleTimeoutMilliseconds)
	if eventCount == len(s.events) {
		s.events = make([]unix.EpollEvent, 2*eventCount)
		return s.waitForInput()
	}
	sockets := make([]rawSocket, max(0, eventCount))
	for index := range sockets {
		sockets[index] = rawSocket(s.events[index].Fd)
	}
	return sockets
}

func (s *socketSet) Close() error { return unix.Close(s.descriptor) }
