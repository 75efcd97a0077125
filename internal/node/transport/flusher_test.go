package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

func TestControlMessagesOfOneEventShareAnImmediateFlush(t *testing.T) {
	t.Parallel()
	const messageCount = 3
	cluster := newTestCluster(t)
	sender, receiver := cluster.newNode("a/1"), cluster.newNode("b/1")
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, env.LaneControl, 0, nil)
	receiver.requireMessage(sender, 0)
	sender.mutex.Lock()
	sender.control.pacer.MinInterval, sender.control.pacer.MaxInterval = time.Hour, time.Hour
	sender.control.pacer.StartBatch(time.Now().Add(-time.Hour))
	sender.mutex.Unlock()
	sender.loop.Run(func() {
		for index := range messageCount {
			sender.sendInEvent(receiver, env.LaneControl, 1+index, nil)
		}
	})
	for index := range messageCount {
		receiver.requireMessage(sender, 1+index)
	}
	sender.sendMessage(receiver, env.LaneControl, 1+messageCount, nil)
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	require.Equal(t, 1, sender.getPeer("b/1").getQueue(env.LaneControl).heldCount, "a later event waits for the interval")
}
