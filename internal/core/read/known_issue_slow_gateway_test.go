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
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// The follower's node is the relay of its site, and every replica pushes to it through a gateway.
func TestKnownIssueSlowGatewayDelaysNoFollower(t *testing.T) {
	const message = "the lag of the follower"
	knownissue.ExpectFailure(t, "K1643", message)
	c := startCluster(t, 3)
	p := c.startPublisher("a/1", streamName)
	node := slices.MaxFunc(c.listSiteNodes("e"), func(a, b topology.NodeID) int {
		scoreA, scoreB := sha256.Sum256([]byte(streamName+" "+string(a))), sha256.Sum256([]byte(streamName+" "+string(b)))
		return bytes.Compare(scoreA[:], scoreB[:])
	})
	r := c.startFollowers(p, node)[0]
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.To == node && reflect.TypeOf(packet.Message).Elem().Name() == "forwardedPush" {
			return world.Hold
		}
		return world.Deliver
	}
	for end := c.Now() + 20*time.Second; c.Now() < end; { // The gateway delivers a third of the chunk rate.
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
	require.LessOrEqual(t, c.getMaxLag(p, r), promisedLag, message)
}
