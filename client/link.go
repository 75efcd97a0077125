package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// confirmationDelay separates the two checks that declare a node silent. After a stall of
	// this process, it lets the reading goroutine find the bytes that arrived meanwhile.
	confirmationDelay = 50 * time.Millisecond
	// responseBufferBytes holds a response header. Larger reads bypass the buffer.
	responseBufferBytes = 512
)

// link is one connection to a node, from the TCP handshake on.
type link struct {
	endpoint  Endpoint
	server    *url.URL
	token     string
	roundTrip time.Duration
	transport *monitoredConn
	// conn is transport, or TLS over it. It is read only through reader.
	conn   net.Conn
	reader *bufio.Reader
	// region is known after the first response, and socket after an upgrade.
	region string
	socket *socket
	// hello is the Hello that the upgrade request carried, if any.
	hello *sentHello
	// alternatives are the nodes that an error response named.
	alternatives []string
}

func (l *link) startTLS(ctx context.Context, config *tls.Config) error {
	config = cmp.Or(config, &tls.Config{}).Clone()
	config.ServerName = cmp.Or(config.ServerName, l.server.Hostname())
	config.NextProtos = []string{"http/1.1"}
	secured := tls.Client(l.transport, config)
	l.conn = secured
	l.reader.Reset(secured)
	return secured.HandshakeContext(ctx)
}

func (l *link) formatURL(path string) string { return strings.TrimRight(l.endpoint.URL, "/") + path }

// RoundTrip implements http.RoundTripper. It returns a response other than 1xx or 2xx as an error.
func (l *link) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+l.token)
	if err := request.Write(l.conn); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(l.reader, request)
	if err != nil {
		return nil, err
	}
	l.region = response.Header.Get(protocol.RegionHeader)
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, l.decodeErrorResponse(response)
	}
	return response, nil
}

func (l *link) sendRequest(method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequest(method, l.formatURL(path), body)
	if err != nil {
		return nil, err
	}
	return l.RoundTrip(request)
}

func (l *link) decodeErrorResponse(response *http.Response) error {
	var reported protocol.Refuse
	if json.NewDecoder(io.LimitReader(response.Body, protocol.MaxControlBytes)).Decode(&reported) == nil && reported.Code != "" {
		l.alternatives = reported.Alternatives
		return &reported.Error
	}
	return fmt.Errorf("unexpected HTTP status %d", response.StatusCode)
}

// explainError replaces an I/O error that closing the link caused with the reason for closing.
func (l *link) explainError(err error) error {
	if findNodeError(err) == nil {
		err = cmp.Or(l.transport.getCloseCause(), err)
	}
	return fmt.Errorf("server %s: %w", l.endpoint.URL, err)
}

// close must not run concurrently with the handshake.
func (l *link) close() {
	_ = l.transport.Close()
	if l.socket != nil {
		_ = l.socket.conn.CloseNow()
	}
}

// closeOnCancel closes the link when ctx ends, unless stop is called first.
func (l *link) closeOnCancel(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = l.transport.closeWithCause(context.Cause(ctx)) })
}

// closeOnTimeout closes the link when ctx ends or timeout passes, unless stop is called first.
func (l *link) closeOnTimeout(ctx context.Context, timeout time.Duration) (stop func()) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, silenceError{timeout})
	stopClosing := l.closeOnCancel(ctx)
	return func() {
		stopClosing()
		cancel()
	}
}

// silenceError reports that a node sent nothing for the failure timeout.
type silenceError struct{ duration time.Duration }

func (e silenceError) Error() string {
	return fmt.Sprintf("no byte received for %v", e.duration.Round(time.Millisecond))
}

// monitoredConn closes itself when one Read waits longer than the failure timeout. It is below
// TLS and all framing, so any byte counts as progress, and time outside Read does not count.
type monitoredConn struct {
	net.Conn

	mutex        sync.Mutex
	timeout      *failureTimeout
	minTimeout   time.Duration
	timer        *time.Timer
	checkAt      time.Time
	waitingSince time.Time // Zero outside Read.
	isSuspected  bool
	closeCause   error
}

func (c *monitoredConn) startMonitor(timeout *failureTimeout) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timeout = timeout
	delay := timeout.minimum - confirmationDelay
	c.timer, c.checkAt = time.AfterFunc(delay, c.checkSilence), time.Now().Add(delay)
}

func (c *monitoredConn) setMinTimeout(timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.minTimeout = timeout
}

func (c *monitoredConn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	c.waitingSince = time.Now()
	c.mutex.Unlock()

	count, err := c.Conn.Read(buffer)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timeout != nil && count > 0 {
		// A filling uplink queue delays the TCP acknowledgements that the node's frames need.
		// Slow start at most doubles that delay from one gap to the next.
		now := time.Now()
		c.timeout.raiseTo(now.Sub(c.waitingSince)*5/2, now)
	}
	c.waitingSince, c.isSuspected = time.Time{}, false
	return count, err
}

func (c *monitoredConn) checkSilence() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeCause != nil {
		return
	}
	now := time.Now()
	var silence time.Duration
	if !c.waitingSince.IsZero() {
		silence = now.Sub(c.waitingSince)
	}
	switch remaining := max(c.timeout.getDuration(now), c.minTimeout) - confirmationDelay - silence; {
	case remaining > 0:
		c.scheduleCheck(min(remaining, c.timeout.minimum)) // The next byte may shorten the timeout.
	case !c.isSuspected:
		c.isSuspected = silence > 0
		c.scheduleCheck(confirmationDelay + min(lagFactor*now.Sub(c.checkAt), maxAdaptedTimeout))
	default:
		c.closeCause = silenceError{silence}
		_ = c.Conn.Close()
	}
}

func (c *monitoredConn) scheduleCheck(delay time.Duration) {
	c.checkAt = time.Now().Add(delay)
	c.timer.Reset(delay)
}

func (c *monitoredConn) Close() error { return c.closeWithCause(net.ErrClosed) }

func (c *monitoredConn) closeWithCause(cause error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeCause != nil {
		return nil
	}
	c.closeCause = cause
	if c.timer != nil {
		c.timer.Stop()
	}
	return c.Conn.Close()
}

func (c *monitoredConn) getCloseCause() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeCause
}
