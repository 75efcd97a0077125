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

const ordinaryStormSize, maxRunningTakeovers = 350, 384

// connectSilentStreams sends count Hellos to the first node at once. An attempt of 0 is that of a new session.
func (c *cluster) connectSilentStreams(count int, attempt uint32) (connected streamGroup) {
	for range count {
		state := ingest.ResumeState{Session: 1, Attempt: attempt, AdmittedAt: 1}
		s := &stream{cluster: c, hello: ingest.Hello{Stream: fmt.Sprint("stream", len(c.streams)), State: state, Attempt: attempt}}
		c.streams, connected = append(c.streams, s), append(connected, s)
		s.connectTo(c.Nodes[0])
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

func startWithLateReplies(t *testing.T) *cluster {
	c := startFiveSites(t, 100*time.Millisecond)
	c.raiseRoundTrips(100*time.Millisecond, 600*time.Millisecond)
	c.RunFor(time.Second)
	return c
}

func TestOrdinaryStormTakesTwoRoundTrips(t *testing.T) {
	c := startWithLateReplies(t)
	moved := c.connectSilentStreams(ordinaryStormSize, 1)
	c.RunFor(1300 * time.Millisecond)
	require.Equal(t, len(moved), moved.countResumed())
}

func TestQueuedResumesPrecedeNewSessions(t *testing.T) {
	c := startWithLateReplies(t)
	prepareCount := c.countPackets("*lease.prepareRequest", c.Nodes[1])
	c.connectSilentStreams(maxRunningTakeovers, 1)
	newSessions, resumes, abandoned := c.connectSilentStreams(100, 0), c.connectSilentStreams(300, 1), c.connectSilentStreams(100, 1)
	c.RunFor(time.Second)
	require.Equal(t, maxRunningTakeovers, *prepareCount)
	for _, s := range abandoned {
		s.node.Run(s.owner.Disconnect)
	}
	require.True(t, c.RunUntil(10*time.Second, func() bool { return newSessions.countResumed() > 0 }))
	require.Equal(t, len(resumes), resumes.countResumed())
	c.RunFor(3 * time.Second)
	require.Equal(t, len(newSessions), newSessions.countResumed())
	require.Equal(t, len(c.streams)-len(abandoned), c.GetCounter("baton_takeovers_total"))
}

func TestQueuedTakeoversAreRefusedInTime(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	c.Network.Filter = func(packet world.Packet) world.Action {
		if fmt.Sprintf("%T", packet.Message) == "*lease.prepareRequest" { // Heartbeats show nothing.
			return world.Drop
		}
		return world.Deliver
	}
	refused := c.connectSilentStreams(3*maxRunningTakeovers, 1)
	c.RunFor(1501 * time.Millisecond)
	for _, s := range refused {
		require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(s.err))
	}
}
