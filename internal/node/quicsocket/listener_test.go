package quicsocket

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func startListener(t *testing.T) (listener *Listener, clientConfig *tls.Config) {
	server := httptest.NewTLSServer(nil) // It only provides the certificate.
	defer server.Close()
	serverConfig := &tls.Config{Certificates: server.TLS.Certificates, NextProtos: []string{protocol.ALPN}}
	clientConfig = &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, NextProtos: serverConfig.NextProtos}
	listener, err := Listen(Config{Address: "127.0.0.1:0", TLS: serverConfig})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener, clientConfig
}

func TestConnectionBeyondTheWindowBudgetIsClosed(t *testing.T) {
	t.Parallel()
	listener, clientConfig := startListener(t)
	require.True(t, listener.windows.TryAcquire(maxTotalWindowBytes-initialWindowBytes))
	accepted := make(chan net.Conn, 2)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted <- conn
		}
	}()
	first, err := quic.DialAddr(t.Context(), listener.Addr().String(), clientConfig, nil)
	require.NoError(t, err)
	<-accepted

	second, err := quic.DialAddr(t.Context(), listener.Addr().String(), clientConfig, nil)
	if err == nil {
		_, err = second.AcceptStream(t.Context())
	}
	require.ErrorAs(t, err, new(*quic.ApplicationError))
	require.Empty(t, accepted)

	require.NoError(t, first.CloseWithError(0, ""))
	require.NoError(t, listener.windows.Acquire(t.Context(), initialWindowBytes), "the first connection's window is released")
}
