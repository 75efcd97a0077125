package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"syscall"
	"time"

	"github.com/covey-live/baton/internal/core/uplink"
	"github.com/covey-live/baton/internal/quiclink"
)

// stalledHandshakeTimeout, plus three round trips, is when a TLS handshake suggests that large packets are lost.
const stalledHandshakeTimeout = time.Second

// dialRequest describes one connection.
type dialRequest struct {
	path     *path
	endpoint Endpoint
	token    string
	tls      *tls.Config
	dial     uplink.Dial
	// roundTrip is an estimate.
	roundTrip time.Duration
}

// dialLink returns a link whose peer has answered a SYN or completed a QUIC handshake. The caller
// must call secure on it.
func dialLink(ctx context.Context, request dialRequest) (opened *link, err error) {
	defer func() { err = request.path.describeError(err) }()
	server, err := parseServerURL(request.endpoint.URL)
	if err != nil {
		return nil, err
	}
	p, target := request.path, cmp.Or(request.endpoint.Address, getAddress(server))
	template := link{dialRequest: request, server: server, address: target}
	proxyURL, err := p.getProxy(server)
	switch {
	case err != nil:
		return nil, err
	case server.Scheme != "https" && request.dial == uplink.DialQUIC:
		return nil, fmt.Errorf("server %s has no TLS, which QUIC needs", request.endpoint.URL)
	case proxyURL != nil && request.dial == uplink.DialQUIC && p.chooseDial(false) != uplink.DialQUIC:
		return nil, errors.New("QUIC would bypass the proxy")
	case proxyURL != nil && request.dial != uplink.DialQUIC:
		template.dial = uplink.DialTCP
		return template.connectTCP(func() (net.Conn, error) { return p.dialThroughProxy(ctx, proxyURL, target) })
	case server.Scheme != "https":
		template.dial = uplink.DialTCP
	}
	addresses, err := p.listAddresses(ctx, target)
	for _, template.address = range addresses {
		if opened, err = template.connect(ctx); err == nil {
			return opened, nil
		}
		if ctx.Err() != nil {
			break
		}
	}
	template.recordFailure(ctx)
	return nil, err
}

// recordFailure ignores a dial that was only no longer needed.
func (l *link) recordFailure(ctx context.Context) {
	if target := cmp.Or(l.endpoint.Address, getAddress(l.server)); target != l.address && !errors.Is(ctx.Err(), context.Canceled) {
		l.path.addresses.recordFailure(target)
	}
}

// connect and the two methods after it return a connected copy of l.
func (l link) connect(ctx context.Context) (*link, error) {
	connectTCP := func(ctx context.Context) (*link, error) {
		return l.connectTCP(func() (net.Conn, error) { return l.path.dialTCP(ctx, l.address) })
	}
	switch l.dial {
	case uplink.DialQUIC:
		return l.connectQUIC(ctx)
	case uplink.DialRace:
		return raceDials(ctx, l.connectQUIC, l.getQUICTimeout()/2, connectTCP)
	default:
		return connectTCP(ctx)
	}
}

func (l link) connectTCP(dial func() (net.Conn, error)) (*link, error) {
	startedAt := time.Now()
	conn, err := dial()
	if err != nil {
		return nil, err
	}
	l.setConn(conn, time.Since(startedAt))
	l.tcp = findTCPProperties(conn)
	return &l, nil
}

func (l link) connectQUIC(ctx context.Context) (*link, error) {
	openSocket := func(ctx context.Context) (net.Conn, error) { return l.path.dialUDP(ctx, l.address) }
	conn, err := quiclink.Dial(ctx, openSocket, newTLSConfig(l.tls, l.server))
	if err != nil {
		return nil, fmt.Errorf("QUIC to %s: %w", l.address, err)
	}
	l.quic = conn
	l.setConn(conn, conn.RoundTrip)
	return &l, nil
}

func (l *link) setConn(conn net.Conn, roundTrip time.Duration) {
	l.transport, l.roundTrip, l.connectedAt = &monitoredConn{Conn: conn}, roundTrip, time.Now()
	l.conn, l.reader = l.transport, bufio.NewReaderSize(l.transport, responseBufferBytes)
}

// getQUICTimeout allows for a Retry, and for a node that reads its socket in batches.
func (l *link) getQUICTimeout() time.Duration { return 2*(l.roundTrip%time.Second) + staggerMargin }

// raceDials starts fallback after headStart, or when preferred fails, and returns the first link. If
// both fail, the error is that of fallback.
func raceDials(ctx context.Context, preferred func(context.Context) (*link, error), headStart time.Duration, fallback func(context.Context) (*link, error)) (*link, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headStartCtx, endHeadStart := context.WithTimeout(ctx, headStart)
	defer endHeadStart()
	var second *link
	var secondError error
	var worker sync.WaitGroup
	worker.Go(func() {
		if <-headStartCtx.Done(); ctx.Err() != nil {
			secondError = context.Cause(ctx)
		} else if second, secondError = fallback(ctx); secondError == nil || errors.Is(secondError, syscall.ECONNREFUSED) {
			cancel()
		}
	})
	first, err := preferred(ctx)
	if err == nil {
		cancel()
	}
	endHeadStart()
	if worker.Wait(); err != nil {
		return second, secondError
	}
	if second != nil {
		second.close()
	}
	return first, nil
}

// secure verifies the node. After a probe it replaces the TCP connection with QUIC, if that answers.
// The caller must not have arranged for the link to be closed concurrently.
func (l *link) secure(ctx context.Context) (err error) {
	if l.dial == uplink.DialProbe {
		quicCtx, cancel := context.WithTimeout(ctx, l.getQUICTimeout())
		defer cancel()
		if upgraded, err := l.connectQUIC(quicCtx); err == nil {
			l.close()
			upgraded.connectedAt = l.connectedAt
			*l = *upgraded
		}
	}
	if l.quic == nil && l.server.Scheme == "https" {
		err = l.startTLS(ctx)
	}
	if err != nil {
		l.recordFailure(ctx)
		return err
	}
	l.path.addresses.recordSuccess(getAddress(l.server), l.address)
	return nil
}

func (l *link) startTLS(ctx context.Context) error {
	config := newTLSConfig(l.tls, l.server)
	config.NextProtos = []string{"http/1.1"}
	config.DynamicRecordSizingDisabled = true // A node reads no frame before its end.
	l.records = &corkedConn{Conn: l.transport}
	secured := tls.Client(l.records, config)
	l.conn = secured
	l.reader.Reset(secured)
	if l.tcp.SegmentBytes <= uplink.DefaultSegmentBytes+12 { // With or without TCP's timestamps.
		conn := l.transport.Conn
		defer time.AfterFunc(stalledHandshakeTimeout+3*l.roundTrip, func() { l.path.recordStall(conn) }).Stop()
	}
	defer l.closeOnCancel(ctx)()
	return secured.Handshake() //nolint:noctx // HandshakeContext would close the link without a cause.
}

func newTLSConfig(configured *tls.Config, server *url.URL) *tls.Config {
	config := cmp.Or(configured, &tls.Config{}).Clone()
	config.ServerName = cmp.Or(config.ServerName, server.Hostname())
	return config
}

func findTCPProperties(conn net.Conn) (properties uplink.TCPProperties) {
	controlSocket(conn, func(descriptor uintptr) {
		properties = uplink.TCPProperties{SegmentBytes: getSegmentSize(descriptor), ToleratesLoss: usesBBR(descriptor)}
	})
	properties.SegmentBytes = max(properties.SegmentBytes, uplink.DefaultSegmentBytes)
	return properties
}

// controlSocket does nothing unless conn has an open socket.
func controlSocket(conn net.Conn, control func(descriptor uintptr)) {
	switch conn := conn.(type) {
	case syscall.Conn:
		if socket, err := conn.SyscallConn(); err == nil {
			_ = socket.Control(control)
		}
	case interface{ NetConn() net.Conn }:
		controlSocket(conn.NetConn(), control)
	}
}

// dialSecureLink is dialLink and secure, and then handshake unless that is nil.
func dialSecureLink(ctx context.Context, request dialRequest, handshake handshakeFunc) (*link, error) {
	link, err := dialLink(ctx, request)
	if err != nil {
		return nil, err
	}
	if err = link.completeHandshake(ctx, handshake, func() bool { return false }); err != nil {
		defer link.close()
		return nil, link.explainError(err)
	}
	return link, nil
}

// completeHandshake asks claimExclusive only once the node is verified.
func (l *link) completeHandshake(ctx context.Context, handshake handshakeFunc, claimExclusive func() bool) error {
	if err := l.secure(ctx); err != nil || handshake == nil {
		return err
	}
	stopClosing := l.closeOnCancel(ctx)
	err := handshake(ctx, l, claimExclusive())
	if !stopClosing() {
		return context.Cause(ctx)
	}
	return err
}
