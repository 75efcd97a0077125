package polling

import (
	"errors"
	"iter"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/covey-live/baton/internal/node/nonblocking"
)

// writeRetryDelay follows a write to a full socket, which means that the peer has stopped reading.
const writeRetryDelay = 20 * time.Millisecond

// RunReader calls read, which must be the only reader of conn until it returns. If conn comes from
// WrapListener, with or without TLS, read gets its input once per batch, and a read timeout
// ends the input for good.
func RunReader(conn net.Conn, read func()) {
	if outer, isOuter := conn.(interface{ NetConn() net.Conn }); isOuter {
		RunReader(outer.NetConn(), read)
		return
	}
	wrapped, isWrapped := conn.(*connection)
	wasPolled := isWrapped && wrapped.runPolled(read) == nil
	if !wasPolled {
		read()
	}
}

// connection is a TCP connection that can move from Go's poller to this package's and back.
type connection struct {
	poller *Poller
	// writeMutex is held during a write, and while the connection leaves Go's poller.
	writeMutex sync.Mutex

	// mutex is never held during a call that blocks.
	mutex sync.Mutex
	// socket is closed while polled is set.
	socket                      *net.TCPConn
	polled                      *polledSocket
	readDeadline, writeDeadline time.Time
	isClosed                    bool
}

type polledSocket struct {
	rawSocket
	suspendReader func(struct{}) bool
	// isDrained is set from a read that emptied the socket until the poller finds more input.
	isDrained   bool
	isSuspended bool
	readTimer   *time.Timer
}

// runPolled returns an error only if it has not called read.
func (c *connection) runPolled(read func()) error {
	polled, panicCauses := &polledSocket{}, make(chan any, 1)
	resume, stop := iter.Pull(func(suspend func(struct{}) bool) {
		defer func() { panicCauses <- recover() }()
		polled.suspendReader = suspend
		read()
	})
	coroutine := &reader{resume: func() { resume() }}
	coroutine.mutex.Lock()
	err := c.startPolling(polled, coroutine)
	if err != nil {
		stop()
		return err
	}
	defer c.stopPolling()
	coroutine.runAndUnlock(time.Now()) // Input may be buffered above the socket.
	cause := <-panicCauses
	if cause != nil {
		panic(cause)
	}
	return nil
}

func (c *connection) startPolling(polled *polledSocket, coroutine *reader) (err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	polled.rawSocket, err = duplicateSocket(c.socket)
	if err != nil {
		return err
	}
	err = c.poller.addEncoder(polled.rawSocket, coroutine)
	if err != nil {
		return errors.Join(err, polled.toFile().Close())
	}
	c.polled, polled.readTimer = polled, time.AfterFunc(time.Until(c.readDeadline), c.expireRead)
	c.socket.Close()
	return nil
}

// stopPolling leaves the connection closed if it cannot return to Go's poller.
func (c *connection) stopPolling() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.poller.removeEncoder(c.polled.rawSocket)
	c.polled.readTimer.Stop()
	file := c.polled.toFile()
	defer file.Close()
	c.polled = nil
	if c.isClosed {
		return
	}
	socket, err := net.FileConn(file)
	if err == nil {
		c.socket = socket.(*net.TCPConn)
		_, _ = socket.SetReadDeadline(c.readDeadline), socket.SetWriteDeadline(c.writeDeadline) // They fail only after Close.
	}
}

// expireRead makes the socket readable, so that a suspended reader finds its deadline exceeded.
func (c *connection) expireRead() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.polled != nil && c.polled.isSuspended && c.checkUsable(c.readDeadline) != nil {
		c.polled.closeInput()
	}
}

func (c *connection) checkUsable(deadline time.Time) error {
	if c.isClosed {
		return net.ErrClosed
	}
	if !deadline.IsZero() && time.Until(deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *connection) getSocket() (socket *net.TCPConn, isPolled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.socket, c.polled != nil
}

func (c *connection) Read(buffer []byte) (int, error) {
	if socket, isPolled := c.getSocket(); !isPolled {
		return socket.Read(buffer)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for polled := c.polled; ; {
		err := c.checkUsable(c.readDeadline)
		if err != nil || len(buffer) == 0 {
			return 0, err
		}
		if polled.isDrained {
			polled.isSuspended = true
			c.mutex.Unlock()
			polled.suspendReader(struct{}{})
			c.mutex.Lock()
			polled.isSuspended, polled.isDrained = false, false
			continue
		}
		byteCount, err := nonblocking.Read(uintptr(polled.rawSocket), buffer)
		polled.isDrained = byteCount < len(buffer)
		if byteCount > 0 || err != nil {
			return byteCount, err
		}
	}
}

func (c *connection) Write(data []byte) (writtenBytes int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for {
		byteCount, err := c.writePrefix(data[writtenBytes:])
		writtenBytes += byteCount
		if err != nil || writtenBytes == len(data) {
			return writtenBytes, err
		}
		time.Sleep(writeRetryDelay)
	}
}

func (c *connection) writePrefix(data []byte) (int, error) {
	c.mutex.Lock()
	if socket := c.socket; c.polled == nil {
		c.mutex.Unlock()
		return socket.Write(data)
	}
	defer c.mutex.Unlock()
	err := c.checkUsable(c.writeDeadline)
	if err != nil {
		return 0, err
	}
	return nonblocking.Write(uintptr(c.polled.rawSocket), data)
}

func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	if c.polled == nil {
		return c.socket.Close()
	}
	c.polled.closeInput() // The reader then returns, and stopPolling closes the descriptor.
	return nil
}

// CloseWrite lets net/http end a response without a reset. It fails during RunReader.
func (c *connection) CloseWrite() error {
	socket, _ := c.getSocket()
	return socket.CloseWrite()
}

// SyscallConn implements syscall.Conn. Its result fails during RunReader.
func (c *connection) SyscallConn() (syscall.RawConn, error) {
	socket, _ := c.getSocket()
	return socket.SyscallConn()
}

func (c *connection) LocalAddr() net.Addr {
	socket, _ := c.getSocket()
	return socket.LocalAddr()
}

func (c *connection) RemoteAddr() net.Addr {
	socket, _ := c.getSocket()
	return socket.RemoteAddr()
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = deadline
	if c.polled == nil {
		return c.socket.SetReadDeadline(deadline)
	}
	c.polled.readTimer.Reset(time.Until(deadline))
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeDeadline = deadline
	if c.polled == nil {
		return c.socket.SetWriteDeadline(deadline)
	}
	return nil
}

// rawSocket is the descriptor of a non-blocking socket that Go's poller does not know.
type rawSocket int

// toFile passes the ownership of the descriptor to the result.
func (s rawSocket) toFile() *os.File { return os.NewFile(uintptr(s), "socket") }
