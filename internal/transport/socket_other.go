//go:build !linux

package transport

import "syscall"

func setSocketOptions(syscall.RawConn) error { return nil }

func (s *batchSocket) fillReadBuffer() error {
	s.readBuffer = s.readPool.getBuffer()
	byteCount, err := s.Conn.Read(*s.readBuffer)
	s.unread = (*s.readBuffer)[:byteCount]
	return err
}
