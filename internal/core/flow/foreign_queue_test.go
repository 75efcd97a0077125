package flow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// delayPackets holds each packet between two nodes for the result of getDelay, however little the nodes send.
func (c *cluster) delayPackets(getDelay func(world.Packet) time.Duration) {
	c.Network.Filter = func(packet world.Packet) world.Action {
		delay := getDelay(packet)
		if delay == 0 || packet.From.Node == packet.To {
			return world.Deliver
		}
		c.AfterFunc(delay, func() {
			c.Network.Release(func(held world.Packet) bool { return held.Message == packet.Message })
		})
		return world.Hold
	}
}

// addStandingQueue delays every append by queueDelay. The pongs do not show it as a longer route.
func (c *cluster) addStandingQueue(queueDelay time.Duration) {
	c.delayPackets(func(packet world.Packet) time.Duration {
		if _, isAppend := packet.Message.(*segment.Append); isAppend {
			return queueDelay
		}
		return 0
	})
}

// addBulkTransfer gives the uplink of node the sawtooth queue of a TCP connection that reacts only to loss.
func (c *cluster) addBulkTransfer(node *world.Node, peakDelay, period time.Duration) {
	var releaseAt time.Duration
	c.delayPackets(func(packet world.Packet) time.Duration {
		if packet.From.Node != node.ID {
			return 0
		}
		releaseAt = max(releaseAt, c.Now()+peakDelay*(c.Now()%period+1)/period)
		return releaseAt - c.Now()
	})
}

func TestThirdCopiesContinueBehindTheQueueOfOtherTraffic(t *testing.T) {
	for name, addQueue := range map[string]func(*cluster){
		"constant": func(c *cluster) { c.addStandingQueue(30 * time.Millisecond) },
		"sawtooth": func(c *cluster) { c.addBulkTransfer(c.Nodes[0], 60*time.Millisecond, 2*time.Second) },
	} {
		for _, streamCount := range []int{3, 60} {
			t.Run(fmt.Sprint(name, " ", streamCount), func(t *testing.T) {
				c := startFiveSites(t, 60*time.Millisecond)
				streams := c.establishStreams(c.Nodes[0], streamCount)
				addQueue(c)
				for second := range 30 {
					c.RunFor(time.Second)
					require.NoError(t, c.engines[c.Nodes[0]].Flow.CheckAdmission(false))
					if second >= 10 {
						require.Less(t, c.getMeanCopyLag(), 2*time.Second, "the third copies trail on links with spare capacity")
					}
				}
				require.Less(t, streams.getMaxAckDelay(), 150*time.Millisecond)
			})
		}
	}
}

// checkCopiesBehindBulkTransfer allows for the 20 s after which third copies count as starved.
func checkCopiesBehindBulkTransfer(t *testing.T, peakDelay, period time.Duration) {
	c := startFiveSites(t, 60*time.Millisecond)
	c.establishStreams(c.Nodes[0], 10)
	c.addBulkTransfer(c.Nodes[0], peakDelay, period)
	c.RunFor(time.Minute)
	require.Less(t, c.getMeanCopyLag(), 5*time.Second, "the third copies trail on links with spare capacity")
}

func TestStarvedThirdCopiesTolerateALongerQueueOfOtherTraffic(t *testing.T) {
	for _, peakDelay := range []time.Duration{120 * time.Millisecond, 150 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(peakDelay.String(), func(t *testing.T) { checkCopiesBehindBulkTransfer(t, peakDelay, 2*time.Second) })
	}
}

func TestKnownIssueThirdCopiesStopBehindAQueueThatMakesCommitsLate(t *testing.T) {
	knownissue.ExpectFailure(t, "K1270", "the third copies trail on links with spare capacity")
	checkCopiesBehindBulkTransfer(t, 200*time.Millisecond, 8*time.Second)
}

// The uplink has 1.2 times what the required copies need, and other traffic keeps a queue beyond it.
func TestThirdCopiesKeepYieldingOnAFullUplink(t *testing.T) {
	c := startFiveSites(t, 60*time.Millisecond)
	c.establishStreams(c.Nodes[0], 60)
	c.Nodes[0].SendBandwidth.BytesPerSecond = 72 * streamRate
	c.delayPackets(func(packet world.Packet) time.Duration { // A held append would bypass the limit of the uplink.
		if _, isAck := packet.Message.(*segment.AppendAck); isAck {
			return 30 * time.Millisecond
		}
		return 0
	})
	c.RunFor(40 * time.Second)
	var trialDuration time.Duration
	for range time.Minute / flow.TickInterval {
		c.RunFor(flow.TickInterval)
		if c.engines[c.Nodes[0]].Flow.ToleratesForeignQueue() {
			trialDuration += flow.TickInterval
		}
	}
	require.Less(t, trialDuration, 12*time.Second)
}
