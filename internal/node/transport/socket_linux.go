package transport

import (
	"cmp"

	"github.com/covey-live/baton/internal/node/nonblocking"
)

// fillReadBuffer extends unread. It waits for input without holding a buffer.
func (s *batchSocket) fillReadBuffer() error {
	var readErr error
	err := s.waitAndRead(func(descriptor uintptr) (isDone bool) {
		buffer := s.readPool.getBuffer()
		byteCount, err := nonblocking.Read(descriptor, (*buffer)[len(s.unread):])
		if byteCount > 0 {
			s.readBuffer, s.unread = buffer, (*buffer)[:copy(*buffer, s.unread)+byteCount]
			return true
		}
		s.readPool.putBuffer(buffer)
		readErr = err
		return err != nil
	})
	return cmp.Or(err, readErr)
}

// writeAvailable writes as much of data as the socket has room for.
func (s *batchSocket) writeAvailable(data []byte) (byteCount int, err error) {
	rawErr := s.raw.Write(func(descriptor uintptr) (isDone bool) {
		byteCount, err = nonblocking.Write(descriptor, data)
		return true
	})
	return byteCount, cmp.Or(rawErr, err)
}
