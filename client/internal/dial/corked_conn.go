package dial

import (
	"bufio"
	"cmp"
	"net"
	"sync"
)

// corkedConn joins the small writes that the WebSocket library, or TLS, makes for one frame.
type corkedConn struct {
	net.Conn

	mutex sync.Mutex // Both also write on the receiving goroutine.
	// writer is nil outside writeCorked.
	writer *bufio.Writer
}

func (c *corkedConn) writeCorked(write func() error) error {
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(c.Conn)
	c.mutex.Lock()
	c.writer = writer
	c.mutex.Unlock()

	err := write()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writer = nil
	return cmp.Or(err, writer.Flush())
}

func (c *corkedConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer != nil {
		return c.writer.Write(data)
	}
	return c.Conn.Write(data)
}
