package transport

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/packetnet"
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

func TestLinkAddsConnectionsForABacklogAndClosesThemWhenIdle(t *testing.T) {
	t.Parallel()
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay})
	sender.stripeIdleTimeout = observationPeriod
	startWithOneDialer(sender, receiver)
	transferRandomMessages(sender, receiver, env.LaneRead)
	require.Greater(t, sender.readMetric("baton_peer_dials_total"), 2.0)
	first := sender.waitForConnections(receiver, env.LaneRead, 1)
	waitUntil(t, func() bool { return receiver.readMetric("baton_peer_connections") == 2 })
	receiver.waitForQueue(sender, env.LaneRead, func(queue *sendQueue) bool {
		inbound := queue.peer.inboundLinks[env.LaneRead]
		return !inbound.isRetired && len(inbound.connections) == 1
	})
	transferRandomMessages(sender, receiver, env.LaneRead)
	require.Same(t, first, sender.waitForConnections(receiver, env.LaneRead, 1))
}

func TestStalledConnectionDoesNotBlockItsLink(t *testing.T) {
	t.Parallel()
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay})
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, env.LaneRead, 0, nil)
	receiver.requireMessage(sender, 0)
	first := sender.waitForConnections(receiver, env.LaneRead, 1)
	var stalled *connection
	receiver.waitForQueue(sender, env.LaneRead, func(queue *sendQueue) bool {
		stalled = queue.peer.inboundLinks[env.LaneRead].connections[0]
		return true
	})
	require.NoError(t, stalled.socket.raw.Control(func(descriptor uintptr) {
		dropAllPackets := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAllPackets))
	}))
	transferRandomMessages(sender, receiver, env.LaneRead)
	require.Positive(t, sender.readMetric("baton_peer_resent_bytes_total"))
	sender.waitForQueue(receiver, env.LaneRead, func(queue *sendQueue) bool { return queue.link == first })
}
