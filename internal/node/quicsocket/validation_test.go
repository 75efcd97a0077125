package quicsocket

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstOfInitialPacketsLosesNoRetry(t *testing.T) {
	t.Parallel()
	// Both sockets' buffers hold packetCount packets at Linux's default limit. The first
	// unvalidatedHandshakesPerSecond, and as many in each further second, need no Retry.
	const packetCount, minRetryCount = 150, 150 - 3*unvalidatedHandshakesPerSecond
	listener, err := Listen(Config{Address: "127.0.0.1:0", TLS: &tls.Config{}, PollInterval: 10 * time.Millisecond})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("udp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	packet := make([]byte, 1200)
	for index := range packetCount {
		// An Initial header of version 1, with a destination connection ID, no token, and a length of 1,182.
		copy(packet, []byte{0xc0, 0, 0, 0, 1, 8, byte(index), 1, 2, 3, 4, 5, 6, 7, 0, 0, 0x44, 0x9e})
		_, err = socket.Write(packet)
		require.NoError(t, err)
	}
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(10*time.Second)))
	for retryCount := range minRetryCount {
		_, err = socket.Read(packet)
		require.NoError(t, err, "retry_count=%d", retryCount)
		require.Equal(t, byte(0xf0), packet[0]&0xf0)
	}
}
