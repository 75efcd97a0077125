package connlimit

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

// WrapListener returns a listener whose connections are idle until Activate. Unless tlsConfig is
// nil they use TLS, with handshakes within the limiter's CPU share.
func (l *Limiter) WrapListener(inner net.Listener, tlsConfig *tls.Config) net.Listener {
	if tlsConfig == nil {
		return listener{inner, l, &l.idle, false}
	}
	tlsConfig = tlsConfig.Clone()
	tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*connection).admitHandshake(hello.Context())
	}
	return tls.NewListener(listener{inner, l, &l.idle, true}, tlsConfig)
}

type listener struct {
	net.Listener
	limiter *Limiter
	idle    *idleList
	usesTLS bool
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: accepted, limiter: l.limiter, idle: l.idle, untrack: l.limiter.trackIdle(l.idle, accepted), input: idleInput{conn: accepted}}
	if l.usesTLS {
		c.records = new(recordTracker)
	}
	return c, nil
}

type connectionState int

const (
	stateIdle connectionState = iota
	stateActive
	stateClosed
)

type connection struct {
	net.Conn
	limiter *Limiter
	idle    *idleList
	// releaseHandshake is set while the connection holds a slot of limiter.handshakes.
	releaseHandshake atomic.Pointer[func()]

	input idleInput
	// records is nil without TLS.
	records *recordTracker
	// carrier is nil unless this is the result of OpenStream.
	carrier *connection

	mutex sync.Mutex
	state connectionState
	// untrack removes the connection from the limiter's count for state.
	untrack           func()
	activeStreamCount int
}

// Activate marks conn as active until Deactivate or Close, or fails with protocol.CodeOverloaded.
// It does nothing unless conn is an idle connection from WrapListener.
func Activate(conn net.Conn, priority Priority) error {
	return activateConnection(conn, priority, Reader{})
}

// Reader says for whom a reader's connection counts.
type Reader struct {
	Tenant string
	// CanPreempt lets it close, at the limit, the newest reader of the tenant that has most, if that has at least two more than Tenant.
	CanPreempt bool
}

// ActivateReader is Activate with PriorityLow.
func ActivateReader(conn net.Conn, reader Reader) error {
	return activateConnection(conn, PriorityLow, reader)
}

func activateConnection(conn net.Conn, priority Priority, reader Reader) error {
	c, found := findLayer[*connection](conn)
	if !found {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state != stateIdle {
		return nil
	}
	untrack, err := c.limiter.addActive(c.Conn, priority, reader)
	if err != nil {
		return err
	}
	c.leaveState()
	c.state, c.untrack = stateActive, untrack
	if c.carrier != nil {
		c.carrier.addActiveStreams(1)
	}
	return nil
}

// Deactivate makes conn the most recent idle connection.
func Deactivate(conn net.Conn) {
	c, found := findLayer[*connection](conn)
	if !found {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.activeStreamCount == 0 {
		c.enterIdleState()
	}
}

// enterIdleState requires the mutex.
func (c *connection) enterIdleState() {
	if c.state != stateClosed {
		c.leaveState()
		c.state, c.untrack = stateIdle, c.limiter.trackIdle(c.idle, c.Conn)
	}
}

// leaveState removes the connection from the limiter's counts. It requires the mutex.
func (c *connection) leaveState() {
	c.untrack()
	c.limiter.idleInputs.removeInput(&c.input)
	if c.carrier != nil && c.state == stateActive {
		c.carrier.addActiveStreams(-1)
	}
}

func (c *connection) Close() error {
	c.endHandshakeWork()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state != stateClosed {
		c.leaveState()
		c.state = stateClosed
	}
	return c.Conn.Close()
}

// CloseWrite lets net/http end a response without a reset.
func (c *connection) CloseWrite() error {
	if socket, found := findLayer[interface{ CloseWrite() error }](c.Conn); found {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

// NetConn returns the wrapped connection, like the method of tls.Conn.
func (c *connection) NetConn() net.Conn { return c.Conn }

// findLayer returns the outermost T among conn and the connections that it wraps.
func findLayer[T any](conn net.Conn) (T, bool) {
	layer, found := conn.(T)
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper && !found {
		return findLayer[T](wrapper.NetConn())
	}
	return layer, found
}
