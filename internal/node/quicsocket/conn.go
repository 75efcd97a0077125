package quicsocket

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
)

var errNoStream = errors.New("the encoder has not opened its stream")

// streamConn is the first stream of a connection. Any end of the connection reads as io.EOF.
type streamConn struct {
	conn   *quic.Conn
	stream atomic.Pointer[quic.Stream]
	// output is set before stream.
	output *sendBuffer

	// The mutex guards what applies until there is a stream.
	mutex                       sync.Mutex
	readDeadline, writeDeadline time.Time
	acceptTimer                 *time.Timer
}

func (c *streamConn) Read(buffer []byte) (byteCount int, err error) {
	stream := c.stream.Load()
	if stream == nil {
		stream, err = c.acceptStream()
		if err != nil {
			return 0, err
		}
	}
	byteCount, err = stream.Read(buffer)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		err = io.EOF
	}
	return byteCount, err
}

func (c *streamConn) acceptStream() (*quic.Stream, error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	c.mutex.Lock()
	c.acceptTimer = time.AfterFunc(idleTimeout, func() { cancel(os.ErrDeadlineExceeded) })
	c.applyDeadlines()
	c.mutex.Unlock()
	stream, err := c.conn.AcceptStream(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.acceptTimer.Stop()
	c.acceptTimer = nil
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err != nil {
		return nil, io.EOF
	}
	c.output = newSendBuffer(stream)
	c.stream.Store(stream)
	c.applyDeadlines()
	go c.echoProbes()
	return stream, nil
}

// echoProbes answers each datagram with an empty one, until the connection ends. quic-go resends what an
// outage has discarded only after the ack of a later packet, and its own acks elicit none.
func (c *streamConn) echoProbes() {
	for {
		_, err := c.conn.ReceiveDatagram(c.conn.Context())
		hasFailed := err != nil || c.conn.SendDatagram(nil) != nil
		if hasFailed {
			return
		}
	}
}

// applyDeadlines requires the mutex.
func (c *streamConn) applyDeadlines() {
	if stream := c.stream.Load(); stream != nil {
		_, _ = stream.SetReadDeadline(c.readDeadline), stream.SetWriteDeadline(c.writeDeadline) // They never fail.
	} else if c.acceptTimer != nil && !c.readDeadline.IsZero() {
		c.acceptTimer.Reset(time.Until(c.readDeadline))
	}
}

func (c *streamConn) Write(data []byte) (int, error) {
	if c.stream.Load() == nil {
		return 0, errNoStream
	}
	return c.output.Write(data)
}

func (c *streamConn) SetDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.readDeadline, &c.writeDeadline)
}

func (c *streamConn) SetReadDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.readDeadline)
}

func (c *streamConn) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.writeDeadline)
}

func (c *streamConn) setDeadlines(deadline time.Time, fields ...*time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, field := range fields {
		*field = deadline
	}
	c.applyDeadlines()
	return nil
}

// Close discards what is not delivered.
func (c *streamConn) Close() error { return c.conn.CloseWithError(0, "") }

func (c *streamConn) LocalAddr() net.Addr  { return c.conn.LocalAddr() }
func (c *streamConn) RemoteAddr() net.Addr { return c.conn.RemoteAddr() }
