package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/pacing"
	"github.com/covey-live/baton/internal/node/polling"
)

func TestUrgentMessageWaitsForNoFlush(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	sender, receiver := cluster.newNode("a/1", func(config *Config) { config.CommitInterval = time.Hour }), cluster.newNode("b/1")
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, env.LaneMedia, 0, nil)
	receiver.requireMessage(sender, 0)
	sender.sendMessage(receiver, env.LaneMedia, 1, nil)
	require.Never(t, func() bool { return len(receiver.messages) > 0 }, observationPeriod, time.Millisecond)
	sender.sendMessage(receiver, env.LaneMedia, 2, []byte(urgentPayload))
	receiver.requireMessage(sender, 1)
	receiver.requireMessage(sender, 2)
}

func TestUrgentAndControlMessagesWaitForNoTickOfTheReceiver(t *testing.T) {
	t.Parallel()
	// No tick reads a peer, and polling lasts for 20 intervals after the last input.
	const interval = 100 * time.Millisecond
	isTicking := make(chan struct{}, 1)
	poller := polling.New(pacing.NewMediaPacer(interval), func(_, _ func()) {
		select {
		case isTicking <- struct{}{}:
		default:
		}
	})
	cluster := newTestCluster(t)
	sender, receiver := cluster.newNode("a/1"), cluster.newNode("b/1", func(config *Config) { config.Poller = poller })
	startWithOneDialer(sender, receiver)
	receiveValue(t, sender.connects)
	sentCount := 0
	for ; len(isTicking) == 0; sentCount++ {
		sender.sendMessage(receiver, env.LaneMedia, sentCount, nil)
		time.Sleep(5 * time.Millisecond)
	}
	pollingStartTime := time.Now()
	sender.sendMessage(receiver, env.LaneMedia, sentCount, nil)
	require.Never(t, func() bool { return len(receiver.messages) > sentCount }, observationPeriod, time.Millisecond)
	receivedCount := len(receiver.messages)
	for index := range receivedCount {
		receiver.requireMessage(sender, index)
	}
	sender.sendMessage(receiver, env.LaneControl, -1, nil)
	receiver.requireMessage(sender, -1)

	sender.sendMessage(receiver, env.LaneMedia, sentCount+1, []byte(urgentPayload))
	for index := receivedCount; index <= sentCount+1; index++ {
		receiver.requireMessage(sender, index)
	}
	require.Less(t, time.Since(pollingStartTime), 18*interval, "polling may have ended by itself")
}

func TestUrgentControlMessageWaitsForTheFlushOnlyOnABusyLink(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	sender, receiver := cluster.newNode("a/1"), cluster.newNode("b/1")
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, env.LaneControl, 0, nil)
	receiver.requireMessage(sender, 0)
	sender.mutex.Lock()
	sender.control.pacer.MinInterval, sender.control.pacer.MaxInterval = time.Hour, time.Hour
	sender.getPeer("b/1").getQueue(env.LaneControl).link.lastWriteTime = time.Now().Add(-time.Hour)
	sender.mutex.Unlock()
	sender.sendMessage(receiver, env.LaneControl, 1, []byte(urgentPayload))
	receiver.requireMessage(sender, 1)
	sender.sendMessage(receiver, env.LaneControl, 2, []byte(urgentPayload))
	require.Never(t, func() bool { return len(receiver.messages) > 0 }, observationPeriod, time.Millisecond)
}
