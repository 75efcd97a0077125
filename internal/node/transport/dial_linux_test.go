package transport

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/packetnet"
)

// dialWithoutHello returns a connection of the read lane that is registered, and has sent no hello.
func (n *testNode) dialWithoutHello(peer *testNode, stripedLink *link) (*sendQueue, *connection) {
	n.mutex.Lock()
	queue := n.getPeer(peer.entry.ID).getQueue(env.LaneRead)
	n.mutex.Unlock()
	dialed, err := n.dialPeer(queue.peer, peer.entry.PeerAddress, stripedLink != nil)
	require.NoError(n, err)
	dialed.lane = env.LaneRead
	require.True(n, n.registerDialedConnection(queue, stripedLink, dialed))
	return queue, dialed
}

func TestLinkDialsNoMoreBeforeItsHelloIsSent(t *testing.T) {
	t.Parallel()
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay})
	var dialCount atomic.Int32
	dial := sender.dialTCP
	sender.dialTCP = func(ctx context.Context, address string) (net.Conn, error) {
		dialCount.Add(1)
		return dial(ctx, address)
	}
	startWithOneDialer(sender, receiver)
	receiveValue(t, sender.connects)
	queue, dialed := sender.dialWithoutHello(receiver, nil)
	expectedCount := dialCount.Load()

	sender.sendMessage(receiver, env.LaneRead, 0, nil)
	sender.waitForQueue(receiver, env.LaneRead, func(*sendQueue) bool { return !queue.link.hasWriter && queue.link.dialCount == 0 })
	require.Equal(t, expectedCount, dialCount.Load())

	sender.sendHello(dialed)
	sender.startReader(dialed)
	receiver.requireMessage(sender, 0)
	sender.waitForQueue(receiver, env.LaneRead, func(*sendQueue) bool { return queue.link.striper != nil })
}

func TestAdditionalConnectionCarriesNothingBeforeThePeersHello(t *testing.T) {
	t.Parallel()
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay})
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, env.LaneRead, 0, nil)
	receiver.requireMessage(sender, 0)
	var current *link
	sender.waitForQueue(receiver, env.LaneRead, func(queue *sendQueue) bool {
		current = queue.link
		return current.boot != 0
	})
	_, dialed := sender.dialWithoutHello(receiver, current)
	sender.sendHello(dialed)
	transferRandomMessages(sender, receiver, env.LaneRead)
	require.False(t, sender.hasConnection(current, dialed))

	sender.startReader(dialed)
	waitUntil(t, func() bool { return sender.hasConnection(current, dialed) })
}

func (n *testNode) hasConnection(striped *link, member *connection) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Contains(striped.connections, member)
}
