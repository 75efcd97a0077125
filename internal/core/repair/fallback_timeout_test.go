package repair_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestBroadcastTimesOutWithoutItsCoordinator(t *testing.T) {
	for name, applyFault := range map[string]func(*testCluster, *world.Node){
		"restart": func(_ *testCluster, coordinator *world.Node) { coordinator.Restart() },
		"failing rounds": func(c *testCluster, coordinator *world.Node) {
			c.Network.Filter = func(packet world.Packet) world.Action {
				if packet.From.Node == coordinator.ID && strings.HasPrefix(fmt.Sprintf("%T", packet.Message), "*lease.prepare") {
					return world.Drop
				}
				return world.Deliver
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withOptions(func(options *repair.Options) { options.BroadcastTimeout = 2 * time.Minute }))
			c.openSegment(record.SessionAttributes{})()
			c.RunFor(time.Minute)
			applyFault(c, c.findCoordinator())
			c.RunFor(c.options.Repair.BroadcastTimeout - time.Minute - time.Second)
			require.False(t, c.readRecord().IsTimedOut)
			c.RunFor(20 * time.Second)
			c.Network.Filter = nil
			require.True(t, c.readRecord().IsTimedOut)
		})
	}
}

func TestAcceptorThatMissedAReconnectDoesNotEndTheStream(t *testing.T) {
	c := newCluster(t, withOptions(func(options *repair.Options) { options.BroadcastTimeout = time.Minute }))
	c.openSegment(record.SessionAttributes{})()
	c.RunFor(time.Second)
	staleNode := c.Nodes[0].InitialMap.GetAcceptors(stream)[2]
	c.Network.Filter = func(packet world.Packet) world.Action {
		// A pageReply would bring the record through anti-entropy before the timeout.
		if kind := fmt.Sprintf("%T", packet.Message); packet.To == staleNode && (kind == "*lease.acceptRequest" || kind == "*lease.pageReply") {
			return world.Drop
		}
		return world.Deliver
	}
	c.openSegment(record.SessionAttributes{})
	expectedEpoch := c.readRecord().Revision.Epoch
	c.RunFor(2 * time.Minute)
	require.Nil(t, c.engines[c.GetNode(staleNode)].Lease.GetLocalRecord(stream).Open)
	require.Equal(t, expectedEpoch, c.readRecord().Revision.Epoch)
	require.NotNil(t, c.readRecord().Open)
}

func (c *testCluster) pauseNodes(duration time.Duration) {
	for _, node := range c.Nodes {
		node.Pause()
	}
	c.RunFor(duration)
	for _, node := range c.Nodes {
		node.Resume()
	}
}

func TestPauseDoesNotDelayTheBroadcastTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		restartsCoordinator bool
		maxDelay            time.Duration
	}{"coordinator": {false, 4 * time.Second}, "other acceptor": {true, 19 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withOptions(func(options *repair.Options) { options.BroadcastTimeout = 5 * time.Minute }))
			c.openSegment(record.SessionAttributes{})()
			c.RunFor(time.Minute)
			if test.restartsCoordinator {
				c.findCoordinator().Restart()
			}
			c.RunFor(time.Minute)
			c.pauseNodes(2 * time.Minute)
			c.RunFor(time.Minute - time.Second)
			require.False(t, c.readRecord().IsTimedOut)
			c.RunFor(time.Second + test.maxDelay)
			require.True(t, c.readRecord().IsTimedOut)
		})
	}
}
