package connlimit

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/covey-live/baton/internal/serverkit/budget"
)

type addressedConn struct {
	net.Conn
	remote netip.Addr
}

func (c addressedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.remote, 1))
}

func TestOneSourceCannotExcludeAnotherFromHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeDuration = 10 * time.Millisecond
		limiter := New(100, 1000, nil)
		limiter.handshakes = budget.New("TLS handshakes", 1)
		runHandshake := func(remote netip.Addr) error {
			c := &connection{Conn: addressedConn{remote: remote}, limiter: limiter}
			defer c.endHandshakeWork()
			defer time.Sleep(handshakeDuration)
			return c.admitHandshake(t.Context())
		}
		var handshakes sync.WaitGroup
		remote := netip.MustParseAddr("2001:db8::")
		for range 2 * budget.QueueTimeout / handshakeDuration {
			remote = remote.Next()
			address := remote
			handshakes.Go(func() { _ = runHandshake(address) }) // Half of them time out.
		}
		time.Sleep(100 * handshakeDuration)

		startTime := time.Now()
		assert.NoError(t, runHandshake(netip.MustParseAddr("192.0.2.1")))
		assert.LessOrEqual(t, time.Since(startTime), 3*handshakeDuration)
		handshakes.Wait()
		assert.Empty(t, limiter.handshakeRanks.sources)
	})
}
