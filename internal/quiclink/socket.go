package quiclink

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// Once an ack is rebindDelay overdue, a write checks the host's address, at most every rebindInterval.
	rebindDelay    = 100 * time.Millisecond
	rebindInterval = 20 * time.Millisecond
	// readRetryDelay prevents a busy loop on a socket whose every read fails, and that an outage keeps from being replaced.
	readRetryDelay = 2 * time.Millisecond
)

// socket is a connected UDP socket, which unlike an unconnected one reports a closed port. quic-go
// would end the connection at any error, so after the handshake all others count as lost packets. If
// the host gets another address, a new socket replaces the old one, and the node sees a migration.
type socket struct {
	remote     *net.UDPAddr
	open       func(context.Context) (net.Conn, error)
	congestion *congestionControl
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	conn  net.Conn
	// replaced is closed with conn's replacement.
	replaced                chan struct{}
	isEstablished, isBroken bool
	failure                 error
	checkedAt               time.Time
	// roundTrip is the time from the first write, at sentAt, to the node's first packet.
	sentAt    time.Time
	roundTrip time.Duration
}

func newSocket(conn net.Conn, open func(context.Context) (net.Conn, error), congestion *congestionControl) (*socket, error) {
	remote, isConnected := conn.RemoteAddr().(*net.UDPAddr)
	if !isConnected {
		return nil, errors.Join(errors.New("the UDP socket is not connected"), conn.Close())
	}
	s := &socket{remote: remote, open: open, congestion: congestion, conn: conn, replaced: make(chan struct{})}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

// markEstablished returns the round trip. That is too long by a timeout if the first packet was lost.
func (s *socket) markEstablished() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEstablished = true
	return s.roundTrip
}

// explainError returns the error that has ended the socket in place of quic-go's report of it.
func (s *socket) explainError(err error) error {
	if err == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	return err
}

func (s *socket) getConn() (conn net.Conn, replaced <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.conn, s.replaced
}

// handleError returns nil if the connection continues.
func (s *socket) handleError(conn net.Conn, err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.ctx.Err() != nil:
		return net.ErrClosed
	case !s.isEstablished || errors.Is(err, syscall.ECONNREFUSED):
		s.failure = err
		return err
	}
	s.isBroken = s.isBroken || conn == s.conn
	return nil
}

func (s *socket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		conn, replaced := s.getConn()
		byteCount, err := conn.Read(buffer)
		if err == nil {
			s.recordAnswer()
			return byteCount, s.remote, nil
		}
		err = s.handleError(conn, err)
		if err != nil {
			return 0, nil, err
		}
		select {
		case <-replaced:
		case <-s.ctx.Done():
		case <-time.After(readRetryDelay):
		}
	}
}

func (s *socket) recordAnswer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.roundTrip == 0 {
		s.roundTrip = max(time.Since(s.sentAt), time.Microsecond)
	}
}

func (s *socket) WriteTo(packet []byte, _ net.Addr) (int, error) {
	conn := s.prepareWrite()
	_, err := conn.Write(packet)
	if err != nil {
		return len(packet), s.handleError(conn, err)
	}
	return len(packet), s.repeatPackets(conn, packet)
}

func (s *socket) getPacketBytes() int {
	if s.remote.IP.To4() != nil {
		return ipv4PacketBytes
	}
	return ipv6PacketBytes
}

// repeatPackets follows a write, which starts with the retransmissions that it has.
func (s *socket) repeatPackets(conn net.Conn, packets []byte) error {
	packetBytes := s.getPacketBytes()
	for index := range s.congestion.takeRepeats((len(packets) + packetBytes - 1) / packetBytes) {
		_, err := conn.Write(packets[index*packetBytes : min(len(packets), (index+1)*packetBytes)])
		if err != nil {
			return s.handleError(conn, err)
		}
	}
	return nil
}

// prepareWrite returns the socket for the host's present address.
func (s *socket) prepareWrite() net.Conn {
	s.mutex.Lock()
	now, conn := time.Now(), s.conn
	if s.sentAt.IsZero() {
		s.sentAt = now
	}
	isDue := s.isEstablished && now.Sub(s.checkedAt) >= rebindInterval && (s.isBroken || s.congestion.isOverdue(rebindDelay))
	if isDue {
		s.checkedAt = now
	}
	s.mutex.Unlock()
	if !isDue {
		return conn
	}
	opened, err := s.open(s.ctx)
	if err != nil {
		return conn
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() == nil && (s.isBroken || getLocalHost(opened) != getLocalHost(s.conn)) {
		close(s.replaced)
		s.conn, opened, s.replaced, s.isBroken = opened, s.conn, make(chan struct{}), false
	}
	_ = opened.Close()
	return s.conn
}

func getLocalHost(conn net.Conn) string {
	host, _, _ := net.SplitHostPort(conn.LocalAddr().String())
	return host
}

func (s *socket) Close() error {
	s.cancel()
	conn, _ := s.getConn()
	_ = conn.Close() // Its opener may have closed it.
	return nil
}

func (s *socket) LocalAddr() net.Addr {
	conn, _ := s.getConn()
	return conn.LocalAddr()
}

// Close ends the reader before quic-go would set a deadline for that.

func (*socket) SetDeadline(time.Time) error      { return os.ErrNoDeadline }
func (*socket) SetReadDeadline(time.Time) error  { return os.ErrNoDeadline }
func (*socket) SetWriteDeadline(time.Time) error { return os.ErrNoDeadline }
