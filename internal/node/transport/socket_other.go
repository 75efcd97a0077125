//go:build !linux

package transport

type rawCalls struct{}

func (*batchSocket) bindRawCalls() {}

func (s *batchSocket) fillReadBuffer() error {
	s.readBuffer = s.readPool.getBuffer()
	byteCount, err := s.Conn.Read((*s.readBuffer)[len(s.unread):])
	s.unread = (*s.readBuffer)[:copy(*s.readBuffer, s.unread)+byteCount]
	return err
}

func (*batchSocket) writeAvailable() (int, error) { return 0, nil }
