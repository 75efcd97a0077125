package read_test

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// listRelays returns the nodes of site, the best relay first.
func (c *cluster) listRelays(site string) []topology.NodeID {
	return slices.SortedFunc(slices.Values(c.listSiteNodes(site)), func(a, b topology.NodeID) int {
		scoreA, scoreB := sha256.Sum256([]byte(streamName+" "+string(a))), sha256.Sum256([]byte(streamName+" "+string(b)))
		return bytes.Compare(scoreB[:], scoreA[:])
	})
}

// measureLagBehindSlowLink delivers the selected packets at a third of the chunk rate for 20 s.
func (c *cluster) measureLagBehindSlowLink(p *publisher, r *reader, isSlow func(world.Packet) bool) time.Duration {
	c.Network.Filter = func(packet world.Packet) world.Action {
		if _, hasPayload := packet.Message.(env.PayloadMessage); hasPayload && isSlow(packet) {
			return world.Hold
		}
		return world.Deliver
	}
	for end := c.Now() + 20*time.Second; c.Now() < end; {
		c.RunFor(3 * chunkInterval)
		hasReleasedPayload := false
		c.Network.Release(func(packet world.Packet) (isReleased bool) {
			isReleased, hasReleasedPayload = !hasReleasedPayload, hasReleasedPayload || packet.Message.(env.PayloadMessage).CountPayloadBytes() > 0
			return isReleased
		})
	}
	p.stopGenerating()
	c.Network.Filter = nil
	c.Network.Release(nil)
	return c.getMaxLag(p, r)
}

// The follower's node is the relay of its site, and every replica pushes to it through a gateway.
func TestSlowGatewayDelaysNoFollower(t *testing.T) {
	c := startCluster(t, 3)
	p, node := c.startPublisher("a/1", streamName), c.listRelays("e")[0]
	lag := c.measureLagBehindSlowLink(p, c.startFollowers(p, node)[0], func(packet world.Packet) bool {
		return packet.To == node && reflect.TypeOf(packet.Message).Elem().Name() == "forwardedPush"
	})
	require.LessOrEqual(t, lag, promisedLag)
}

func TestSlowRelayDelaysNoFollowerOfAnotherNode(t *testing.T) {
	c := startCluster(t, 8)
	p, relays := c.startPublisher("a/1", streamName), c.listRelays("e")
	lag := c.measureLagBehindSlowLink(p, c.startFollowers(p, relays[len(relays)-1])[0], func(packet world.Packet) bool { return packet.To == relays[0] })
	require.LessOrEqual(t, lag, promisedLag)
}
