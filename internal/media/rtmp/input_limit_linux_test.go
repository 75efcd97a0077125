package rtmp

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
)

func TestLimitedSocketDeliversOnlyTheInputThatHadArrived(t *testing.T) {
	const arrivedBytes, readBytes = 20_000, 8 << 10
	tcpListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tcpListener.Close()
	sender, err := net.Dial("tcp", tcpListener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	conn, err := tcpListener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	_, err = sender.Write(make([]byte, arrivedBytes))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		byteCount, _ := connlimit.CountUnreadBytes(conn)
		return byteCount == arrivedBytes
	}, time.Minute, time.Millisecond)

	ctx, disconnect := context.WithCancelCause(t.Context())
	s := newSocket(ctx, conn)
	s.endSetup()
	disconnect(media.GracefulError{Cause: io.ErrClosedPipe})
	s.limitInput()
	go func() { _, _ = sender.Write(make([]byte, 8<<20)) }()
	byteCount, err := io.Copy(io.Discard, s)
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.GreaterOrEqual(t, byteCount, int64(arrivedBytes))
	require.LessOrEqual(t, byteCount, int64(arrivedBytes+maxBufferedBytes+readBytes))
}
