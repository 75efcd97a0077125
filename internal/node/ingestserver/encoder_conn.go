package ingestserver

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/node/publish"
)

const (
	// encoderTimeout is five heartbeat intervals. Nothing waits for it: an encoder that reconnects
	// takes the stream over whether or not its old connection is open.
	encoderTimeout = 10 * time.Second
	// deadlineSlack lets one deadline serve the reads or writes of a whole second.
	deadlineSlack = time.Second
	// recheckTimeout is the last part of a read's timeout. It starts when the rest has expired, so that it finds
	// the input that arrived during a pause of this process.
	recheckTimeout = 500 * time.Millisecond
	// closingTimeout is the time that an encoder has to read the last frame and to close.
	closingTimeout = 2 * time.Second
)

// encoderHijacker gives the WebSocket library an encoderConn.
type encoderHijacker struct {
	http.ResponseWriter
	conn encoderConn
}

func (h *encoderHijacker) Hijack() (_ net.Conn, buffers *bufio.ReadWriter, err error) {
	h.conn.Conn, buffers, err = http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	// The library redirects only the reader to the returned connection. Hijack has flushed the writer.
	buffers.Writer.Reset(&h.conn)
	return &h.conn, buffers, nil
}

// encoderConn applies encoderTimeout to each read and write rather than to a frame, so neither a
// large chunk on a slow link nor time spent in backpressure counts as a stall.
type encoderConn struct {
	net.Conn
	// readCount is nil before a Hello or Join. The sockets of an attempt share it.
	readCount atomic.Pointer[atomic.Uint64]

	mutex                       sync.Mutex
	readDeadline, writeDeadline time.Time
	isClosing                   bool
}

func (c *encoderConn) Read(buffer []byte) (int, error) {
	c.extendDeadline(&c.readDeadline, c.SetReadDeadline, encoderTimeout-recheckTimeout, deadlineSlack)
	byteCount, err := c.Conn.Read(buffer)
	if byteCount == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		c.extendDeadline(&c.readDeadline, c.SetReadDeadline, recheckTimeout, 0)
		byteCount, err = c.Conn.Read(buffer)
	}
	if count := c.readCount.Load(); count != nil && byteCount > 0 {
		count.Add(1)
	}
	if errors.Is(err, io.EOF) { // The WebSocket library would report the end of the message, and thus a malformed frame.
		err = publish.ErrDisconnected
	}
	return byteCount, err
}

func (c *encoderConn) Write(data []byte) (int, error) {
	c.extendDeadline(&c.writeDeadline, c.SetWriteDeadline, encoderTimeout, deadlineSlack)
	return c.Conn.Write(data)
}

func (c *encoderConn) extendDeadline(deadline *time.Time, setDeadline func(time.Time) error, timeout, slack time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosing && time.Until(*deadline) < timeout {
		*deadline = time.Now().Add(timeout + slack)
		_ = setDeadline(*deadline) // If it fails, so does the read or write.
	}
}

func (c *encoderConn) startClosing() { c.setFinalDeadline(closingTimeout) }

// interrupt fails every read and write.
func (c *encoderConn) interrupt() { c.setFinalDeadline(0) }

func (c *encoderConn) setFinalDeadline(timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if deadline := time.Now().Add(timeout); !c.isClosing || deadline.Before(c.readDeadline) {
		c.isClosing, c.readDeadline = true, deadline
		_ = c.SetDeadline(deadline)
	}
}
