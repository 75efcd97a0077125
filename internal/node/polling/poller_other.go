//go:build !linux

package polling

import (
	"net"
	"syscall"
	"time"

	"github.com/covey-live/baton/internal/node/pacing"
)

// Poller runs no ticks, because polling needs epoll.
type Poller struct{}

// New returns a poller that never calls runStages.
func New(_ pacing.Pacer, _ func(readEncoders, readPeers func())) *Poller { return &Poller{} }

// WrapListener returns inner.
func (*Poller) WrapListener(inner net.Listener) net.Listener { return inner }

// RunReader calls read.
func RunReader(_ net.Conn, read func()) { read() }

// PeerSocket waits in Go's poller.
type PeerSocket struct{ syscall.RawConn }

// NewPeerSocket wraps raw.
func (*Poller) NewPeerSocket(_ net.Conn, raw syscall.RawConn) *PeerSocket { return &PeerSocket{raw} }

// RunReader calls read.
func (*PeerSocket) RunReader(read func()) { read() }

// ReadPromptly does nothing.
func (*PeerSocket) ReadPromptly(time.Duration) {}
