package transport

import (
	"cmp"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/nonblocking"
)

const (
	// controlUserTimeout closes a connection whose data the peer's kernel does not acknowledge.
	// It allows three retransmissions at a 120 ms round trip. Beyond that, TCP's exponential
	// backoff would notice the end of a partition later than a new dial does.
	controlUserTimeout = 3 * time.Second
	// dataUserTimeout is longer, because the timeout also applies to a live receiver whose window
	// is closed. Data links are retired earlier if the control connection breaks.
	dataUserTimeout = 20 * time.Second
)

func setSocketOptions(raw syscall.RawConn, lane env.Lane) error {
	userTimeout := dataUserTimeout
	if lane == env.LaneControl {
		userTimeout = controlUserTimeout
	}
	return setTCPOption(raw, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()))
}

func setUnsentLimit(raw syscall.RawConn, byteCount int) error {
	return setTCPOption(raw, unix.TCP_NOTSENT_LOWAT, byteCount)
}

func setTCPOption(raw syscall.RawConn, option, value int) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
	})
	return cmp.Or(err, os.NewSyscallError("setsockopt", optionErr))
}

// fillReadBuffer waits for input without holding a buffer.
func (s *batchSocket) fillReadBuffer() error {
	var readErr error
	err := s.raw.Read(func(descriptor uintptr) (isDone bool) {
		buffer := s.readPool.getBuffer()
		byteCount, err := nonblocking.Read(descriptor, *buffer)
		if byteCount > 0 {
			s.readBuffer, s.unread = buffer, (*buffer)[:byteCount]
			return true
		}
		s.readPool.putBuffer(buffer)
		readErr = err
		return err != nil
	})
	return cmp.Or(err, readErr)
}

// writeAvailable writes as much of data as the socket has room for.
func (s *batchSocket) writeAvailable(data []byte) (byteCount int, err error) {
	rawErr := s.raw.Write(func(descriptor uintptr) (isDone bool) {
		byteCount, err = nonblocking.Write(descriptor, data)
		return true
	})
	return byteCount, cmp.Or(rawErr, err)
}
