package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// testMessageHeaderBytes is the size of the encoding of a testMessage without a payload.
const testMessageHeaderBytes = 9

// networkFixture is a link from one node to another, in one implementation of env.Network.
type networkFixture struct {
	sender env.Sender
	// sendMessages sends all messages in one event.
	sendMessages func(messages ...*testMessage)
	// connect starts the delivery. Until then the queues do not drain.
	connect        func()
	receiveMessage func() receivedMessage
}

// runContract runs test against the real network, and the simulated one with and without a bandwidth.
func runContract(t *testing.T, test func(*testing.T, networkFixture)) {
	t.Parallel()
	t.Run("real", func(t *testing.T) { test(t, newRealFixture(newPair(t))) })
	t.Run("real and striped", func(t *testing.T) {
		test(t, newRealFixture(newPacketPair(t, "reno", packetnet.Path{Delay: minStripedRoundTrip})))
	})
	t.Run("simulated", func(t *testing.T) { test(t, newSimulatedFixture(t, 0)) })
	t.Run("simulated with bandwidth", func(t *testing.T) { test(t, newSimulatedFixture(t, 100e6)) })
}

func newRealFixture(sender, receiver *testNode) networkFixture {
	return networkFixture{
		sender: sender.config.Self,
		sendMessages: func(messages ...*testMessage) {
			sender.loop.Run(func() {
				for _, message := range messages {
					sender.router.Send(receiver.entry.ID, message)
				}
			})
		},
		connect:        func() { startWithOneDialer(sender, receiver) },
		receiveMessage: func() receivedMessage { return receiveValue(receiver, receiver.messages) },
	}
}

func newSimulatedFixture(t *testing.T, bytesPerSecond int) networkFixture {
	var received []receivedMessage
	simulated := world.New(world.Config{Map: world.NewMap(2, 1, 1), OnStart: func(node *world.Node) {
		env.Handle(node.Env.Router, func(from env.Sender, message *testMessage) {
			received = append(received, receivedMessage{from, message})
		})
	}})
	sender, receiver := simulated.Nodes[0], simulated.Nodes[1]
	sender.SendBandwidth.BytesPerSecond = bytesPerSecond
	return networkFixture{
		sender: env.Sender{Node: sender.ID, Boot: sender.Env.Boot},
		sendMessages: func(messages ...*testMessage) {
			for _, message := range messages {
				sender.Env.Router.Send(receiver.ID, message)
			}
		},
		connect: func() {}, // Time advances only in receiveMessage.
		receiveMessage: func() (first receivedMessage) {
			require.True(t, simulated.RunUntil(testTimeout, func() bool { return len(received) > 0 }))
			first, received = received[0], received[1:]
			return first
		},
	}
}

// receiveIndexes receives count messages, and returns their indexes by lane.
func (f networkFixture) receiveIndexes(t *testing.T, count int) (indexes [env.LaneCount][]int) {
	for range count {
		message := f.receiveMessage()
		require.Equal(t, f.sender, message.from)
		indexes[message.lane] = append(indexes[message.lane], message.index)
	}
	return indexes
}

func TestContractEachLaneKeepsItsOrder(t *testing.T) {
	runContract(t, func(t *testing.T, f networkFixture) {
		const messageCount = 200
		var expected [env.LaneCount][]int
		f.connect()
		for index := range messageCount {
			lane := env.Lane(index) % env.LaneCount
			f.sendMessages(&testMessage{lane, index, make([]byte, index%7*30_000)})
			expected[lane] = append(expected[lane], index)
		}
		require.Equal(t, expected, f.receiveIndexes(t, messageCount))
	})
}

func TestContractOnlyAnOversizedMessageIsDropped(t *testing.T) {
	payload := make([]byte, env.MaxMessageBytes-testMessageHeaderBytes+1)
	runContract(t, func(t *testing.T, f networkFixture) {
		f.connect()
		f.sendMessages(&testMessage{env.LaneBulk, 0, payload[1:]}, &testMessage{env.LaneBulk, 1, payload}, &testMessage{env.LaneBulk, 2, nil})
		require.Equal(t, []int{0, 2}, f.receiveIndexes(t, 2)[env.LaneBulk])
	})
}

func TestContractFullQueueDropsOnlyTheExcessOfItsLane(t *testing.T) {
	const chargedBytes = 1 << 20
	payload := make([]byte, chargedBytes-env.QueueOverheadBytes)
	runContract(t, func(t *testing.T, f networkFixture) {
		const lane = env.LaneControl
		expected, capacity := [env.LaneCount][]int{env.LaneRead: {0}}, lane.GetMaxQueuedBytes()/chargedBytes
		var messages []*testMessage
		for index := range capacity {
			messages, expected[lane] = append(messages, &testMessage{lane, index, payload}), append(expected[lane], index)
		}
		f.sendMessages(append(messages, &testMessage{lane, capacity, nil}, &testMessage{env.LaneRead, 0, payload})...)
		f.connect()
		require.Equal(t, expected, f.receiveIndexes(t, capacity+1))

		f.sendMessages(&testMessage{lane, capacity + 1, nil})
		require.Equal(t, capacity+1, f.receiveMessage().index)
	})
}
