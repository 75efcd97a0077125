package connlimit

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

func openListener(t *testing.T, limiter *Limiter, tlsConfig *tls.Config) net.Listener {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return limiter.WrapListener(socket, tlsConfig)
}

func openConnection(t *testing.T, listener net.Listener) (client, server net.Conn) {
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		client.Close()
		server.Close()
	})
	return client, server
}

func isOpen(conn net.Conn) bool {
	_, err := conn.Write([]byte{0})
	return err == nil
}

func TestOldestIdleConnectionIsEvicted(t *testing.T) {
	listener := openListener(t, New(100, 8, nil), nil) // It allows 2 idle connections.
	_, active := openConnection(t, listener)
	require.NoError(t, Activate(active, PriorityHigh))
	_, oldest := openConnection(t, listener)
	_, middle := openConnection(t, listener)
	_, newest := openConnection(t, listener)
	require.Equal(t, []bool{true, false, true, true}, []bool{isOpen(active), isOpen(oldest), isOpen(middle), isOpen(newest)})
	Deactivate(active)
	require.Equal(t, []bool{true, false, true}, []bool{isOpen(active), isOpen(middle), isOpen(newest)})
}

func TestReadersLeaveConnectionsToPublishers(t *testing.T) {
	listener := openListener(t, New(4, 1000, nil), nil)
	var last net.Conn
	for range 3 {
		_, last = openConnection(t, listener)
		require.NoError(t, Activate(last, PriorityLow))
		require.NoError(t, Activate(last, PriorityLow), "a connection counts once")
	}
	_, fourth := openConnection(t, listener)
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(Activate(fourth, PriorityLow)))
	require.NoError(t, Activate(fourth, PriorityHigh))
	_, fifth := openConnection(t, listener)
	require.ErrorContains(t, Activate(fifth, PriorityHigh), "max_connections")
	last.Close()
	require.NoError(t, Activate(fifth, PriorityHigh))
}

func TestReaderReplacesOneOfTheTenantThatHasMost(t *testing.T) {
	limiter := New(8, 1000, nil) // It allows 6 readers.
	listener := openListener(t, limiter, nil)
	var conns []net.Conn
	var admissions, openStates []bool
	for _, tenant := range "aaaaaaabbbbcd" {
		_, conn := openConnection(t, listener)
		conns, admissions = append(conns, conn), append(admissions, ActivateReader(conn, Reader{Tenant: string(tenant), CanPreempt: tenant != 'd'}) == nil)
	}
	for _, conn := range conns {
		openStates = append(openStates, isOpen(conn))
		conn.Close()
	}
	require.Equal(t, []bool{true, true, true, true, true, true, false, true, true, true, false, true, false}, admissions)
	require.Equal(t, []bool{true, true, false, false, false, false, true, true, true, true, true, true, true}, openStates)
	require.Zero(t, limiter.activeCount+len(limiter.readers.tenants)+len(limiter.readers.ranks))
}

// writeOnlyConn makes a TLS client stop after its ClientHello.
type writeOnlyConn struct{ net.Conn }

func (writeOnlyConn) Read([]byte) (int, error) { return 0, io.EOF }

func sendClientHello(t *testing.T, client net.Conn) {
	require.ErrorIs(t, tls.Client(writeOnlyConn{client}, &tls.Config{ServerName: "node.invalid"}).Handshake(), io.EOF)
}

func TestAbandonedHandshakeIsDroppedBeforeTheKeyExchange(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("HasPeerClosed requires Linux")
	}
	client, server := openConnection(t, openListener(t, New(100, 1000, nil), &tls.Config{}))
	sendClientHello(t, client)
	require.False(t, HasPeerClosed(server))
	client.Close()
	for !HasPeerClosed(server) {
		runtime.Gosched()
	}
	require.ErrorIs(t, server.(*tls.Conn).Handshake(), errHandshakeAbandoned)
}

func TestStalledClientHoldsNoHandshakeSlot(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	limiter := New(100, 1000, nil)
	limiter.handshakes = budget.New("TLS handshakes", 1)
	listener := openListener(t, limiter, certificateSource.TLS)
	for range 3 {
		client, server := openConnection(t, listener)
		go func() { _ = server.(*tls.Conn).Handshake() }() // It fails when the test ends.
		sendClientHello(t, client)
		const recordTypeHandshake = 22
		var recordType [1]byte
		_, err := client.Read(recordType[:])
		require.NoError(t, err)
		require.EqualValues(t, recordTypeHandshake, recordType[0])
	}
}

func TestIdleConnectionWithTheOldestInputIsEvicted(t *testing.T) {
	listener := openListener(t, New(100, 100_000, nil), nil)
	sendRequest := func() net.Conn {
		client, server := openConnection(t, listener)
		request := make([]byte, maxChargedBytes)
		_, err := client.Write(request)
		require.NoError(t, err)
		_, err = io.ReadFull(server, request)
		require.NoError(t, err)
		return server
	}
	_, silent := openConnection(t, listener)
	active, answered, oldest, second := sendRequest(), sendRequest(), sendRequest(), sendRequest()
	require.NoError(t, Activate(active, PriorityLow))
	Deactivate(answered)
	for range maxIdleInputBytes/maxChargedBytes - 1 {
		sendRequest()
	}
	require.Equal(t, []bool{true, true, true, false, true}, []bool{isOpen(silent), isOpen(active), isOpen(answered), isOpen(oldest), isOpen(second)})
}
