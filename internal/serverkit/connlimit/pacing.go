package connlimit

import (
	"net"
	"time"
)

const (
	// Below minPacedDelay, a burst of the server's own work is no sign of overload.
	minPacedDelay = 25 * time.Millisecond
	// A connection costs about 0.5 ms, and 1 ms with TLS. At a delay of 50 ms, new connections thus get up to one core.
	delayPerAcceptInterval = 50
	// maxAcceptInterval lets health checks and the clients of a failed node in, whatever the delay.
	maxAcceptInterval = 10 * time.Millisecond
)

// PaceListener returns a listener that accepts more slowly the longer the server's work in progress waits, as getDelay reports.
// Late clients dial again, and the setup of their connections would otherwise take the CPU time that ends the delay.
// A connection costs nothing while it waits in the kernel, and almost nothing if its client gives up meanwhile.
func PaceListener(inner net.Listener, getDelay func() time.Duration) net.Listener {
	return pacedListener{inner, getDelay}
}

type pacedListener struct {
	net.Listener
	getDelay func() time.Duration
}

func (l pacedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		delay := l.getDelay()
		if err != nil || delay < minPacedDelay {
			return accepted, err
		}
		if !HasPeerClosed(accepted) {
			time.Sleep(min(delay/delayPerAcceptInterval, maxAcceptInterval))
			return accepted, nil
		}
		accepted.Close()
	}
}
