package agent

import (
	"context"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

func TestListenerWithoutASecretAdmitsOnlyItsOwnUser(t *testing.T) {
	const otherUserID = 65534
	for _, scheme := range []string{"rtmp", "srt"} {
		t.Run(scheme, func(t *testing.T) {
			listener, err := Listen(scheme + "://127.0.0.1:0")
			require.NoError(t, err)
			defer stopListener(t, listener)
			guarded, isGuarded := listener.(guardedListener)
			require.True(t, isGuarded)
			encoder, request := connectEncoder(t, scheme)
			require.NoError(t, guarded.authorize(request))
			require.NoError(t, encoder.Close())
			if scheme == "rtmp" { // Another process may take the port of a closed UDP socket.
				require.Equal(t, protocol.CodeForbidden, protocol.GetCode(guarded.authorize(request)), "a closed socket has no owner")
			}

			if os.Geteuid() != 0 {
				t.Skip("only root can give a socket to another user")
			}
			encoder, request = connectEncoder(t, scheme)
			defer encoder.Close()
			socket, err := encoder.(syscall.Conn).SyscallConn()
			require.NoError(t, err)
			require.NoError(t, socket.Control(func(descriptor uintptr) { err = syscall.Fchown(int(descriptor), otherUserID, otherUserID) }))
			require.NoError(t, err)
			require.ErrorContains(t, guarded.authorize(request), "the encoder runs as user 65534")
		})
	}
}

// connectEncoder returns the socket of an encoder, and the request that a listener makes for it.
func connectEncoder(t *testing.T, scheme string) (net.Conn, media.Request) {
	if scheme == "srt" {
		encoder, err := net.ListenUDP("udp", nil)
		require.NoError(t, err)
		return encoder, media.Request{RemoteAddress: &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: encoder.LocalAddr().(*net.UDPAddr).Port}}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	encoder, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	conn, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return encoder, media.Request{Conn: conn, RemoteAddress: conn.RemoteAddr()}
}

func stopListener(t *testing.T, listener media.Listener) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, Serve(ctx, listener, nil, t.Logf))
}
