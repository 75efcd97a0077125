package connlimit

import (
	"context"
	"errors"
)

var errHandshakeAbandoned = errors.New("the client closed the connection before its TLS handshake was admitted")

// admitHandshake runs between the ClientHello and the key exchange. The connection keeps its slot
// until its next read or write, which follows the signature, so a slow client holds none.
func (c *connection) admitHandshake(ctx context.Context) error {
	release, err := c.limiter.handshakes.AcquireSlot(ctx)
	if err != nil {
		c.limiter.drops.WithLabelValues(reasonHandshakeTimeout).Inc()
		return err
	}
	if HasPeerClosed(c) {
		release()
		c.limiter.drops.WithLabelValues(reasonHandshakeAbandoned).Inc()
		return errHandshakeAbandoned
	}
	c.releaseHandshake.Store(&release)
	return nil
}

func (c *connection) endHandshakeWork() {
	if release := c.releaseHandshake.Load(); release != nil {
		c.releaseHandshake.Store(nil)
		(*release)()
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.endHandshakeWork()
	return c.Conn.Read(buffer)
}

func (c *connection) Write(data []byte) (int, error) {
	c.endHandshakeWork()
	return c.Conn.Write(data)
}
