package client

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestStandbyConnectionsForAKeyframeOpenInTwoSteps(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		commitText(t, cluster.startPublisher(PublisherOptions{}), strings.Repeat("k", 250_000))
		cluster.nodes[0].broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL})
		standby := cluster.nodes[1]
		time.Sleep(2 * fakeRoundTrip)
		for _, expectedDialCount := range []int{4, 8, 8} {
			for range 3 * time.Second / protocol.OwnerHeartbeatInterval {
				time.Sleep(protocol.OwnerHeartbeatInterval)
				cluster.nodes[0].broadcastFrame(&protocol.Heartbeat{})
				var first *fakeSocket // The client reads no other.
				cluster.runLocked(func() { first = standby.sockets[0] })
				standby.sendFrames(first, &protocol.Notice{Owner: protocol.OwnerAlive})
			}
			require.Equal(t, expectedDialCount, listDialCounts(cluster)[1])
		}
	})
}
