package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

// A receiver that stops reading leaves data unacknowledged, as a silent partition does.
func TestUnacknowledgedDataBreaksTheConnection(t *testing.T) {
	t.Parallel()
	sender, receiver := newPair(t)
	receiver.config.Submit = func(_ int, event func()) { receiver.loop.Run(event) } // The loop would queue half of the data.
	startNodes(sender, receiver)
	exchangeOnEveryLane(sender, receiver)
	isBlocked := make(chan struct{})
	go receiver.loop.Run(func() { close(isBlocked); <-t.Context().Done() })
	<-isBlocked
	payload := make([]byte, 100_000)
	for index := range 160 {
		sender.sendMessage(receiver, env.LaneControl, index, payload)
	}
	require.Equal(t, receiver.entry.ID, receiveValue(t, sender.disconnects))
	sender.waitForQueue(receiver, env.LaneMedia, func(queue *sendQueue) bool { return !queue.isConnected() })
}
