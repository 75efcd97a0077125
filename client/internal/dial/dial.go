// Package dial opens connections to nodes: it resolves names, races endpoints and network interfaces, passes
// proxies, and runs the handshakes. Which nodes to try, and when, is the caller's decision.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
)

const (
	// anyPath lets DialLink use the network interface that connects first.
	anyPath = -1
	// A path whose SYN has no answer gets another one every fallbackRedialInterval. TCP would double its delay.
	fallbackRedialInterval = 500 * time.Millisecond
)

// Dialer opens links over a fixed list of paths. It is safe for concurrent use.
type Dialer struct {
	paths  []*networkPath
	getTLS func() *tls.Config
}

// NewDialer has one path for each of interfaces. getTLS is called for each handshake, and may return nil.
func NewDialer(interfaces []Interface, getTLS func() *tls.Config) *Dialer {
	d := &Dialer{getTLS: getTLS}
	for _, configured := range interfaces {
		d.paths = append(d.paths, &networkPath{Interface: configured})
	}
	return d
}

// DialLink opens a TCP connection.
func (d *Dialer) DialLink(ctx context.Context, endpoint Endpoint, token string, pathIndex int) (*Link, error) {
	server, err := ParseServerURL(endpoint.URL)
	if err != nil {
		return nil, err
	}
	if pathIndex == anyPath && len(d.paths) > 1 {
		var dials []dialFunc[*Link]
		for index := range d.paths {
			dials = append(dials, func(ctx context.Context) (*Link, error) { return d.DialLink(ctx, endpoint, token, index) })
		}
		return raceDials(ctx, (*Link).Close, dials...)
	}
	pathIndex = max(pathIndex, 0)
	startedAt := time.Now()
	conn, err := d.paths[pathIndex].dialServer(ctx, server, cmp.Or(endpoint.Address, getAddress(server)))
	if err != nil {
		return nil, d.paths[pathIndex].describeError(err)
	}
	opened := &Link{
		dialer: d, Endpoint: endpoint, server: server, Token: token, RoundTripTime: time.Since(startedAt), ConnectedAt: time.Now(), PathIndex: pathIndex,
	}
	opened.setConn(conn)
	return opened, nil
}

// secureLink verifies the node of first, a result of DialLink for anyPath. A captive portal or a path that
// drops large packets also completes TCP handshakes, so if that of TLS fails or stalls, the other paths
// compete. It closes first unless it returns it.
func (d *Dialer) secureLink(ctx context.Context, first *Link) (*Link, error) {
	if first.server.Scheme != "https" {
		return first, nil
	}
	secure := func(ctx context.Context, opened *Link) (*Link, error) {
		err := opened.StartTLS(ctx)
		if err != nil {
			opened.Close()
			return nil, d.paths[opened.PathIndex].describeError(err)
		}
		return opened, nil
	}
	var fallbacks []dialFunc[*Link]
	for index := range d.paths {
		if index == first.PathIndex {
			continue
		}
		fallbacks = append(fallbacks, func(ctx context.Context) (*Link, error) {
			opened, err := d.redialLink(ctx, first.Endpoint, first.Token, index)
			if err != nil {
				return nil, err
			}
			return secure(ctx, opened)
		})
	}
	if len(fallbacks) == 0 {
		return secure(ctx, first)
	}
	preferred := func(ctx context.Context) (*Link, error) { return secure(ctx, first) }
	return raceWithHeadStart(ctx, (*Link).Close, preferred, 2*first.RoundTripTime+StaggerMargin, fallbacks...)
}

// redialLink is DialLink with a further dial for as long as none has a result.
func (d *Dialer) redialLink(ctx context.Context, endpoint Endpoint, token string, pathIndex int) (*Link, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstError atomic.Pointer[error]
	var dials []dialFunc[*Link]
	for delay := time.Duration(0); delay < RoundTimeout; delay += fallbackRedialInterval {
		dials = append(dials, func(ctx context.Context) (opened *Link, err error) {
			err = clock.Wait(ctx, delay)
			if err == nil {
				opened, err = d.DialLink(ctx, endpoint, token, pathIndex)
			}
			if err != nil {
				firstError.CompareAndSwap(nil, &err)
				cancel()
			}
			return opened, err
		})
	}
	opened, err := raceDials(ctx, (*Link).Close, dials...)
	if err != nil {
		return nil, *firstError.Load()
	}
	return opened, nil
}

// getHandshakeTimeout returns the time for TLS and one request after the TCP handshake.
func (l *Link) getHandshakeTimeout() time.Duration { return time.Second + 3*l.RoundTripTime }

// DialVerifiedLink opens a link over any path, and then runs handshake unless that is nil.
func (d *Dialer) DialVerifiedLink(ctx context.Context, endpoint Endpoint, token string, handshake HandshakeFunc) (*Link, error) {
	dialCtx, cancel := context.WithTimeout(ctx, RoundTimeout)
	defer cancel()
	first, err := d.DialLink(dialCtx, endpoint, token, anyPath)
	if err != nil {
		return nil, err
	}
	ctx, cancel = context.WithTimeout(ctx, max(RoundTimeout-first.RoundTripTime, first.getHandshakeTimeout()))
	defer cancel()
	opened, err := d.completeHandshake(ctx, first, handshake, false)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// completeHandshake runs secureLink, and then handshake unless that is nil. After an error it returns a closed link.
func (d *Dialer) completeHandshake(ctx context.Context, first *Link, handshake HandshakeFunc, isExclusive bool) (*Link, error) {
	opened, err := d.secureLink(ctx, first)
	if err != nil {
		return first, first.DescribeError(err)
	}
	if handshake == nil {
		return opened, nil
	}
	stopClosing := opened.CloseOnCancel(ctx)
	err = handshake(ctx, opened, isExclusive)
	isStopped := stopClosing()
	if !isStopped {
		err = context.Cause(ctx)
	}
	if err != nil {
		defer opened.Close()
		return opened, opened.ExplainError(err)
	}
	return opened, nil
}
