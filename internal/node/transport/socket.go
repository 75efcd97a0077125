package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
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
	// A TLS record starts with its type, a version and its length.
	tlsHeaderBytes = 5
	// handshakeReadBytes holds a flight of the handshake.
	handshakeReadBytes = 3 << 10
)

// bufferPool lends buffers of one size to the connections that are reading or writing right now.
type bufferPool struct {
	bufferBytes int
	buffers     sync.Pool
}

var (
	// A control buffer holds about 150 lease messages. Each read buffer exceeds a record.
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

// batchSocket is the connection below TLS or sealed records. It makes one system call per batch of records.
type batchSocket struct {
	net.Conn
	raw   syscall.RawConn
	calls rawCalls
	// writtenBytes counts from the start of the connection, and includes the unflushed batch.
	writtenBytes atomic.Int64

	// The reading goroutine owns these fields. readPool is nil until the peer's hello.
	readPool *bufferPool
	// waitAndRead is the Read of raw, or of a polling.PeerSocket.
	waitAndRead func(tryRead func(descriptor uintptr) (isDone bool)) error
	// unread is in readBuffer, or else in remainder, which holds an incomplete record between two reads.
	readBuffer        *[]byte
	unread, remainder []byte
	// tlsRecordBytes is what Read has not yet returned of the current TLS record.
	tlsRecordBytes int
	// beforeRead is called when all complete records are consumed, before a read that may block.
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
	socket := &batchSocket{Conn: conn, raw: raw, waitAndRead: raw.Read, releaseInput: func() {}}
	socket.bindRawCalls()
	return socket, nil
}

// finishHandshake enables large reads. It also disables keepalive probes: heartbeats now test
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

// Read implements io.Reader for crypto/tls. It stops at the end of each record, so crypto/tls buffers no sealed
// record that follows the hello.
func (s *batchSocket) Read(destination []byte) (int, error) {
	if s.tlsRecordBytes == 0 {
		header, err := s.peekInput(tlsHeaderBytes)
		if err != nil {
			return 0, err
		}
		s.tlsRecordBytes = tlsHeaderBytes + int(binary.BigEndian.Uint16(header[tlsHeaderBytes-2:]))
	}
	input, err := s.peekInput(1)
	byteCount := copy(destination, input[:min(len(input), s.tlsRecordBytes)])
	s.tlsRecordBytes -= byteCount
	s.discardInput(byteCount)
	return byteCount, err
}

// peekInput implements bufferedInput. byteCount is at most the size of a sealed record.
func (s *batchSocket) peekInput(byteCount int) ([]byte, error) {
	for len(s.unread) < byteCount {
		s.remainder = append(s.remainder[:0], s.unread...)
		s.unread = s.remainder
		err := s.readInput()
		if errors.Is(err, io.EOF) && len(s.unread) > 0 {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, err
		}
	}
	return s.unread, nil
}

func (s *batchSocket) discardInput(byteCount int) { s.unread = s.unread[byteCount:] }

// readInput extends unread, which is in remainder.
func (s *batchSocket) readInput() error {
	if s.readPool == nil {
		return s.readHandshake()
	}
	if s.readBuffer != nil {
		s.readPool.putBuffer(s.readBuffer)
		s.readBuffer = nil
	}
	s.beforeRead()
	return s.fillReadBuffer()
}

func (s *batchSocket) readHandshake() error {
	s.releaseInput()
	s.remainder = slices.Grow(s.remainder, handshakeReadBytes)
	byteCount, err := s.Conn.Read(s.remainder[len(s.remainder):cap(s.remainder)])
	s.unread = s.remainder[:len(s.remainder)+byteCount]
	if err != nil || s.admitInput == nil {
		return err
	}
	release, err := s.admitInput()
	if err == nil {
		s.releaseInput = release
	}
	return err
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

// writeSealed adds plaintext to the batch, which must have begun.
func (s *batchSocket) writeSealed(cipher *recordCipher, plaintext []byte) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	previousBytes := len(s.batch)
	s.batch, err = cipher.appendRecords(s.batch, plaintext)
	s.writtenBytes.Add(int64(len(s.batch) - previousBytes))
	return err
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

func (s *batchSocket) flushBatch() error {
	return s.writeBatch(func() (int, error) { return s.Conn.Write(s.batch) })
}

// tryFlushBatch writes only what the socket takes at once.
func (s *batchSocket) tryFlushBatch() error { return s.writeBatch(s.writeAvailable) }

func (s *batchSocket) writeBatch(write func() (int, error)) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		return nil
	}
	byteCount, err := write()
	s.batch = s.batch[byteCount:]
	if len(s.batch) == 0 {
		s.batchPool.putBuffer(s.batchBuffer)
		s.batch, s.batchBuffer = nil, nil
	}
	return err
}
