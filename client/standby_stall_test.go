package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestStalledOwnerRestartsNoHandshakeOfANewStandby(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		publisher := cluster.startPublisher(PublisherOptions{})
		commitText(t, publisher, "a")
		cluster.nodes[0].broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL})
		time.Sleep(fakeRoundTrip + time.Millisecond)
		cluster.nodes[0].broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL, IsStalled: true})
		time.Sleep(fakeRoundTrip)
		cluster.nodes[1].broadcastFrame(&protocol.Notice{Owner: protocol.OwnerSilent})
		time.Sleep(time.Millisecond)
		require.Equal(t, "1", publisher.GetStatus().LastResume.Node)
		require.Equal(t, 1, listDialCounts(cluster)[1])
	})
}
