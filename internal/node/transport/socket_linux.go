package transport

import (
	"cmp"

	"github.com/covey-live/baton/internal/node/nonblocking"
)

// rawCalls holds the callbacks of a socket's reads and writes, and their results, so that a call allocates nothing.
// The reading goroutine owns the first two fields, and writeMutex guards the others.
type rawCalls struct {
	read    func(descriptor uintptr) (isDone bool)
	readErr error

	write        func(descriptor uintptr) (isDone bool)
	writeErr     error
	writtenBytes int
}

func (s *batchSocket) bindRawCalls() { s.calls.read, s.calls.write = s.tryRead, s.tryWrite }

// fillReadBuffer extends unread. It waits for input without holding a buffer.
func (s *batchSocket) fillReadBuffer() error {
	err := s.waitAndRead(s.calls.read)
	return cmp.Or(err, s.calls.readErr)
}

func (s *batchSocket) tryRead(descriptor uintptr) (isDone bool) {
	buffer := s.readPool.getBuffer()
	byteCount, err := nonblocking.Read(descriptor, (*buffer)[len(s.unread):])
	s.calls.readErr = err
	if byteCount == 0 {
		s.readPool.putBuffer(buffer)
		return err != nil
	}
	s.readBuffer, s.unread = buffer, (*buffer)[:copy(*buffer, s.unread)+byteCount]
	return true
}

// writeAvailable writes as much of batch as the socket has room for.
func (s *batchSocket) writeAvailable() (int, error) {
	err := s.raw.Write(s.calls.write)
	if err != nil {
		return 0, err
	}
	return s.calls.writtenBytes, s.calls.writeErr
}

func (s *batchSocket) tryWrite(descriptor uintptr) (isDone bool) {
	s.calls.writtenBytes, s.calls.writeErr = nonblocking.Write(descriptor, s.batch)
	return true
}
