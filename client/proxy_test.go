package client

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// startConnectProxy returns the address of a proxy that tunnels to nodeAddress for one name and password.
func startConnectProxy(t *testing.T, nodeAddress string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Host != "node.invalid:443" || r.Header.Get("Proxy-Authorization") != "Basic dXNlcjpzZWNyZXQ=" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		node, err := net.Dial("tcp", nodeAddress)
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer node.Close()
		client, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer client.Close()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(client, node) }()
		_, _ = io.Copy(node, client)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestProxyResolvesAndReachesTheServer(t *testing.T) {
	node := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `"reply"`) }))
	t.Cleanup(node.Close)
	proxyAddress := startConnectProxy(t, node.Listener.Addr().String())
	config := Config{
		Servers: []string{"https://node.invalid"},
		TLS:     &tls.Config{RootCAs: node.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1"},
	}
	t.Setenv("NO_PROXY", "other.invalid")

	t.Setenv("HTTPS_PROXY", "http://user:secret@"+proxyAddress)
	var reply string
	require.NoError(t, Call(t.Context(), config, http.MethodGet, "/", nil, &reply))
	require.Equal(t, "reply", reply)

	t.Setenv("HTTPS_PROXY", "http://user:wrong@"+proxyAddress)
	require.ErrorContains(t, Call(t.Context(), config, http.MethodGet, "/", nil, &reply), "proxy "+proxyAddress+" of HTTPS_PROXY: CONNECT node.invalid:443 got status 407")
}
