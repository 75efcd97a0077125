package ingestserver

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
)

// recordingSocket blocks in a write until writable is closed, unless that is nil.
type recordingSocket struct {
	frameSocket
	writable     chan struct{}
	receiptCount int
	committed    protocol.Offset
	hasEnded     bool
}

func (s *recordingSocket) writeFrame(_ *[]byte, frame protocol.Frame) error {
	if s.writable != nil {
		<-s.writable
	}
	switch frame := frame.(type) {
	case *protocol.Receipt:
		s.receiptCount, s.committed = s.receiptCount+1, frame.CommittedOffset
	case *protocol.Ended:
		s.hasEnded = true
	}
	return nil
}

func addSocket(t testing.TB, a *attempt, socket *recordingSocket) {
	conn, _ := net.Pipe()
	_, err := a.addConnection(uint32(len(a.connections)), &frameSender{socket: socket, conn: &encoderConn{Conn: conn}})
	require.NoError(t, err)
}

func TestFullSocketDelaysNoFrameOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, full, working, joined := newAttempt(nil, 0), &recordingSocket{writable: make(chan struct{})}, &recordingSocket{}, &recordingSocket{}
		addSocket(t, a, full)
		addSocket(t, a, working)
		for committed := range protocol.Offset(10) {
			a.sendStatus(publish.Status{Committed: committed})
			synctest.Wait()
			require.Equal(t, committed, working.committed)
		}
		addSocket(t, a, joined)
		require.EqualValues(t, 9, joined.committed)

		var hasReturned atomic.Bool
		go func() {
			a.sendStatus(publish.Status{Committed: 10, IsClosed: true})
			hasReturned.Store(true)
		}()
		synctest.Wait()
		require.True(t, working.hasEnded && joined.hasEnded)
		require.False(t, hasReturned.Load(), "the full socket would be closed before its last frame")
		close(full.writable)
		synctest.Wait()
		require.True(t, hasReturned.Load() && full.hasEnded)
		require.EqualValues(t, 10, full.committed)
		require.Equal(t, 2, full.receiptCount, "the blocked Receipt and the latest one")
	})
}

// BenchmarkSendStatus has one socket in use, and writes nothing.
func BenchmarkSendStatus(b *testing.B) {
	for _, count := range []int{1, 5, 48} {
		b.Run(fmt.Sprint("connections=", count), func(b *testing.B) {
			a := newAttempt(nil, 0)
			for range count {
				addSocket(b, a, &recordingSocket{})
			}
			a.latest = a.connections[0]
			for b.Loop() {
				a.sendStatus(publish.Status{})
				a.reporters.Wait()
			}
		})
	}
}
