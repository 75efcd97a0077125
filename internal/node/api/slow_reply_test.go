package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargestSlowReplyIsClosedBeyondTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		startReply := func(byteCount int) net.Conn {
			conn, _ := net.Pipe()
			chargeSlowReply(httptest.NewRequestWithContext(attachConnection(ctx, conn), http.MethodGet, "/", nil), byteCount)
			time.Sleep(slowReplyDelay)
			synctest.Wait()
			return conn
		}
		large := startReply(int(slowReplies.MaxBytes))
		require.NoError(t, large.SetDeadline(time.Time{}))
		small := startReply(1000)
		require.ErrorIs(t, large.SetDeadline(time.Time{}), io.ErrClosedPipe)
		cancel()
		synctest.Wait()
		require.NoError(t, small.SetDeadline(time.Time{}))
		require.Zero(t, slowReplies.GetUsedBytes())
	})
}
