package client

import (
	"fmt"
	"net"
	"sync"
	"time"
)

// confirmationDelay separates the two checks that declare a node silent. After a stall of
// this process, it lets the reading goroutine find the bytes that arrived meanwhile.
const confirmationDelay = 50 * time.Millisecond

// silenceError reports that a node sent nothing for the failure timeout.
type silenceError struct{ duration time.Duration }

func (e silenceError) Error() string {
	return fmt.Sprintf("no byte received for %v", e.duration.Round(time.Millisecond))
}

// monitoredConn closes itself when one Read waits longer than the failure timeout. It is below
// TLS and all framing, so any byte counts as progress, and time outside Read does not count.
type monitoredConn struct {
	net.Conn

	mutex        sync.Mutex
	timeout      *failureTimeout
	minTimeout   time.Duration
	timer        *time.Timer
	checkAt      time.Time
	waitingSince time.Time // Zero outside Read.
	isSuspected  bool
	closeCause   error
}

func (c *monitoredConn) startMonitor(timeout *failureTimeout) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timeout = timeout
	delay := timeout.minimum - confirmationDelay
	c.timer, c.checkAt = time.AfterFunc(delay, c.checkSilence), time.Now().Add(delay)
}

func (c *monitoredConn) setMinTimeout(timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.minTimeout = timeout
}

func (c *monitoredConn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	c.waitingSince = time.Now()
	c.mutex.Unlock()

	count, err := c.Conn.Read(buffer)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timeout != nil && count > 0 {
		// A filling uplink queue delays the TCP acknowledgements that the node's frames need.
		// Slow start at most doubles that delay from one gap to the next.
		now := time.Now()
		c.timeout.raiseTo(now.Sub(c.waitingSince)*5/2, now)
	}
	c.waitingSince, c.isSuspected = time.Time{}, false
	return count, err
}

func (c *monitoredConn) checkSilence() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeCause != nil {
		return
	}
	now := time.Now()
	var silence time.Duration
	if !c.waitingSince.IsZero() {
		silence = now.Sub(c.waitingSince)
	}
	switch remaining := max(c.timeout.getDuration(now), c.minTimeout) - confirmationDelay - silence; {
	case remaining > 0:
		c.scheduleCheck(min(remaining, c.timeout.minimum)) // The next byte may shorten the timeout.
	case !c.isSuspected:
		c.isSuspected = silence > 0
		c.scheduleCheck(confirmationDelay + min(lagFactor*now.Sub(c.checkAt), maxAdaptedTimeout))
	default:
		c.closeCause = silenceError{silence}
		_ = c.Conn.Close()
	}
}

func (c *monitoredConn) scheduleCheck(delay time.Duration) {
	c.checkAt = time.Now().Add(delay)
	c.timer.Reset(delay)
}

func (c *monitoredConn) Close() error { return c.closeWithCause(net.ErrClosed) }

func (c *monitoredConn) closeWithCause(cause error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeCause != nil {
		return nil
	}
	c.closeCause = cause
	if c.timer != nil {
		c.timer.Stop()
	}
	return c.Conn.Close()
}

func (c *monitoredConn) getCloseCause() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeCause
}
