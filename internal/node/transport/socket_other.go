//go:build !linux

package transport

func (s *batchSocket) fillReadBuffer() error {
	s.readBuffer = s.readPool.getBuffer()
	byteCount, err := s.Conn.Read(*s.readBuffer)
	s.unread = (*s.readBuffer)[:byteCount]
	return err
}

func (*batchSocket) writeAvailable([]byte) (int, error) { return 0, nil }
