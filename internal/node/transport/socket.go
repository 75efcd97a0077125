package transport

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/tcpsocket"
)

const (
	// controlUserTimeout closes a connection whose data the peer's kernel does not acknowledge.
	// Beyond it, TCP's exponential backoff would notice the end of a partition later than a new dial.
	controlUserTimeout = 3 * time.Second
	// dataUserTimeout is longer, because the timeout also applies to a live receiver whose window
	// is closed. Data links are retired earlier if the control connection breaks.
	dataUserTimeout = 20 * time.Second
	// retransmissionMargin is how long beyond a round trip a lost packet waits if none follows it.
	retransmissionMargin = 25 * time.Millisecond
)

// bufferPool lends buffers of one size to the connections that are reading or writing right now.
type bufferPool struct {
	bufferBytes int
	buffers     sync.Pool
}

var (
	// A control buffer holds about 150 lease messages.
	controlBuffers = bufferPool{bufferBytes: 32 << 10}
	// A data buffer holds a full batch whose last message is a keyframe.
	dataBuffers = bufferPool{bufferBytes: 2 * maxBatchBytes}
	// A read buffer stays in the CPU cache until it is decrypted.
	readBuffers = bufferPool{bufferBytes: 256 << 10}
)

func getBufferPool(lane env.Lane) *bufferPool {
	if lane == env.LaneControl {
		return &controlBuffers
	}
	return &dataBuffers
}

func (p *bufferPool) getBuffer() *[]byte {
	if buffer, found := p.buffers.Get().(*[]byte); found {
		return buffer
	}
	return new(make([]byte, p.bufferBytes))
}

func (p *bufferPool) putBuffer(buffer *[]byte) { p.buffers.Put(buffer) }

// batchSocket is the connection below TLS. crypto/tls reads and writes one 16 KiB record at a
// time; batchSocket turns that into one system call per batch.
type batchSocket struct {
	net.Conn
	raw syscall.RawConn
	// writtenBytes counts from the start of the connection, and includes the unflushed batch.
	writtenBytes atomic.Int64

	// The reading goroutine owns these fields. Reads are unbuffered while readPool is nil.
	readPool *bufferPool
	// waitAndRead is the Read of raw, or of a polling.PeerSocket.
	waitAndRead func(tryRead func(descriptor uintptr) (isDone bool)) error
	readBuffer  *[]byte
	unread      []byte
	// beforeRead is called when all buffered input is consumed, before a read that may block.
	beforeRead func()
	// admitInput is set during the TLS handshake. Each read calls it, and the next calls releaseInput.
	admitInput   func() (release func(), err error)
	releaseInput func()

	// writeMutex is needed because the reading goroutine may write a TLS alert or key update.
	writeMutex sync.Mutex
	// batch is the unwritten part of batchBuffer. It is non-nil from beginBatch until it is flushed.
	batch []byte

	// The writing goroutine owns these fields.
	batchPool   *bufferPool
	batchBuffer *[]byte
}

func newBatchSocket(conn net.Conn) (*batchSocket, error) {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return nil, fmt.Errorf("peer connection has type %T, expected *net.TCPConn", conn)
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &batchSocket{Conn: conn, raw: raw, waitAndRead: raw.Read, releaseInput: func() {}}, nil
}

// finishHandshake enables buffered reads. It also disables keepalive probes: heartbeats now test
// the path, and with TCP_USER_TIMEOUT set, a single lost probe could close an idle connection.
func (s *batchSocket) finishHandshake(lane env.Lane, beforeRead func()) error {
	s.readPool, s.beforeRead = &readBuffers, beforeRead
	// These options only save time, and not every system has them.
	if lane == env.LaneControl {
		s.readPool = &controlBuffers
		_ = tcpsocket.SetUserTimeout(s.raw, controlUserTimeout)
		_ = tcpsocket.ShortenRetransmissionTimeout(s.raw, retransmissionMargin)
	} else {
		_ = tcpsocket.SetUserTimeout(s.raw, dataUserTimeout)
	}
	return s.Conn.(*net.TCPConn).SetKeepAlive(false)
}

// Read implements io.Reader.
func (s *batchSocket) Read(destination []byte) (int, error) {
	if s.admitInput != nil {
		return s.readHandshake(destination)
	}
	if s.readPool == nil {
		return s.Conn.Read(destination)
	}
	if len(s.unread) == 0 {
		s.beforeRead()
		if err := s.fillReadBuffer(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(destination, s.unread)
	if s.unread = s.unread[byteCount:]; len(s.unread) == 0 {
		s.readPool.putBuffer(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	return byteCount, nil
}

func (s *batchSocket) readHandshake(destination []byte) (int, error) {
	s.releaseInput()
	byteCount, err := s.Conn.Read(destination)
	if err != nil {
		return 0, err
	}
	release, err := s.admitInput()
	if err != nil {
		return 0, err
	}
	s.releaseInput = release
	return byteCount, nil
}

// Write implements io.Writer.
func (s *batchSocket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writtenBytes.Add(int64(len(data)))
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

// beginBatch collects all writes in a buffer from pool until they are flushed.
func (s *batchSocket) beginBatch(pool *bufferPool) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.batchPool, s.batchBuffer = pool, pool.getBuffer()
	s.batch = (*s.batchBuffer)[:0]
}

func (s *batchSocket) countBatchBytes() int {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return len(s.batch)
}

func (s *batchSocket) flushBatch() error { return s.writeBatch(s.Conn.Write) }

// tryFlushBatch writes only what the socket takes at once.
func (s *batchSocket) tryFlushBatch() error { return s.writeBatch(s.writeAvailable) }

func (s *batchSocket) writeBatch(write func([]byte) (int, error)) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		return nil
	}
	byteCount, err := write(s.batch)
	if s.batch = s.batch[byteCount:]; len(s.batch) == 0 {
		s.batchPool.putBuffer(s.batchBuffer)
		s.batch, s.batchBuffer = nil, nil
	}
	return err
}
