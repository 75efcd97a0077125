package transport

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const testDelay = 10 * time.Millisecond

// transferRandomMessages checks that messages of all sizes arrive once, whole and in order.
func transferRandomMessages(sender, receiver *testNode, lane env.Lane) {
	source := rand.NewChaCha8([32]byte{2})
	random, data := rand.New(source), make([]byte, 4<<20)
	_, _ = source.Read(data)
	payloads := [][]byte{{}, data}
	for range 300 {
		payloads = append(payloads, data[random.IntN(1000):][:random.IntN(1<<random.IntN(18))])
	}
	for index, payload := range payloads {
		sender.sendMessage(receiver, lane, index, payload)
	}
	for index, payload := range payloads {
		require.True(sender, bytes.Equal(payload, receiver.requireMessage(sender, index).payload), "index=%d", index)
	}
}

func (n *testNode) waitForConnections(peer *testNode, lane env.Lane, count int) (current *link) {
	n.waitForQueue(peer, lane, func(queue *sendQueue) bool {
		current = queue.link
		return queue.isConnected() && current.dialCount == 0 && len(current.connections) == count
	})
	return current
}

func TestStripedLinkKeepsOrderUnderLoss(t *testing.T) {
	t.Parallel()
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay, LossRate: 0.005})
	startWithOneDialer(sender, receiver)
	// The metric follows a sample, which a link takes once per round trip and only while it sends.
	for transferCount := 0; sender.readMetric("baton_peer_retransmitted_packets_total") == 0; transferCount++ {
		require.Less(t, transferCount, 5, "no retransmission was counted")
		transferRandomMessages(sender, receiver, env.LaneMedia)
	}
	require.Zero(t, receiver.readMetric("baton_peer_undecodable_messages_total"))
}

func TestOnlyABacklogOpensTheFixedNumberOfConnections(t *testing.T) {
	t.Parallel()
	sender, receiver := newPacketPair(t, "bbr", packetnet.Path{Delay: testDelay, LossRate: 0.005})
	startWithOneDialer(sender, receiver)
	for index := range 20 {
		sender.sendMessage(receiver, env.LaneRead, index, make([]byte, 200))
		receiver.requireMessage(sender, index)
	}
	sender.waitForConnections(receiver, env.LaneControl, 1)
	require.EqualValues(t, 2, sender.readMetric("baton_peer_connections"))
	for range 3 {
		transferRandomMessages(sender, receiver, env.LaneRead)
	}
	sender.waitForConnections(receiver, env.LaneRead, stripeCount)
}

func TestLinkClosesUnusedConnectionsAndThenItself(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay})
	sender.idleTimeout = 10 * observationPeriod
	startWithOneDialer(sender, receiver)
	transferRandomMessages(sender, receiver, env.LaneRead)
	require.Greater(t, sender.readMetric("baton_peer_dials_total"), 2.0)
	waitUntil(t, func() bool {
		sender.sendMessage(receiver, env.LaneRead, 0, nil)
		receiver.requireMessage(sender, 0)
		return receiver.readMetric("baton_peer_connections") == 2
	})
	waitUntil(t, func() bool {
		return sender.readMetric("baton_peer_connections")+receiver.readMetric("baton_peer_connections") == 2
	})
	require.Zero(t, sender.additionalConnectionCount.Load()+receiver.additionalConnectionCount.Load())
	transferRandomMessages(sender, receiver, env.LaneRead)
}

func TestAdditionalConnectionsAreLimitedAtBothEnds(t *testing.T) {
	t.Parallel()
	for _, isSenderFull := range []bool{true, false} {
		sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay})
		full := map[bool]*testNode{true: sender, false: receiver}[isSenderFull]
		full.additionalConnectionCount.Store(int64(full.maxAdditionalCount))
		startWithOneDialer(sender, receiver)
		transferRandomMessages(sender, receiver, env.LaneMedia)
		require.EqualValues(t, 2, full.readMetric("baton_peer_connections"), "is_sender_full=%v", isSenderFull)
	}
}

// A dialer completes TLS 1.3 one step before its acceptor, which may wait for its handshake share.
func TestPendingHandshakeDoesNotBlockItsLink(t *testing.T) {
	t.Parallel()
	const messageCount = 40
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: 4 * testDelay})
	receiver.handshakes = budget.New("peer handshakes", 1)
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, env.LaneRead, 0, nil)
	receiver.requireMessage(sender, 0)
	sender.waitForConnections(receiver, env.LaneRead, 1)

	release, err := receiver.handshakes.AcquireSlot(t.Context())
	require.NoError(t, err)
	for index := 1; index <= messageCount; index++ {
		sender.sendMessage(receiver, env.LaneRead, index, make([]byte, 60_000))
	}
	waitUntil(t, func() bool { _, hasWaiter := receiver.handshakes.GetFirstWaiterRank(); return hasWaiter })
	time.AfterFunc(20*time.Millisecond, release)
	release, err = receiver.handshakes.AcquireUnits(t.Context(), 1, math.MaxFloat64) // It follows each ClientHello, and precedes each Finished.
	require.NoError(t, err)
	defer release()
	for index := 1; index <= messageCount; index++ {
		receiver.requireMessage(sender, index)
	}
}

func TestStalledConnectionDoesNotBlockItsLink(t *testing.T) {
	t.Parallel()
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay})
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, env.LaneRead, 0, nil)
	receiver.requireMessage(sender, 0)
	first := sender.waitForConnections(receiver, env.LaneRead, 1)
	receiver.stallFirstConnection(sender, env.LaneRead)
	transferRandomMessages(sender, receiver, env.LaneRead)
	require.Positive(t, sender.readMetric("baton_peer_resent_bytes_total"))
	sender.waitForQueue(receiver, env.LaneRead, func(queue *sendQueue) bool { return queue.link == first })
}

func TestLinkWithUnackedFramesIsNotIdle(t *testing.T) {
	t.Parallel()
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay})
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, env.LaneRead, 0, nil)
	receiver.requireMessage(sender, 0)
	sender.waitForConnections(receiver, env.LaneRead, 1)
	receiver.stallFirstConnection(sender, env.LaneRead)
	sender.sendMessage(receiver, env.LaneRead, 1, nil)
	sender.waitForQueue(receiver, env.LaneRead, isFlushed)
	sender.mutex.Lock()
	sender.idleTimeout = stallCheckInterval / 2
	sender.mutex.Unlock()
	receiver.requireMessage(sender, 1)
}

// stallFirstConnection drops all packets that arrive on the first connection of lane from sender.
func (n *testNode) stallFirstConnection(sender *testNode, lane env.Lane) {
	var stalled *connection
	n.waitForQueue(sender, lane, func(queue *sendQueue) bool {
		stalled = queue.peer.inboundLinks[lane].connections[0]
		return true
	})
	require.NoError(n, stalled.socket.raw.Control(func(descriptor uintptr) {
		dropAllPackets := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(n, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAllPackets))
	}))
}
