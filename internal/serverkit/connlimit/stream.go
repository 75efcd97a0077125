package connlimit

import "net"

// stream is one request on a connection that carries several.
type stream struct {
	net.Conn
	abort func()
}

func (s stream) Close() error {
	s.abort()
	return nil
}

// NetConn returns the shared connection, like the method of tls.Conn.
func (s stream) NetConn() net.Conn { return s.Conn }

// OpenStream returns a connection that stands for one HTTP/2 request on conn in every limit. It is idle until
// Activate, and conn counts as neither idle nor active while one of its streams is active. To close the result
// calls abort, and leaves conn open. The caller must close it, and must not read or write it.
func OpenStream(conn net.Conn, abort func()) net.Conn {
	opened := stream{conn, abort}
	carrier, found := findLayer[*connection](conn)
	if !found {
		return opened
	}
	l := carrier.limiter
	// Each request leaves memory on its connection, so an eviction closes that too unless it has an active one.
	evicted := stream{conn, func() {
		abort()
		carrier.closeIfIdle()
	}}
	return &connection{Conn: opened, limiter: l, idle: &l.idleStreams, carrier: carrier, untrack: l.trackIdle(&l.idleStreams, evicted)}
}

func (c *connection) closeIfIdle() {
	c.mutex.Lock()
	isIdle := c.state == stateIdle
	c.mutex.Unlock()
	if isIdle {
		c.Close()
	}
}

// addActiveStreams changes the count of the active streams of c by delta.
func (c *connection) addActiveStreams(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.activeStreamCount += delta
	if c.state == stateIdle && c.activeStreamCount > 0 {
		c.leaveState()
		c.state, c.untrack = stateActive, func() {}
	} else if c.activeStreamCount == 0 {
		c.enterIdleState()
	}
}
