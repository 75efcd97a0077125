package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestIdleLaneClosesAndReopensWithoutLossOrDisconnect(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	sender, receiver := newPair(t)
	sender.idleTimeout = 10 * time.Millisecond
	startWithOneDialer(sender, receiver)
	receiveValue(t, sender.connects)
	receiveValue(t, receiver.connects)
	const cycleCount = 5
	lanes := []env.Lane{env.LaneMedia, env.LaneRead, env.LaneBulk}
	for index := range cycleCount {
		for _, lane := range lanes {
			sender.sendMessage(receiver, lane, index, make([]byte, 1<<20))
			receiver.requireMessage(sender, index)
			sender.waitForQueue(receiver, lane, func(queue *sendQueue) bool { return !queue.isConnected() })
		}
	}
	waitUntil(t, func() bool {
		return sender.readMetric("baton_peer_connections") == 1 && receiver.readMetric("baton_peer_connections") == 1
	})
	require.EqualValues(t, 1+cycleCount*len(lanes), sender.readMetric("baton_peer_dials_total"))
	require.Zero(t, sender.readMetric("baton_peer_dropped_messages_total"))
	require.Zero(t, len(sender.disconnects)+len(receiver.disconnects)+len(sender.connects)+len(receiver.connects), "changes of the control link")
}
