package quiclink

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	quic "github.com/apernet/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/quicsocket"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
	"github.com/covey-live/baton/protocol"
)

// These tests run the client's fork against the node's upstream library.

// getCertificate has an ECDSA key, and clients offer only X25519. With RSA and ML-KEM, hundreds of
// handshakes exceed QUIC's timeouts under the race detector on a busy host.
var getCertificate = sync.OnceValue(func() tls.Certificate {
	key, keyError := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(24 * time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	err = errors.Join(keyError, err)
	if err != nil {
		panic(err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
})

func newClientTLSConfig(t *testing.T) *tls.Config {
	leaf, err := x509.ParseCertificate(getCertificate().Certificate[0])
	require.NoError(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1", CurvePreferences: []tls.CurveID{tls.X25519}}
	config.RootCAs.AddCert(leaf)
	return config
}

func openListener(t *testing.T, address string) *quicsocket.Listener {
	config := &tls.Config{NextProtos: []string{protocol.ALPN}, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(getCertificate()), nil }}
	listener, err := quicsocket.Listen(quicsocket.Config{
		Address: address, TLS: connlimit.New(100, 1000, nil).LimitQUICHandshakes(config), ResetKey: [32]byte{1}, PollInterval: 10 * time.Millisecond,
	})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startEchoServer(t *testing.T, address string) *quicsocket.Listener {
	listener := openListener(t, address)
	go serveEcho(listener)
	return listener
}

func serveEcho(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(conn, conn) }()
	}
}

func newOpener(address net.Addr) func(context.Context) (net.Conn, error) {
	return func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", address.String())
	}
}

func dialServer(t *testing.T, openSocket func(context.Context) (net.Conn, error)) *Conn {
	first, err := openSocket(t.Context())
	require.NoError(t, err)
	conn, err := Dial(t.Context(), first, openSocket, newClientTLSConfig(t))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func requireEcho(t *testing.T, conn *Conn, byteCount int) {
	sent, received := make([]byte, byteCount), make([]byte, byteCount)
	_, _ = rand.Read(sent)
	go func() { _, _ = conn.Write(sent) }()
	_, err := io.ReadFull(conn, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
}

func TestConcurrentConnectionsKeepTheirBytes(t *testing.T) {
	t.Parallel()
	listener := startEchoServer(t, "127.0.0.1:0")
	var group sync.WaitGroup
	for range 8 {
		conn := dialServer(t, newOpener(listener.Addr()))
		group.Go(func() { requireEcho(t, conn, 3<<20) })
	}
	group.Wait()
}

func TestConnectionSurvivesTheLossOfItsSocket(t *testing.T) {
	t.Parallel()
	openSocket := newOpener(startEchoServer(t, "127.0.0.1:0").Addr())
	var isLinkDown atomic.Bool
	conn := dialServer(t, func(ctx context.Context) (net.Conn, error) {
		if isLinkDown.Load() {
			return nil, syscall.ENETUNREACH
		}
		return openSocket(ctx)
	})
	requireEcho(t, conn, 100_000)
	address := conn.LocalAddr().String()
	isLinkDown.Store(true)
	socket, _ := conn.socket.getConn()
	require.NoError(t, socket.Close())
	time.AfterFunc(300*time.Millisecond, func() { isLinkDown.Store(false) })
	requireEcho(t, conn, 100_000)
	require.NotEqual(t, address, conn.LocalAddr().String())
}

// The new listener has another port, because any process may take the old one once it is closed.
func TestRestartedNodeResetsItsConnections(t *testing.T) {
	t.Parallel()
	var listener atomic.Pointer[quicsocket.Listener]
	listener.Store(startEchoServer(t, "127.0.0.1:0"))
	conn := dialServer(t, func(ctx context.Context) (net.Conn, error) { return newOpener(listener.Load().Addr())(ctx) })
	requireEcho(t, conn, 1)
	socket, _ := conn.socket.getConn()
	previous := listener.Swap(startEchoServer(t, "127.0.0.1:0"))
	require.NoError(t, socket.Close())
	require.NoError(t, previous.Close())
	_, _ = conn.Write(make([]byte, 1000))
	_, err := conn.Read(make([]byte, 1))
	_, isReset := errors.AsType[*quic.StatelessResetError](err)
	// An overdue ack may have opened the next socket before the swap, to the port that is now closed.
	require.True(t, isReset || errors.Is(err, syscall.ECONNREFUSED), "%v", err)
}

func TestUnverifiedNodeIsRefused(t *testing.T) {
	t.Parallel()
	openSocket := newOpener(startEchoServer(t, "127.0.0.1:0").Addr())
	first, err := openSocket(t.Context())
	require.NoError(t, err)
	_, err = Dial(t.Context(), first, openSocket, &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"})
	require.ErrorAs(t, err, new(*tls.CertificateVerificationError))
}

// retryCounter counts the Retry packets of QUIC version 1.
type retryCounter struct {
	net.Conn
	count *atomic.Int64
}

func (c retryCounter) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 && buffer[0]&0xf0 == 0xf0 {
		c.count.Add(1)
	}
	return byteCount, err
}

func TestManyHandshakesMustValidateTheirAddresses(t *testing.T) {
	t.Parallel()
	address := startEchoServer(t, "127.0.0.1:0").Addr()
	openSocket, retryCount := newOpener(address), new(atomic.Int64)
	dialCounted := func() {
		requireEcho(t, dialServer(t, func(ctx context.Context) (net.Conn, error) {
			socket, err := openSocket(ctx)
			return retryCounter{socket, retryCount}, err
		}), 1)
	}
	dialCounted()
	require.Zero(t, retryCount.Load())
	// Complete handshakes would need seconds of CPU time under the race detector, and exceed their timeout on a busy host.
	burstSocket, err := openSocket(t.Context())
	require.NoError(t, err)
	defer burstSocket.Close()
	for burstIndex := 0; retryCount.Load() == 0; burstIndex++ {
		require.Less(t, burstIndex, 50, "no handshake got a Retry")
		for index := range 40 {
			packet := make([]byte, 1200) // An Initial header with a destination connection ID, and no token.
			copy(packet, []byte{0xc0, 0, 0, 0, 1, 8, byte(burstIndex), byte(index), 2, 3, 4, 5, 6, 7, 0, 0, 0x44, 0x9e})
			_, err = burstSocket.Write(packet)
			require.NoError(t, err)
		}
		dialCounted()
	}
}

func TestConnectionsWaitForALateAccept(t *testing.T) {
	t.Parallel()
	listener := openListener(t, "127.0.0.1:0")
	conns := make([]*Conn, 80) // quic-go queues 32.
	for index := range conns {
		conns[index] = dialServer(t, newOpener(listener.Addr()))
	}
	go serveEcho(listener)
	for _, conn := range conns {
		requireEcho(t, conn, 1)
	}
}
