package polling

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/nonblocking"
	"github.com/covey-live/baton/internal/node/pacing"
)

// peerInput is the io.Reader of a PeerSocket.
type peerInput struct{ socket *PeerSocket }

func (i peerInput) Read(buffer []byte) (byteCount int, err error) {
	waitErr := i.socket.Read(func(descriptor uintptr) bool {
		byteCount, err = nonblocking.Read(descriptor, buffer)
		return byteCount > 0 || err != nil
	})
	return byteCount, cmp.Or(waitErr, err)
}

type testPeer struct {
	client, server net.Conn
	socket         *PeerSocket
	result         chan error
}

// startPeer copies the input of a PeerSocket to output.
func startPeer(t *testing.T, poller *Poller, output io.Writer) *testPeer {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer := &testPeer{result: make(chan error, 1)}
	peer.client, peer.server = connectPair(t, listener)
	raw, err := peer.server.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	peer.socket = poller.NewPeerSocket(peer.server, raw)
	go func() {
		var err error
		peer.socket.RunReader(func() { _, err = io.Copy(output, peerInput{peer.socket}) })
		peer.result <- err
	}()
	return peer
}

func (p *testPeer) isPolled() bool {
	p.socket.poller.mutex.Lock()
	defer p.socket.poller.mutex.Unlock()
	return p.socket.isPolled
}

// writerFunction is an io.Writer.
type writerFunction func(data []byte) error

func (f writerFunction) Write(data []byte) (int, error) { return len(data), f(data) }

// startPolledPeer returns a polled peer whose ticks run only by runTick. Its inputs go to handleInput.
func startPolledPeer(t *testing.T, handleInput writerFunction) (peer *testPeer, runTick func()) {
	ticks, firstInput := make(chan func(), 1), make(chan struct{})
	poller := New(pacing.NewMediaPacer(time.Hour), func(_, readPeers func()) { ticks <- readPeers })
	poller.peers = peerSet{isBusy: true, windowStartTime: time.Now()}
	peer = startPeer(t, poller, writerFunction(func(data []byte) error {
		if data[0] == 0 {
			firstInput <- struct{}{}
			return nil
		}
		return handleInput(data)
	}))
	for !peer.isPolled() { // Input that precedes the first wait is no wake-up.
		peer.sendBytes(t, []byte{0})
		<-firstInput
	}
	require.Eventually(t, peer.socket.mutex.TryLock, time.Minute, time.Millisecond)
	peer.socket.mutex.Unlock()
	return peer, <-ticks
}

func (p *testPeer) sendBytes(t *testing.T, data []byte) {
	_, err := p.client.Write(data)
	require.NoError(t, err)
}

func TestPolledPeerInputWaitsForATickOrReadPromptly(t *testing.T) {
	inputs := make(chan byte, 1)
	peer, runTick := startPolledPeer(t, func(data []byte) error { inputs <- data[0]; return nil })
	hasInput := func() bool { return len(inputs) > 0 }
	peer.sendBytes(t, []byte{1})
	require.Never(t, hasInput, 50*time.Millisecond, time.Millisecond)
	require.Eventually(t, func() bool { runTick(); return hasInput() }, time.Minute, time.Millisecond)
	require.EqualValues(t, 1, <-inputs)

	peer.sendBytes(t, []byte{2})
	peer.socket.ReadPromptly(time.Hour)
	require.EqualValues(t, 2, <-inputs)
	peer.sendBytes(t, []byte{3})
	require.EqualValues(t, 3, <-inputs)
	require.False(t, peer.isPolled())
}

func TestPeerBacklogWaitsForNoTick(t *testing.T) {
	const backlogBytes = 16 << 20
	receivedBytes, errComplete := 0, errors.New("complete")
	peer, _ := startPolledPeer(t, func(data []byte) error {
		receivedBytes += len(data)
		if receivedBytes > backlogBytes-polledLowWaterBytes {
			return errComplete
		}
		return nil
	})
	go func() { _, _ = peer.client.Write(bytes.Repeat([]byte{1}, backlogBytes)) }()
	require.ErrorIs(t, <-peer.result, errComplete)
}

func TestPolledPeerReaderEnds(t *testing.T) {
	errInvalidInput := errors.New("invalid input")
	rejectInput := func([]byte) error { return errInvalidInput }
	t.Run("closed by the peer", func(t *testing.T) {
		peer, _ := startPolledPeer(t, rejectInput)
		require.NoError(t, peer.client.Close())
		require.NoError(t, <-peer.result)
		require.False(t, peer.isPolled())
	})
	t.Run("closed locally", func(t *testing.T) {
		peer, _ := startPolledPeer(t, rejectInput)
		require.NoError(t, peer.server.Close())
		require.ErrorIs(t, <-peer.result, net.ErrClosed)
	})
	t.Run("returns during a tick", func(t *testing.T) {
		peer, runTick := startPolledPeer(t, rejectInput)
		peer.sendBytes(t, []byte{1})
		require.Eventually(t, func() bool { runTick(); return len(peer.result) > 0 }, time.Minute, time.Millisecond)
		require.ErrorIs(t, <-peer.result, errInvalidInput)
	})
}

func TestPeerIsPolledOnlyWhileItsInputIsFrequent(t *testing.T) {
	var sent, received bytes.Buffer
	poller := New(pacing.NewMediaPacer(5*time.Millisecond), func(_, readPeers func()) { readPeers() })
	peer, random := startPeer(t, poller, &received), rand.NewChaCha8([32]byte{})
	sendRandomBytes := func() {
		_, err := io.CopyN(io.MultiWriter(&sent, peer.client), random, int64(1+random.Uint64()%5000))
		require.NoError(t, err)
	}
	for range 2 {
		for !peer.isPolled() {
			sendRandomBytes()
			time.Sleep(100 * time.Microsecond)
		}
		sendRandomBytes()
		require.Eventually(t, func() bool {
			poller.mutex.Lock()
			defer poller.mutex.Unlock()
			return !poller.isTicking
		}, time.Minute, time.Millisecond)
		require.False(t, peer.isPolled())
	}
	require.NoError(t, peer.client.Close())
	require.NoError(t, <-peer.result)
	require.True(t, bytes.Equal(sent.Bytes(), received.Bytes()))
}

func TestPeersAreNotPolledAtAStretchedInterval(t *testing.T) {
	const minInterval = 10 * time.Millisecond
	for interval, expected := range map[time.Duration]bool{minInterval: true, 2 * minInterval: false} {
		set := peerSet{isBusy: true, inputCount: 10 * windowTickCount}
		set.advanceWindow(set.windowStartTime.Add(windowTickCount*minInterval), minInterval, interval)
		require.Equal(t, expected, set.isBusy, "interval=%v", interval)
	}
}
