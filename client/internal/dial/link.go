package dial

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/quiclink"
	"github.com/covey-live/baton/protocol"
)

const (
	// responseBufferBytes holds a response header. Larger reads bypass the buffer.
	responseBufferBytes = 512
)

// Link is one connection to a node, from the TCP or QUIC handshake on.
type Link struct {
	dialer   *Dialer
	Endpoint Endpoint
	server   *url.URL
	// Token authorizes each request.
	Token         string
	RoundTripTime time.Duration
	ConnectedAt   time.Time
	// PathIndex is the index of the network interface, or 0 for the system's route.
	PathIndex int
	transport *monitoredConn
	// QUIC is the connection below transport, or nil for TCP.
	QUIC *quiclink.Conn
	// records is between TLS and transport.
	records corkedConn
	// conn is transport, or TLS over it. It is read only through reader.
	conn   net.Conn
	reader *bufio.Reader
	// Region is known after the first response, and Socket after an upgrade.
	Region string
	Socket *Socket
	// Pipelined is the request that ProbeWithRequest sent, if any.
	Pipelined *http.Request
	// alternatives are the nodes that an error response named.
	alternatives []string
}

func (l *Link) setConn(conn net.Conn) {
	l.transport = &monitoredConn{Conn: conn}
	l.conn, l.reader = l.transport, bufio.NewReaderSize(l.transport, responseBufferBytes)
}

func (d *Dialer) newTLSConfig(server *url.URL) *tls.Config {
	config := cmp.Or(d.getTLS(), &tls.Config{}).Clone()
	config.ServerName = cmp.Or(config.ServerName, server.Hostname())
	return config
}

// StartTLS does nothing for an http server, or after DialQUIC.
func (l *Link) StartTLS(ctx context.Context) error {
	if l.server.Scheme != "https" || l.QUIC != nil {
		return nil
	}
	config := l.dialer.newTLSConfig(l.server)
	config.NextProtos = []string{"http/1.1"}
	config.DynamicRecordSizingDisabled = true // A node reads no frame before its end.
	l.records.Conn = l.transport
	secured := tls.Client(&l.records, config)
	l.conn = secured
	l.reader.Reset(secured)
	return l.monitorHandshake(ctx, secured.HandshakeContext)
}

// FormatURL returns the URL of path on the node.
func (l *Link) FormatURL(path string) string { return strings.TrimRight(l.Endpoint.URL, "/") + path }

// RoundTrip implements http.RoundTripper. It returns a response other than 1xx or 2xx as an error.
func (l *Link) RoundTrip(request *http.Request) (*http.Response, error) {
	err := l.writeRequest(l.conn, request)
	if err != nil {
		return nil, err
	}
	return l.ReadResponse(request)
}

func (l *Link) writeRequest(writer io.Writer, request *http.Request) error {
	request.Header.Set("Authorization", "Bearer "+l.Token)
	return request.Write(writer)
}

// ProbeWithRequest is probeLiveness with request in the same write. The next response on the link belongs to request.
func (l *Link) ProbeWithRequest(request *http.Request) error {
	probe, err := http.NewRequest(http.MethodGet, l.FormatURL("/healthz"), nil)
	if err != nil {
		return err
	}
	var requests bytes.Buffer
	err = errors.Join(l.writeRequest(&requests, probe), l.writeRequest(&requests, request))
	if err != nil {
		return err
	}
	_, err = l.conn.Write(requests.Bytes())
	if err != nil {
		return err
	}
	response, err := l.ReadResponse(probe)
	if err != nil {
		return err
	}
	l.Pipelined = request
	return response.Body.Close() // It consumes the body.
}

// ReadResponse returns a response other than 1xx or 2xx as an error.
func (l *Link) ReadResponse(request *http.Request) (*http.Response, error) {
	response, err := http.ReadResponse(l.reader, request)
	if err != nil {
		return nil, err
	}
	l.Region = response.Header.Get(protocol.RegionHeader)
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, l.decodeErrorResponse(response)
	}
	return response, nil
}

// SendRequest is RoundTrip for a path.
func (l *Link) SendRequest(method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequest(method, l.FormatURL(path), body)
	if err != nil {
		return nil, err
	}
	return l.RoundTrip(request)
}

func (l *Link) decodeErrorResponse(response *http.Response) error {
	var reported protocol.Refuse
	body, _ := io.ReadAll(io.LimitReader(response.Body, protocol.MaxControlBytes)) // A truncated body is invalid JSON.
	err := json.Unmarshal(body, &reported)
	// A gateway's error may have a code too, but only a node's says whether it is retryable.
	var marker struct {
		Retryable *bool `json:"retryable"`
	}
	err = errors.Join(err, json.Unmarshal(body, &marker))
	if err == nil && reported.Code != "" && marker.Retryable != nil {
		l.alternatives = reported.Alternatives
		return &reported.Error
	}
	if response.StatusCode == http.StatusBadRequest && l.server.Scheme == "http" {
		return fmt.Errorf("unexpected HTTP status %d: a server with TLS needs a URL with https://", response.StatusCode)
	}
	return fmt.Errorf("unexpected HTTP status %d", response.StatusCode)
}

// ExplainError replaces an I/O error that closing the link caused with the reason for closing.
func (l *Link) ExplainError(err error) error {
	if _, isReported := errors.AsType[*protocol.Error](err); !isReported {
		err = cmp.Or(l.transport.getCloseCause(), err)
	}
	return l.DescribeError(err)
}

// DescribeError adds the URL of the node to err.
func (l *Link) DescribeError(err error) error {
	return fmt.Errorf("server %s: %w", l.Endpoint.URL, err)
}

// Close must not run concurrently with the handshake.
func (l *Link) Close() {
	_ = l.transport.Close()
	if l.Socket != nil {
		l.Socket.codec.close()
	}
}

// CloseOnCancel closes the link when ctx ends, unless stop is called first.
func (l *Link) CloseOnCancel(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { l.CloseWithCause(context.Cause(ctx)) })
}

// CloseOnTimeout closes the link when ctx ends or timeout passes, unless stop is called first.
func (l *Link) CloseOnTimeout(ctx context.Context, timeout time.Duration) (stop func()) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, SilenceError{timeout})
	stopClosing := l.CloseOnCancel(ctx)
	return func() {
		stopClosing()
		cancel()
	}
}

// CloseWithCause ends pending reads and writes, whose errors ExplainError then replaces with cause. It is safe for concurrent use.
func (l *Link) CloseWithCause(cause error) { _ = l.transport.closeWithCause(cause) }

// IsClosed is safe for concurrent use.
func (l *Link) IsClosed() bool { return l.transport.getCloseCause() != nil }

// GetLastReceivedAt returns since when a read has waited for a byte, or else the current time.
func (l *Link) GetLastReceivedAt() time.Time { return l.transport.getLastReceivedAt() }
