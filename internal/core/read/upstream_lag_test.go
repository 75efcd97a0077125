package read_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestFollowerReplacesASourceThatIsSlowButNotSilent(t *testing.T) {
	for _, isReplica := range []bool{false, true} {
		t.Run(fmt.Sprint("is_replica=", isReplica), func(t *testing.T) {
			c := startCluster(t, 1)
			p := c.startPublisher("a/1", streamName)
			open := c.resolveSnapshot("a/1").Record.Open
			node := c.findSiteWithoutReplica(open)[0]
			if isReplica {
				node = open.Replicas[2].Node
			}
			r := c.startFollowers(p, node)[0]
			c.Network.Filter = func(packet world.Packet) world.Action {
				if _, found := packet.Message.(env.PayloadMessage); found && packet.From.Node == "a/1" && packet.To == node {
					return world.Hold
				}
				return world.Deliver
			}
			for range 130 {
				c.RunFor(3 * chunkInterval)
				releasedBytes := 0
				c.Network.Release(func(packet world.Packet) bool {
					isReleased := releasedBytes == 0
					releasedBytes += packet.Message.(env.PayloadMessage).CountPayloadBytes()
					return isReleased
				})
			}
			p.stopGenerating()
			c.Network.Release(func(world.Packet) bool { return true })
			require.LessOrEqual(t, c.getMaxLag(p, r), promisedLag)
		})
	}
}
