package client

import (
	"fmt"
	"net"
	"sync"
	"time"
)

// silenceError reports that a node has stopped sending.
type silenceError struct{ duration time.Duration }

func (e silenceError) Error() string {
	return fmt.Sprintf("no byte received for %v", e.duration.Round(time.Millisecond))
}

// monitoredConn records why it was closed, and how long a Read has waited. It is below TLS and all
// framing, so any byte counts as progress.
type monitoredConn struct {
	net.Conn

	mutex        sync.Mutex
	waitingSince time.Time // Zero outside Read.
	closeCause   error
}

func (c *monitoredConn) Read(buffer []byte) (int, error) {
	c.setWaitingSince(time.Now())
	defer c.setWaitingSince(time.Time{})
	return c.Conn.Read(buffer)
}

func (c *monitoredConn) setWaitingSince(at time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waitingSince = at
}

// getLastHeardAt does not count time outside Read as silence.
func (c *monitoredConn) getLastHeardAt() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.waitingSince.IsZero() {
		return time.Now()
	}
	return c.waitingSince
}

// closeOnSilence closes the connection with cause once a Read has waited for timeout, unless stop is called first.
func (c *monitoredConn) closeOnSilence(timeout time.Duration, cause error) (stop func()) {
	return watchTimeout(timeout, c.getLastHeardAt, func() { _ = c.closeWithCause(cause) })
}

func (c *monitoredConn) Close() error { return c.closeWithCause(net.ErrClosed) }

func (c *monitoredConn) closeWithCause(cause error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeCause != nil {
		return nil
	}
	c.closeCause = cause
	return c.Conn.Close()
}

func (c *monitoredConn) getCloseCause() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeCause
}
