package proxy

import (
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseSourcesNamesAnInvalidEntry(t *testing.T) {
	_, err := ParseSources([]string{"::1", "10.0.0.0/8", "lb.example.com"})
	require.ErrorContains(t, err, `"lb.example.com" is neither`)
}

func TestOnlySourcesCanSetForwardedFor(t *testing.T) {
	sources, err := ParseSources([]string{"10.0.0.0/8"})
	require.NoError(t, err)
	for _, test := range []struct{ peer, header, expected string }{
		{"192.0.2.1:1", "198.51.100.1", "192.0.2.1"},
		{"10.0.0.1:1", "", "10.0.0.1"},
		{"10.0.0.1:1", "198.51.100.1, unknown", "10.0.0.1"},
		{"10.0.0.1:1", "198.51.100.1, 192.0.2.1", "192.0.2.1"},
		{"[::ffff:10.0.0.1]:1", "198.51.100.1,2001:db8::1, 10.0.0.2:80", "2001:db8::1"},
	} {
		request := &http.Request{RemoteAddr: test.peer, Header: http.Header{"X-Forwarded-For": {test.header}}}
		require.Equal(t, test.expected, sources.GetClientAddress(request).String(), "%+v", test)
	}
}

func TestOnlySourcesSendAProxyHeader(t *testing.T) {
	const version1 = "PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n"
	const version2 = "\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c\xc0\x00\x02\x01\xc0\x00\x02\x02\x00\x01\x00\x02"
	for _, test := range []struct{ source, input, expectedAddress, expectedData string }{
		{"127.0.0.1", version1 + "data", "192.0.2.1", "data"},
		{"127.0.0.1", version2 + "data", "192.0.2.1", "data"},
		{"127.0.0.1", "data", "127.0.0.1", ""},
		{"127.0.0.2", version1 + "data", "127.0.0.1", version1 + "data"},
	} {
		sources, err := ParseSources([]string{test.source})
		require.NoError(t, err)
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer socket.Close()
		dialed, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		accepted, err := sources.WrapListener(socket).Accept()
		require.NoError(t, err, "Accept must not wait for the header")
		defer accepted.Close()
		_, err = io.WriteString(dialed, test.input)
		require.NoError(t, err)
		require.NoError(t, dialed.Close())

		data, err := io.ReadAll(accepted)
		require.Equal(t, test.expectedData == "", err != nil)
		require.Equal(t, test.expectedData, string(data))
		require.Equal(t, test.expectedAddress, ParseHost(accepted.RemoteAddr().String()).String())
	}
}
