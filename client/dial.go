package client

import (
	"bufio"
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

const (
	// anyPath lets dialLink use the network interface that connects first.
	anyPath = -1
	// A path whose SYN has no answer gets another one every fallbackRedialInterval. TCP would double its delay.
	fallbackRedialInterval = 500 * time.Millisecond
)

// dialLink opens a TCP connection. config must have its defaults set.
func dialLink(ctx context.Context, config Config, endpoint Endpoint, token string, pathIndex int) (*link, error) {
	server, err := parseServerURL(endpoint.URL)
	if err != nil {
		return nil, err
	}
	if pathIndex == anyPath && len(config.paths) > 1 {
		var dials []dialFunc[*link]
		for index := range config.paths {
			dials = append(dials, func(ctx context.Context) (*link, error) { return dialLink(ctx, config, endpoint, token, index) })
		}
		return raceDials(ctx, (*link).close, dials...)
	}
	pathIndex = max(pathIndex, 0)
	startedAt := time.Now()
	conn, err := config.paths[pathIndex].dialServer(ctx, server, cmp.Or(endpoint.Address, getAddress(server)))
	if err != nil {
		return nil, config.paths[pathIndex].describeError(err)
	}
	transport := &monitoredConn{Conn: conn}
	return &link{
		endpoint: endpoint, server: server, token: token, roundTrip: time.Since(startedAt), connectedAt: time.Now(), pathIndex: pathIndex,
		transport: transport, conn: transport, reader: bufio.NewReaderSize(transport, responseBufferBytes),
	}, nil
}

// secureLink verifies the node of first, a result of dialLink for anyPath. A captive portal or a path that
// drops large packets also completes TCP handshakes, so if that of TLS fails or stalls, the other paths
// compete. It closes first unless it returns it.
func secureLink(ctx context.Context, config Config, first *link) (*link, error) {
	if first.server.Scheme != "https" {
		return first, nil
	}
	secure := func(ctx context.Context, opened *link) (*link, error) {
		if err := opened.startTLS(ctx, config); err != nil {
			opened.close()
			return nil, config.paths[opened.pathIndex].describeError(err)
		}
		return opened, nil
	}
	var fallbacks []dialFunc[*link]
	for index := range config.paths {
		if index == first.pathIndex {
			continue
		}
		fallbacks = append(fallbacks, func(ctx context.Context) (*link, error) {
			opened, err := redialLink(ctx, config, first.endpoint, first.token, index)
			if err != nil {
				return nil, err
			}
			return secure(ctx, opened)
		})
	}
	if len(fallbacks) == 0 {
		return secure(ctx, first)
	}
	preferred := func(ctx context.Context) (*link, error) { return secure(ctx, first) }
	return raceWithHeadStart(ctx, (*link).close, preferred, 2*first.roundTrip+staggerMargin, fallbacks...)
}

// redialLink is dialLink with a further dial for as long as none has a result.
func redialLink(ctx context.Context, config Config, endpoint Endpoint, token string, pathIndex int) (*link, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstError atomic.Pointer[error]
	var dials []dialFunc[*link]
	for delay := time.Duration(0); delay < roundTimeout; delay += fallbackRedialInterval {
		dials = append(dials, func(ctx context.Context) (opened *link, err error) {
			if err = sleepFor(ctx, delay); err == nil {
				opened, err = dialLink(ctx, config, endpoint, token, pathIndex)
			}
			if err != nil {
				firstError.CompareAndSwap(nil, &err)
				cancel()
			}
			return opened, err
		})
	}
	opened, err := raceDials(ctx, (*link).close, dials...)
	if err != nil {
		return nil, *firstError.Load()
	}
	return opened, nil
}

// getHandshakeTimeout returns the time for TLS and one request after the TCP handshake.
func (l *link) getHandshakeTimeout() time.Duration { return time.Second + 3*l.roundTrip }

// dialVerifiedLink opens a link over any path, and then runs handshake unless that is nil.
func dialVerifiedLink(ctx context.Context, config Config, endpoint Endpoint, token string, handshake handshakeFunc) (*link, error) {
	dialCtx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	first, err := dialLink(dialCtx, config, endpoint, token, anyPath)
	if err != nil {
		return nil, err
	}
	ctx, cancel = context.WithTimeout(ctx, max(roundTimeout-first.roundTrip, first.getHandshakeTimeout()))
	defer cancel()
	opened, err := completeHandshake(ctx, config, first, handshake, false)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// completeHandshake runs secureLink, and then handshake unless that is nil. After an error it returns a closed link.
func completeHandshake(ctx context.Context, config Config, first *link, handshake handshakeFunc, isExclusive bool) (*link, error) {
	opened, err := secureLink(ctx, config, first)
	if err != nil {
		return first, first.describeError(err)
	}
	if handshake == nil {
		return opened, nil
	}
	stopClosing := opened.closeOnCancel(ctx)
	if err = handshake(ctx, opened, isExclusive); !stopClosing() {
		err = context.Cause(ctx)
	}
	if err != nil {
		defer opened.close()
		return opened, opened.explainError(err)
	}
	return opened, nil
}
