// Package quicsocket accepts encoders' QUIC connections, and presents the one stream of each as a
// net.Conn. It uses upstream quic-go, not the fork of package quiclink, because anyone may send it packets.
//
// Invariants:
//   - At most unvalidatedHandshakesPerSecond handshakes start for addresses that may be forged.
//   - Beyond what quic-go sends, an address that is not validated gets no more bytes than it has sent.
package quicsocket

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/sync/semaphore"

	"github.com/covey-live/baton/protocol"
)

const (
	// RecommendedBufferBytes holds 40 ms of 1 Gbit/s, with the kernel's overhead.
	RecommendedBufferBytes = 8 << 20

	// maxPendingHandshakes is what the handshake budget of a small node serves within its queue timeout.
	maxPendingHandshakes = 4096

	// initialWindowBytes holds a handoff's first round trips, and the probes of an outage of 10 s.
	// The window grows with the rate and the round trip.
	initialWindowBytes = 1 << 20
	maxWindowBytes     = 2 * protocol.ReassemblyWindowBytes
	// maxTotalWindowBytes bounds the input that all connections hold before a frame is admitted. Beyond it no
	// window grows, and a new connection is closed, so its encoder stays on TCP.
	maxTotalWindowBytes = 1 << 30
	// idleTimeout exceeds the timeouts of the ingest protocol, which name their cause.
	idleTimeout       = 15 * time.Second
	connectionIDBytes = 8
)

var errTooManyHandshakes = errors.New("too many handshakes are pending")

// Config describes a listener.
type Config struct {
	Address string
	TLS     *tls.Config
	// ResetKey is secret, differs between nodes, and survives a restart. With it, a new process tells
	// the encoders of the previous one that their connections are gone.
	ResetKey [32]byte
	// PollInterval is the longest time for which a packet waits for others.
	PollInterval time.Duration
}

// Listener implements net.Listener. Close also ends the accepted connections.
type Listener struct {
	socket      net.PacketConn
	bufferBytes int
	transport   *quic.Transport
	accepted    chan *quic.Conn
	windows     *semaphore.Weighted
	// ctx ends with the accepting of connections.
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex    sync.Mutex
	listener *quic.Listener
	// quic-go refuses a connection if 32 others wait for its Accept. Each pending handshake therefore
	// has a goroutine in runAcceptor: acceptorCount >= pendingCount.
	pendingCount, acceptorCount int
}

type handshakeKey struct{}

// Listen binds the UDP port of config.Address.
func Listen(config Config) (*Listener, error) {
	socket, bufferBytes, err := openSocket(config.Address, config.PollInterval)
	if err != nil {
		return nil, err
	}
	l, validator := &Listener{socket: socket, bufferBytes: bufferBytes, accepted: make(chan *quic.Conn), windows: semaphore.NewWeighted(maxTotalWindowBytes)}, newAddressValidator()
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.transport = &quic.Transport{
		Conn: socket, ConnectionIDLength: connectionIDBytes, StatelessResetKey: (*quic.StatelessResetKey)(&config.ResetKey),
		VerifySourceAddress: validator.requiresRetry, Tracer: validator, ConnContext: l.countHandshake,
	}
	l.listener, err = l.transport.Listen(config.TLS, &quic.Config{
		MaxIdleTimeout: idleTimeout, MaxIncomingStreams: 1, MaxIncomingUniStreams: -1, DisablePathMTUDiscovery: true, InitialPacketSize: 1200,
		InitialStreamReceiveWindow: initialWindowBytes, InitialConnectionReceiveWindow: initialWindowBytes,
		MaxStreamReceiveWindow: maxWindowBytes, MaxConnectionReceiveWindow: maxWindowBytes, EnableDatagrams: true,
		AllowConnectionWindowIncrease: l.reserveWindow,
	})
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return l, nil
}

// countHandshake counts a connection until it fails or is accepted.
func (l *Listener) countHandshake(ctx context.Context, _ *quic.ClientInfo) (context.Context, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pendingCount == maxPendingHandshakes {
		return nil, errTooManyHandshakes
	}
	l.pendingCount++
	if l.acceptorCount < l.pendingCount {
		l.acceptorCount++
		go l.runAcceptor()
	}
	finish := sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.pendingCount--
	})
	context.AfterFunc(ctx, finish)
	return context.WithValue(ctx, handshakeKey{}, finish), nil
}

func (l *Listener) runAcceptor() {
	for isNeeded := true; isNeeded; {
		conn, err := l.listener.Accept(l.ctx)
		if err != nil {
			l.cancel(err)
			return
		}
		select {
		case l.accepted <- conn:
		case <-l.ctx.Done():
			_ = conn.CloseWithError(0, "") // It never fails.
		}
		conn.Context().Value(handshakeKey{}).(func())()
		l.mutex.Lock()
		isNeeded = l.acceptorCount <= l.pendingCount
		if !isNeeded {
			l.acceptorCount--
		}
		l.mutex.Unlock()
	}
}

// Accept returns a connection whose handshake is complete. Its first read waits for the stream.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		select {
		case conn := <-l.accepted:
			isReserved := l.reserveWindow(conn, initialWindowBytes)
			if isReserved {
				return &streamConn{conn: conn}, nil
			}
			_ = conn.CloseWithError(0, "") // It never fails.
		case <-l.ctx.Done():
			return nil, context.Cause(l.ctx)
		}
	}
}

// reserveWindow charges byteCount to maxTotalWindowBytes until conn ends, or returns false.
func (l *Listener) reserveWindow(conn *quic.Conn, byteCount uint64) bool {
	isAcquired := l.windows.TryAcquire(int64(byteCount))
	if !isAcquired {
		return false
	}
	context.AfterFunc(conn.Context(), func() { l.windows.Release(int64(byteCount)) })
	return true
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return l.listener.Addr() }

// GetReceiveBufferBytes returns the size of the socket's buffer, or 0 if that is unknown.
func (l *Listener) GetReceiveBufferBytes() int { return l.bufferBytes }

// StopAccepting ends Accept, and keeps the accepted connections.
func (l *Listener) StopAccepting() {
	l.cancel(quic.ErrServerClosed)
	_ = l.listener.Close()
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.cancel(quic.ErrServerClosed)
	return errors.Join(l.socket.Close(), l.transport.Close())
}
