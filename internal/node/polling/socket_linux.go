package polling

import (
	"cmp"
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/node/nonblocking"
)

func duplicateSocket(socket *net.TCPConn) (rawSocket, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var duplicate int
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return rawSocket(duplicate), cmp.Or(controlErr, os.NewSyscallError("fcntl", err))
}

// closeInput makes the socket readable. It fails only on a broken connection, which is readable too.
func (s rawSocket) closeInput() { _ = unix.Shutdown(int(s), unix.SHUT_RD) }

// socketSet is a level-triggered epoll instance.
type socketSet struct {
	descriptor int
	// trigger is a second instance, which Go's poller watches. It holds the first as a one-shot
	// entry, so input wakes a thread only after armTrigger.
	trigger    *os.File
	rawTrigger syscall.RawConn
	events     []unix.EpollEvent
}

func newSocketSet() (*socketSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	trigger, triggerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err = cmp.Or(err, triggerErr, unix.SetNonblock(trigger, true), setTriggerEntry(trigger, unix.EPOLL_CTL_ADD, descriptor))
	s := &socketSet{descriptor: descriptor, trigger: os.NewFile(uintptr(trigger), "epoll"), events: make([]unix.EpollEvent, 64)}
	if err == nil {
		s.rawTrigger, err = s.trigger.SyscallConn()
	}
	if err != nil {
		s.Close()
		return nil, os.NewSyscallError("epoll", err)
	}
	return s, nil
}

func setTriggerEntry(trigger, operation, descriptor int) error {
	return unix.EpollCtl(trigger, operation, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
}

func (s *socketSet) addSocket(socket rawSocket) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, int(socket), &event))
}

// removeSocket cannot fail for a socket that was added.
func (s *socketSet) removeSocket(socket rawSocket) {
	_ = unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_DEL, int(socket), nil)
}

// armTrigger makes the next input, or any pending one, call the argument of watchTrigger once.
func (s *socketSet) armTrigger() (err error) {
	controlErr := s.rawTrigger.Control(func(trigger uintptr) { err = setTriggerEntry(int(trigger), unix.EPOLL_CTL_MOD, s.descriptor) })
	return cmp.Or(controlErr, err)
}

// watchTrigger returns after Close.
func (s *socketSet) watchTrigger(handleInput func()) {
	events := make([]unix.EpollEvent, 1)
	// Taking the one-shot event disables the entry.
	takeEvent := func(trigger uintptr) bool { return nonblocking.PollEvents(trigger, events) > 0 }
	for s.rawTrigger.Read(takeEvent) == nil {
		handleInput()
	}
}

// listReadable returns an event for each socket that has input. The next call overwrites them.
func (s *socketSet) listReadable() []unix.EpollEvent {
	for {
		eventCount := nonblocking.PollEvents(uintptr(s.descriptor), s.events)
		if eventCount < len(s.events) {
			return s.events[:eventCount]
		}
		s.events = make([]unix.EpollEvent, 2*len(s.events))
	}
}

func (s *socketSet) Close() error { return errors.Join(s.trigger.Close(), unix.Close(s.descriptor)) }
