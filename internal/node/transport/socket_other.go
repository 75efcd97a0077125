//go:build !linux

package transport

import (
	"syscall"

	"github.com/covey-live/baton/internal/core/env"
)

func setSocketOptions(syscall.RawConn, env.Lane) error { return nil }

func (s *batchSocket) fillReadBuffer() error {
	s.readBuffer = s.readPool.getBuffer()
	byteCount, err := s.Conn.Read(*s.readBuffer)
	s.unread = (*s.readBuffer)[:byteCount]
	return err
}

func setUnsentLimit(syscall.RawConn, int) error { return nil }

func (*batchSocket) writeAvailable([]byte) (int, error) { return 0, nil }
