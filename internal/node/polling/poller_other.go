//go:build !linux

package polling

import (
	"net"

	"github.com/covey-live/baton/internal/node/pacing"
)

// WrapListener returns inner, because polling needs epoll.
func WrapListener(inner net.Listener, _ pacing.Pacer, _ func(runReaders func())) net.Listener {
	return inner
}

// RunReader calls read.
func RunReader(_ net.Conn, read func()) { read() }
