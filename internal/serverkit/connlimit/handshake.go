package connlimit

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/covey-live/baton/internal/serverkit/cpuload"
)

const (
	// A new connection costs about three times its key exchange. Above saturatedUtilization, handshakes
	// therefore get a fifth of their share, so that established streams keep their CPU time.
	saturatedUtilization, extraHoldRatio = 0.9, 4
	// maxExtraHoldTime limits the effect of a handshake that was preempted.
	maxExtraHoldTime = 4 * time.Millisecond
)

var errHandshakeAbandoned = fmt.Errorf("the client closed the connection before its TLS handshake was admitted: %w", io.EOF)

// admitHandshake runs between the ClientHello and the key exchange. The connection keeps its slot
// until its next read or write, which follows the signature, so a slow client holds none.
func (c *connection) admitHandshake(ctx context.Context) error {
	c.limiter.idleInputs.removeInput(&c.input) // The ClientHellos of a storm wait here, and are not request headers.
	release, err := c.limiter.acquireHandshakeSlot(ctx, c)
	if err == nil {
		c.releaseHandshake.Store(&release)
	}
	return err
}

func (l *Limiter) acquireHandshakeSlot(ctx context.Context, conn net.Conn) (release func(), err error) {
	rank, removeRank := l.handshakeRanks.addHandshake(getSource(conn.RemoteAddr()))
	release, err = l.handshakes.AcquireRankedSlot(ctx, rank)
	removeRank(err == nil)
	if err != nil {
		l.drops.WithLabelValues(reasonHandshakeTimeout).Inc()
		return nil, err
	}
	if HasPeerClosed(conn) {
		release()
		l.drops.WithLabelValues(reasonHandshakeAbandoned).Inc()
		return nil, errHandshakeAbandoned
	}
	if cpuload.GetInstantUtilization() > saturatedUtilization {
		release = extendHoldTime(release)
	}
	return release, nil
}

// extendHoldTime returns a function that calls release after a further multiple of the time until its own call.
func extendHoldTime(release func()) func() {
	startedAt := time.Now()
	return func() { time.AfterFunc(min(extraHoldRatio*time.Since(startedAt), maxExtraHoldTime), release) }
}

func (c *connection) endHandshakeWork() {
	if release := c.releaseHandshake.Load(); release != nil {
		c.releaseHandshake.Store(nil)
		(*release)()
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.endHandshakeWork()
	byteCount, err := c.Conn.Read(buffer)
	c.chargeInput(byteCount)
	if c.records != nil {
		c.records.addInput(buffer[:byteCount])
	}
	return byteCount, err
}

func (c *connection) Write(data []byte) (int, error) {
	c.endHandshakeWork()
	return c.Conn.Write(data)
}
