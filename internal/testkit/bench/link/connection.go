package link

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// A receive buffer starts small, since most connections receive only acks, and doubles when a
// read fills it.
const (
	minReceiveBytes = 512
	maxReceiveBytes = 256 << 10
)

// connection is the client's end of an emulated connection. The embedded Conn is the real socket.
type connection struct {
	net.Conn
	uplink, downlink *queue

	writeMutex sync.Mutex
	readMutex  sync.Mutex
	// unread has arrived but did not fit the caller's buffer. readMutex guards it.
	unread []byte
}

func (c *connection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.uplink.push(data)
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if len(c.unread) == 0 {
		var err error
		c.unread, err = c.downlink.pop()
		if err != nil {
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				c.uplink.fail(&c.uplink.producer, err)
			}
			return 0, err
		}
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// NetConn lets a client read the properties of the socket.
func (c *connection) NetConn() net.Conn { return c.Conn }

// Close returns at once. The node sees it after the bytes that were already written.
func (c *connection) Close() error {
	c.uplink.finish(io.EOF)
	c.downlink.fail(&c.downlink.consumer, net.ErrClosed)
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.downlink.setDeadline(&c.downlink.consumer, deadline)
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.uplink.setDeadline(&c.uplink.producer, deadline)
	return nil
}

// reset fails both ends at once and discards the bytes in flight.
func (c *connection) reset() {
	for _, direction := range []*queue{c.uplink, c.downlink} {
		direction.fail(&direction.producer, errLinkDown)
		direction.fail(&direction.consumer, errLinkDown)
	}
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		_ = socket.SetLinger(0) // It fails only if the socket is already closed.
	}
	_ = c.Conn.Close()
}

// relayUplink writes arrived bytes to the socket until either end closes.
func (c *connection) relayUplink() {
	for {
		data, err := c.uplink.pop()
		if err != nil {
			_ = c.Conn.Close()
			return
		}
		// After a write error, relayDownlink reads what the node sent last, and then the error.
		_, _ = c.Conn.Write(data)
	}
}

// relayDownlink reads from the socket until either end closes it.
func (c *connection) relayDownlink() {
	buffer := make([]byte, minReceiveBytes)
	for {
		count, readErr := c.Conn.Read(buffer)
		_, err := c.downlink.push(buffer[:count])
		if err != nil {
			return
		}
		if readErr != nil {
			c.downlink.finish(readErr)
			c.uplink.fail(&c.uplink.consumer, readErr)
			return
		}
		if count == len(buffer) && count < maxReceiveBytes {
			buffer = make([]byte, 2*count)
		}
	}
}
