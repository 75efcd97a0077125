package flow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const stormSize = 1152

// connectSilentStreams sends count Hellos to node at once. An attempt of 0 is that of a new session.
func (c *cluster) connectSilentStreams(node *world.Node, count int, attempt uint32) (connected streamGroup) {
	for range count {
		state := ingest.ResumeState{Session: 1, Attempt: attempt, AdmittedAt: 1}
		s := &stream{cluster: c, hello: ingest.Hello{Stream: fmt.Sprint("stream", len(c.streams)), State: state, Attempt: attempt}}
		c.streams, connected = append(c.streams, s), append(connected, s)
		s.connectTo(node)
	}
	return connected
}

func (g streamGroup) countResumed() (count int) {
	for _, s := range g {
		if s.isResumed {
			count++
		}
	}
	return count
}

func (c *cluster) delayAllReplies() {
	c.raiseRoundTrips(100*time.Millisecond, 600*time.Millisecond)
	c.RunFor(time.Second)
}

func (c *cluster) dropMessages(messageType string) {
	c.Network.Filter = func(packet world.Packet) world.Action {
		if fmt.Sprintf("%T", packet.Message) == messageType {
			return world.Drop
		}
		return world.Deliver
	}
}

func TestStormTakesTwoRoundTrips(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	c.delayAllReplies()
	moved := c.connectSilentStreams(c.Nodes[0], stormSize, 1)
	c.RunFor(1300 * time.Millisecond)
	require.Equal(t, len(moved), moved.countResumed())
}

func TestBlockedTakeoversAreRefusedInTime(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	c.dropMessages("*lease.prepareRequest") // Heartbeats show nothing.
	refused := c.connectSilentStreams(c.Nodes[0], stormSize, 1)
	c.RunFor(1501 * time.Millisecond)
	for _, s := range refused {
		require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(s.err))
	}
}

func TestBlockedTakeoversDelayNoOthers(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	blocked, successor := c.establishStreams(c.Nodes[0], 400), c.Nodes[1]
	c.Nodes[0].Crash()
	c.dropMessages("*segment.FenceReply")
	c.delayAllReplies()
	for _, s := range blocked {
		s.isResumed = false
		s.connectTo(successor)
	}
	resumed, started := c.connectSilentStreams(successor, 5, 1), c.connectSilentStreams(successor, 5, 0)
	c.RunFor(1300 * time.Millisecond)
	require.Zero(t, blocked.countResumed())
	require.Equal(t, len(resumed), resumed.countResumed())
	require.Equal(t, len(started), started.countResumed())
}

func TestLateRepliesOfOtherNodesDelayNoRefusal(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	moved, successor, replica := crashOwner(c)
	replica.Crash()
	c.RunFor(2 * time.Second)
	c.delayAllReplies()
	require.Positive(t, successor.Env.ReplyMargin)
	moved.connectTo(successor)
	c.RunFor(1501 * time.Millisecond)
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(moved.err))
}
