//go:build unix

package agent

import (
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListenRetriesAnAddressInUseUntilItsTimeout(t *testing.T) {
	previous, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, previous.Close()) }()
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		_, err := Listen("rtmp://" + previous.Addr().String())
		require.ErrorIs(t, err, syscall.EADDRINUSE)
		require.GreaterOrEqual(t, time.Since(startedAt), 5*time.Second)
	})
}
