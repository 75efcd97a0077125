package polling

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/pacing"
)

func startListener(t *testing.T, runBatch func(func())) net.Listener {
	t.Parallel()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { inner.Close() })
	return New(pacing.NewMediaPacer(time.Millisecond), func(readEncoders, readPeers func()) {
		runBatch(readEncoders)
		readPeers()
	}).WrapListener(inner)
}

func runAtOnce(runReaders func()) { runReaders() }

func connectPair(t *testing.T, listener net.Listener) (client, server net.Conn) {
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

// startReader returns once read runs as the polled reader of server.
func startReader(server net.Conn, read func() error) <-chan error {
	started, result := make(chan struct{}), make(chan error, 1)
	go func() {
		var err error
		RunReader(server, func() { close(started); err = read() })
		result <- err
	}()
	<-started
	return result
}

func startEcho(server net.Conn, byteCount int) <-chan error {
	return startReader(server, func() error {
		_, err := io.CopyN(server, server, int64(byteCount))
		return err
	})
}

func requireTransfer(t *testing.T, destination io.Writer, source io.Reader, data []byte) {
	go func() { _, _ = destination.Write(data) }()
	received := make([]byte, len(data))
	_, err := io.ReadFull(source, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
}

func waitUntilSuspended(t *testing.T, server net.Conn) {
	c := server.(*connection)
	require.Eventually(t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.polled.isSuspended
	}, time.Minute, time.Millisecond)
}

func TestConnectionWorksDuringAndAfterPolling(t *testing.T) {
	client, server := connectPair(t, startListener(t, runAtOnce))
	data := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	result := startEcho(server, len(data))
	requireTransfer(t, client, client, data)
	require.NoError(t, <-result)
	requireTransfer(t, client, server, data)
	requireTransfer(t, server, client, data)
}

func TestInputWaitsForTheBatch(t *testing.T) {
	entered, released := make(chan struct{}, 1), make(chan struct{})
	client, server := connectPair(t, startListener(t, func(runReaders func()) { entered <- struct{}{}; <-released; runReaders() }))
	result := startEcho(server, 1)
	waitUntilSuspended(t, server)
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	<-entered
	require.Empty(t, result)
	close(released)
	require.NoError(t, <-result)
}

func TestSuspendedReaderGetsErrors(t *testing.T) {
	listener := startListener(t, runAtOnce)
	for expected, interrupt := range map[error]func(client, server net.Conn) error{
		io.EOF:                 func(client, _ net.Conn) error { return client.Close() },
		net.ErrClosed:          func(_, server net.Conn) error { return server.Close() },
		os.ErrDeadlineExceeded: func(_, server net.Conn) error { return server.SetDeadline(time.Now().Add(time.Millisecond)) },
	} {
		client, server := connectPair(t, listener)
		result := startEcho(server, 1)
		waitUntilSuspended(t, server)
		require.NoError(t, interrupt(client, server))
		require.ErrorIs(t, <-result, expected)
	}
}

func TestWriteToFullSocketTimesOut(t *testing.T) {
	_, server := connectPair(t, startListener(t, runAtOnce))
	require.NoError(t, server.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	require.ErrorIs(t, <-startReader(server, func() error {
		_, err := server.Write(make([]byte, 64<<20))
		return err
	}), os.ErrDeadlineExceeded)
}

func TestBlockedReadersDoNotStopTheOthers(t *testing.T) {
	listener, blocked := startListener(t, runAtOnce), make(chan struct{})
	var clients []io.Writer
	for range 10 {
		client, server := connectPair(t, listener)
		clients = append(clients, client)
		startReader(server, func() error {
			_, err := server.Read(make([]byte, 1))
			blocked <- struct{}{}
			<-t.Context().Done()
			return err
		})
		waitUntilSuspended(t, server)
	}
	_, err := io.MultiWriter(clients...).Write([]byte("input"))
	require.NoError(t, err)
	for range clients {
		<-blocked
	}
}

func TestLaterTickCompletesTheStagesOfABlockedOne(t *testing.T) {
	var isBlocked, hasCompleted atomic.Bool
	client, server := connectPair(t, startListener(t, func(runReaders func()) {
		runReaders()
		hasCompleted.Store(isBlocked.Load())
	}))
	startReader(server, func() error {
		_, err := server.Read(make([]byte, 1))
		isBlocked.Store(true)
		<-t.Context().Done()
		return err
	})
	waitUntilSuspended(t, server)
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	require.Eventually(t, hasCompleted.Load, time.Minute, time.Millisecond)
}

func TestPanicReachesTheCaller(t *testing.T) {
	_, server := connectPair(t, startListener(t, runAtOnce))
	require.PanicsWithValue(t, "cause", func() { RunReader(server, func() { panic("cause") }) })
}
