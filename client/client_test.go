package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestClientReusesAndReplacesItsConnection(t *testing.T) {
	var dialCount, endCount atomic.Int32
	var lastToken atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lastToken.Store(r.Header.Get("Authorization"))
		if r.Method == http.MethodPost {
			endCount.Add(1)
		}
		if strings.HasSuffix(r.URL.Path, "/missing") {
			w.WriteHeader(http.StatusNotFound)
		}
		fmt.Fprint(w, `{"code": "not_found", "retryable": false}`+strings.Repeat("\n", 5000))
	}))
	defer server.Close()
	token := "first"
	c, err := New(Config{
		Servers:  []string{server.URL},
		GetToken: func(context.Context) (string, error) { return token, nil },
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	})
	require.NoError(t, err)
	require.NoError(t, c.EndStream(t.Context(), "news"))
	c.idle[0].link.RoundTripTime = time.Minute // A busy machine must not fail the probe.
	dialCount.Store(0)

	_, err = c.GetStreamStatus(t.Context(), "missing")
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err))
	token = "second"
	_, err = c.GetStreamStatus(t.Context(), "news")
	require.NoError(t, err)
	require.Zero(t, dialCount.Load())
	require.Equal(t, "Bearer second", lastToken.Load())

	server.CloseClientConnections()
	require.NoError(t, c.Call(t.Context(), http.MethodPost, "/v1/streams/news/end", nil, nil))
	require.NotZero(t, dialCount.Load())
	require.EqualValues(t, 2, endCount.Load())

	c.Close()
	require.ErrorIs(t, c.EndStream(t.Context(), "news"), ErrClosed)
}

func TestErrorsKeepTheirCauses(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	_, err := GetStreamStatus(t.Context(), Config{Servers: []string{server.URL}}, "news")
	require.True(t, isError[*tls.CertificateVerificationError](err), "%v", err)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	require.True(t, isError[*tls.CertificateVerificationError](protocol.MarkOutcomeUnknown(err)))

	failDial := func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ENETDOWN }
	failures := make(chan error, 100)
	config := Config{Servers: []string{server.URL}, Interfaces: []Interface{{Name: "a", Dial: failDial}, {Name: "b", Dial: failDial}}}
	publisher, err := NewPublisher(config, "news", PublisherOptions{OnDisconnect: func(err error) { failures <- err }})
	require.NoError(t, err)
	err = errors.Join(<-failures, publisher.Close())
	require.ErrorIs(t, err, syscall.ENETDOWN)
	require.ErrorContains(t, err, `interface "b"`)
}

func TestInvalidInterfacesAreRejected(t *testing.T) {
	for expected, interfaces := range map[string][]Interface{
		"none of the network interfaces": {{Name: "missing0"}, {Name: "missing1"}},
		"empty or repeated":              {{Name: "a"}, {Name: "a"}},
		"expected at most 8":             make([]Interface, 9),
	} {
		_, err := New(Config{Servers: []string{"http://server0.invalid"}, Interfaces: interfaces})
		require.ErrorContains(t, err, expected)
	}
}
