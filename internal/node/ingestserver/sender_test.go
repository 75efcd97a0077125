package ingestserver

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// fullTLSConn behaves like a tls.Conn whose send buffer is full, and whose write deadline has passed.
type fullTLSConn struct {
	net.Conn
	closed chan struct{}
}

func (fullTLSConn) SetWriteDeadline(time.Time) error { return nil }
func (fullTLSConn) Write([]byte) (int, error)        { return 0, os.ErrDeadlineExceeded }

func (c fullTLSConn) Close() error {
	time.Sleep(5 * time.Second)
	close(c.closed)
	return nil
}

func TestFailedWriteClosesTheSocketWithoutBlockingTheSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		full := fullTLSConn{closed: make(chan struct{})}
		conn := &encoderConn{Conn: full}
		sender, startedAt := &frameSender{socket: &quicSocket{conn: conn}, conn: conn}, time.Now()
		sender.sendFrame(&protocol.Heartbeat{})
		require.Zero(t, time.Since(startedAt))
		<-full.closed
	})
}

// An attempt lists a socket before its sender is attached, and another Join may report to it meanwhile.
func TestSenderThatIsNotAttachedWritesNoReceipt(t *testing.T) {
	sender := &frameSender{}
	require.NotPanics(t, sender.sendReceipt)
	require.Zero(t, sender.receiptSentAt)
}
