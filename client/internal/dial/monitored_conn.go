package dial

import (
	"fmt"
	"net"
	"sync"
	"time"
)

// SilenceError reports that a node has stopped sending.
type SilenceError struct{ Duration time.Duration }

func (e SilenceError) Error() string {
	return fmt.Sprintf("no byte received for %v", e.Duration.Round(time.Millisecond))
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

// getLastReceivedAt does not count time outside Read as silence.
func (c *monitoredConn) getLastReceivedAt() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.waitingSince.IsZero() {
		return time.Now()
	}
	return c.waitingSince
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
