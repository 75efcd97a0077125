package transport

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"

	"github.com/covey-live/baton/internal/core/env"
)

// bufferPool lends buffers of one size to the connections that are reading or writing right now.
type bufferPool struct {
	bufferBytes int
	buffers     sync.Pool
}

var (
	// A control buffer holds about 150 lease messages.
	controlBuffers = bufferPool{bufferBytes: 32 << 10}
	// A data buffer holds a full batch with its TLS record overhead.
	dataBuffers = bufferPool{bufferBytes: maxBatchBytes + 8<<10}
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

	// The reading goroutine owns these fields. Reads are unbuffered while readPool is nil.
	readPool   *bufferPool
	readBuffer *[]byte
	unread     []byte
	// beforeRead is called when all buffered input is consumed, before a read that may block.
	beforeRead func()

	// writeMutex is needed because the reading goroutine may write a TLS alert or key update.
	writeMutex sync.Mutex
	// batch is the unwritten part of batchBuffer. It is non-nil from beginBatch until it is flushed.
	batch []byte

	// The writing goroutine owns these fields.
	batchPool   *bufferPool
	batchBuffer *[]byte
	unsentLimit int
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
	return &batchSocket{Conn: conn, raw: raw}, nil
}

// finishHandshake enables buffered reads. It also disables keepalive probes: heartbeats now test
// the path, and with TCP_USER_TIMEOUT set, a single lost probe could close an idle connection.
func (s *batchSocket) finishHandshake(lane env.Lane, beforeRead func()) error {
	s.readPool, s.beforeRead = getBufferPool(lane), beforeRead
	return errors.Join(s.Conn.(*net.TCPConn).SetKeepAlive(false), setSocketOptions(s.raw, lane))
}

// Read implements io.Reader.
func (s *batchSocket) Read(destination []byte) (int, error) {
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

// Write implements io.Writer.
func (s *batchSocket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

// limitUnsentBytes makes writes block while the socket has byteCount unsent bytes, so that a backlog
// stays in the send queue, where other connections of the link can take it.
func (s *batchSocket) limitUnsentBytes(byteCount int) error {
	if s.unsentLimit == byteCount {
		return nil
	}
	s.unsentLimit = byteCount
	return setUnsentLimit(s.raw, byteCount)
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
