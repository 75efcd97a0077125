package transport

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

type echoRequest struct {
	Text string `cbor:"1,keyasint"`
}

type echoReply echoRequest

func (*echoRequest) Route() env.Route { return env.Route{Kind: 1001} }
func (*echoReply) Route() env.Route   { return env.Route{Kind: 1002, Lane: env.LaneBulk} }

func TestEveryLaneDeliversInOrder(t *testing.T) {
	t.Parallel()
	sender, receiver := newPair(t)
	startWithOneDialer(sender, receiver)
	source := rand.NewChaCha8([32]byte{1})
	random, data := rand.New(source), make([]byte, env.MaxMessageBytes-9)
	_, _ = source.Read(data)
	for lane := range env.LaneCount {
		payloads := [][]byte{{}, data}
		for range 200 {
			payloads = append(payloads, data[random.IntN(1000):][:random.IntN(1<<random.IntN(18))])
		}
		for index, payload := range payloads {
			sender.sendMessage(receiver, lane, index, payload)
		}
		for index, payload := range payloads {
			require.True(t, bytes.Equal(payload, receiver.requireMessage(sender, index).payload), "lane=%d, index=%d", lane, index)
		}
	}
}

func TestNodeMissingFromMapGetsRepliesOnAnotherLane(t *testing.T) {
	t.Parallel()
	member, joiner := newPair(t)
	for _, node := range []*testNode{member, joiner} {
		env.Serve(node.router, func(_ env.Sender, request *echoRequest, respond func(*echoReply)) { respond((*echoReply)(request)) })
	}
	member.startWithMap(buildMap(member))
	joiner.startWithMap(buildMap(member))
	replies := make(chan *echoReply, 1)
	joiner.loop.Run(func() {
		env.Call(joiner.router, member.entry.ID, &echoRequest{"text"}, testTimeout, func(_ env.Sender, reply *echoReply, _ error) { replies <- reply })
	})
	require.Equal(t, &echoReply{"text"}, receiveValue(t, replies))
}

func TestSimultaneousStartLeavesOneConnectionPerPair(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	cluster := newTestCluster(t)
	var nodes []*testNode
	for index := range 8 {
		nodes = append(nodes, cluster.newNode(topology.NodeID(fmt.Sprint("a/", index)), withFaults))
	}
	setRoundTrip(nodes[0], nodes[1], 100*time.Millisecond)
	startNodes(nodes...)
	roundCount := 0
	waitUntil(t, func() bool {
		roundCount++
		hasConverged := roundCount > 10
		for _, node := range nodes {
			for _, peer := range nodes {
				if peer != node {
					node.sendMessage(peer, env.LaneControl, roundCount, nil)
				}
			}
			hasConverged = hasConverged && node.readMetric("baton_peer_connections") == 7
		}
		time.Sleep(60 * time.Millisecond)
		return hasConverged
	})
	for _, node := range nodes {
		waitUntil(t, func() bool { return len(node.messages) == 7*roundCount })
		require.Empty(t, node.disconnects)
		require.Zero(t, node.readMetric("baton_inter_site_sent_bytes_total"))
	}
}

func TestRestartIsReportedAndReconnectsEveryLane(t *testing.T) {
	t.Parallel()
	for _, restartedID := range []topology.NodeID{"a/1", "c/1"} {
		cluster := newTestCluster(t)
		survivor := cluster.newNode("b/1")
		survivor.startWithMap(buildMap(survivor))
		for range 3 {
			restarted := cluster.newNode(restartedID)
			restarted.startWithMap(buildMap(survivor, restarted))
			require.Equal(t, restarted.config.Self, receiveValue(t, survivor.connects))
			require.Equal(t, survivor.config.Self, receiveValue(t, restarted.connects))
			exchangeOnEveryLane(survivor, restarted)
			restarted.Close()
			require.Equal(t, restartedID, receiveValue(t, survivor.disconnects))
		}
	}
}

// The first boot keeps its connections open, as the peers of a node observe after a power loss.
func TestNewBootReplacesOpenConnections(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	survivor := cluster.newNode("b/1")
	survivor.startWithMap(buildMap(survivor))
	for _, id := range []topology.NodeID{"a/1", "a/1", "c/1", "c/1"} {
		booted := cluster.newNode(id)
		booted.startWithMap(buildMap(survivor, booted))
		exchangeOnEveryLane(booted, survivor)
		require.Equal(t, booted.config.Self, receiveValue(t, survivor.connects))
		booted.mutex.Lock()
		booted.isRunning = false // A node without power does not dial again.
		booted.mutex.Unlock()
	}
}

func TestLateHelloOfAnEarlierBootRetiresNoLink(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	survivor, earlier, restarted := cluster.newNode("b/1"), cluster.newNode("a/1"), cluster.newNode("a/1")
	survivor.startWithMap(buildMap(survivor))
	connection, err := earlier.dialPeer(earlier.getPeer(survivor.entry.ID), survivor.entry.PeerAddress, false)
	require.NoError(t, err)
	waitUntil(t, func() bool { return survivor.readMetric("baton_peer_connections") == 1 })
	restarted.startWithMap(buildMap(survivor, restarted))
	require.Equal(t, restarted.config.Self, receiveValue(t, survivor.connects))

	earlier.sendHello(connection)
	_, err = readHello(connection.tls)
	require.Error(t, err, "the survivor accepted the earlier boot")
	exchangeOnEveryLane(survivor, restarted)
	require.Empty(t, survivor.disconnects)
}

func exchangeOnEveryLane(first, second *testNode) {
	first.Helper()
	for lane := range env.LaneCount {
		first.sendMessage(second, lane, int(lane), nil)
		second.requireMessage(first, int(lane))
		second.sendMessage(first, lane, int(lane), nil)
		first.requireMessage(second, int(lane))
	}
}

func TestBrokenConnectionIsRedialed(t *testing.T) {
	t.Parallel()
	first, second := newPair(t)
	// A link that is replaced before its failure is reported causes only OnConnect, so the redials wait.
	var dialLock sync.RWMutex
	for _, node := range []*testNode{first, second} {
		node.dialTCP = func(ctx context.Context, address string) (net.Conn, error) {
			dialLock.RLock()
			defer dialLock.RUnlock()
			return dialTCP(ctx, address)
		}
	}
	startWithOneDialer(first, second)
	exchangeOnEveryLane(first, second)
	for _, pair := range [][2]*testNode{{first, second}, {second, first}} {
		require.Equal(t, pair[1].config.Self, receiveValue(t, pair[0].connects))
	}
	dialLock.Lock()
	allowDials := sync.OnceFunc(dialLock.Unlock)
	defer allowDials()
	for lane := range env.LaneCount {
		first.waitForQueue(second, lane, func(queue *sendQueue) bool {
			for _, connection := range queue.link.connections {
				connection.socket.Close()
			}
			return !queue.isConnected()
		})
	}
	require.Equal(t, second.entry.ID, receiveValue(t, first.disconnects))
	require.Equal(t, first.entry.ID, receiveValue(t, second.disconnects))
	allowDials()
	exchangeOnEveryLane(second, first)
}

func TestUndeliverableMessagesDoNotAffectOthers(t *testing.T) {
	t.Parallel()
	sender, receiver := newPair(t)
	startNodes(sender, receiver)
	sender.loop.Run(func() { sender.router.Send(receiver.entry.ID, &echoReply{"unknown kind"}) })
	sender.sendMessage(receiver, env.LaneBulk, 1, make([]byte, env.MaxMessageBytes))
	sender.sendMessage(receiver, env.LaneBulk, 2, nil)
	receiver.requireMessage(sender, 2)
	require.EqualValues(t, 1, sender.readMetric("baton_peer_dropped_messages_total"))
	require.EqualValues(t, 2, receiver.readMetric("baton_peer_undecodable_messages_total"))
}

func TestQueueToUnreachablePeerIsBoundedAndExpires(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	sender, receiver := cluster.newNode("a/1"), cluster.newNode("b/1")
	receiver.Close()
	sender.startWithMap(buildMap(sender, receiver))
	payload := make([]byte, 1<<20-env.QueueOverheadBytes)
	for index := range 100 {
		sender.sendMessage(receiver, env.LaneBulk, index, payload)
	}
	require.EqualValues(t, 100-64, sender.readMetric("baton_peer_dropped_messages_total"))
	waitUntil(t, func() bool { return sender.readMetric("baton_peer_dropped_messages_total") == 100 })
	receiver = cluster.newNode("b/1")
	sender.SetMap(buildMap(sender, receiver))
	receiver.startWithMap(buildMap(sender, receiver))
	sender.sendMessage(receiver, env.LaneBulk, 100, nil)
	receiver.requireMessage(sender, 100)
}

func TestCongestedLinkKeepsOrderAndDelaysNoOtherLane(t *testing.T) {
	t.Parallel()
	sender, receiver := newPair(t)
	startWithOneDialer(sender, receiver)
	const messageCount, payloadBytes = 800, 100_000
	payload := make([]byte, payloadBytes)
	isBlocked, resumed := make(chan struct{}), make(chan struct{})
	resumeReceiver := sync.OnceFunc(func() { close(resumed) })
	defer resumeReceiver()
	go receiver.loop.Run(func() { close(isBlocked); <-resumed })
	<-isBlocked
	for index := range messageCount {
		sender.sendMessage(receiver, env.LaneMedia, index, payload)
	}
	sender.waitForQueue(receiver, env.LaneMedia, func(queue *sendQueue) bool {
		return queue.isConnected() && !queue.link.hasWriter && queue.link.nextSendSequence > 0 && !queue.link.connections[0].isWritable.Load()
	})
	sender.sendMessage(receiver, env.LaneControl, -1, nil)
	sender.waitForQueue(receiver, env.LaneControl, isFlushed)
	resumeReceiver()
	for index := 0; index < messageCount; {
		message := receiveValue(t, receiver.messages)
		if message.lane == env.LaneMedia {
			require.Equal(t, index, message.index)
			index++
		}
	}
	sender.Close()
	require.InEpsilon(t, messageCount*payloadBytes, sender.readMetric("baton_inter_site_sent_bytes_total"), 0.003)
}

func TestSendDoesNotBlockOnAFullSocket(t *testing.T) {
	t.Parallel()
	sender, receiver := newPair(t)
	startWithOneDialer(sender, receiver)
	exchangeOnEveryLane(sender, receiver)
	const messageCount = 200
	payload := make([]byte, 50_000)
	receiver.loop.Run(func() {
		for index := range messageCount {
			sender.sendMessage(receiver, env.LaneControl, index, payload)
		}
	})
	for index := range messageCount {
		receiver.requireMessage(sender, index)
	}
}

func TestMediaWaitsForOneFlushToAllPeers(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	owner := cluster.newNode("a/1", func(config *Config) { config.CommitInterval = time.Hour })
	replicas := []*testNode{cluster.newNode("b/1"), cluster.newNode("c/1")}
	for _, replica := range replicas {
		replica.startWithMap(buildMap(replica))
	}
	owner.startWithMap(buildMap(owner, replicas[0], replicas[1]))
	sendToReplicas := func(index int) {
		owner.loop.Run(func() {
			for _, replica := range replicas {
				owner.sendInEvent(replica, env.LaneMedia, index, nil)
			}
		})
	}
	sendToReplicas(0)
	for _, replica := range replicas {
		replica.requireMessage(owner, 0)
		receiveValue(t, replica.connects)
		replica.eventCount.Store(0)
	}
	for index := 1; index <= 20; index++ {
		sendToReplicas(index)
	}
	time.Sleep(observationPeriod)
	require.Empty(t, replicas[0].messages)
	require.Empty(t, replicas[1].messages)
	owner.CollectMedia(func() { sendToReplicas(21) })
	for _, replica := range replicas {
		for index := 1; index <= 21; index++ {
			replica.requireMessage(owner, index)
		}
		require.EqualValues(t, 1, replica.eventCount.Load(), "expected one event per flush")
	}
}
