package ingestserver

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/internal/testkit/knownissue"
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

// channelSocket blocks in a write while frames is full.
type channelSocket struct {
	frameSocket
	frames chan protocol.Frame
}

func (s channelSocket) writeFrame(_ *[]byte, frame protocol.Frame) error {
	s.frames <- frame
	return nil
}

func TestKnownIssueFullSocketDelaysTheReceiptsOfAnother(t *testing.T) {
	knownissue.ExpectFailure(t, "K1250", "the working socket has no Receipt")
	synctest.Test(t, func(t *testing.T) {
		full, working := channelSocket{frames: make(chan protocol.Frame)}, channelSocket{frames: make(chan protocol.Frame, 1)}
		a := newAttempt(nil, 0)
		for number, socket := range []channelSocket{full, working} {
			sender := &frameSender{socket: socket}
			added := &attemptConnection{attempt: a, sender: sender, progress: protocol.ConnectionProgress{Connection: uint32(number)}}
			sender.attemptConnection.Store(added)
			a.connections = append(a.connections, added)
		}
		go a.sendStatus(publish.Status{})
		synctest.Wait()
		receiptCount := len(working.frames)
		<-full.frames
		require.Equal(t, 1, receiptCount, "the working socket has no Receipt")
	})
}
