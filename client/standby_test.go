package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

const fakeStandbyURL = "http://server1.invalid"

func TestStandbyIsDialedAtOnceUnlessTheStreamIsSparse(t *testing.T) {
	for name, expectedDialCount := range map[string]int{"video": 1, "sparse": 0} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
				commitText(t, cluster.startPublisher(PublisherOptions{}), "a")
				cluster.nodes[0].broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL, IsSparse: name == "sparse"})
				time.Sleep(fakeRoundTrip)
				require.Equal(t, expectedDialCount, listDialCounts(cluster)[1])
			})
		})
	}
}

func TestAdvisedMoveToTheStandbyUsesItsConnection(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		publisher := cluster.startPublisher(PublisherOptions{})
		commitText(t, publisher, "a")
		cluster.nodes[0].broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL})
		time.Sleep(2*fakeRoundTrip + time.Millisecond)
		cluster.nodes[1].broadcastFrame(&protocol.Notice{Owner: protocol.OwnerAlive})
		cluster.nodes[0].broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL, MoveTo: fakeStandbyURL})
		time.Sleep(time.Millisecond)
		require.Equal(t, "1", publisher.GetStatus().LastResume.Node)
		require.Equal(t, 1, listDialCounts(cluster)[1])
	})
}

func TestStandbyIsReplacedOnlyIfAnOutageHasCutItOff(t *testing.T) {
	for name, expectedDialCount := range map[string]int{"cut off": 2, "answers": 1} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
				commitText(t, cluster.startPublisher(PublisherOptions{}), "a")
				cluster.nodes[0].broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL})
				time.Sleep(2*fakeRoundTrip + time.Millisecond)
				cluster.nodes[1].broadcastFrame(&protocol.Notice{Owner: protocol.OwnerAlive})
				time.Sleep(2 * protocol.OwnerHeartbeatInterval) // The owner's silence causes one probe.
				if name == "answers" {
					cluster.nodes[1].broadcastFrame(&protocol.Notice{Owner: protocol.OwnerAlive, Sequence: 1})
				}
				for range 10 {
					cluster.nodes[0].broadcastFrame(&protocol.Heartbeat{})
					time.Sleep(protocol.OwnerHeartbeatInterval)
				}
				require.Equal(t, expectedDialCount, listDialCounts(cluster)[1])
			})
		})
	}
}

// Thousands of sparse streams can move to one standby at once, and each dial would delay all their Hellos.
func TestSparseStreamDoesNotRedialAStandbyThatAnswersItsHelloLate(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		commitText(t, cluster.startPublisher(PublisherOptions{}), "a")
		cluster.nodes[0].broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL, IsSparse: true})
		time.Sleep(2*standbyDelay + 2*fakeRoundTrip)
		cluster.nodes[1].broadcastFrame(&protocol.Notice{Owner: protocol.OwnerAlive})
		cluster.runLocked(func() { cluster.nodes[1].mode = modePaused })
		cluster.nodes[0].broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL, IsSparse: true, MoveTo: fakeStandbyURL})
		time.Sleep(600 * time.Millisecond)
		require.Equal(t, 1, listDialCounts(cluster)[1])
	})
}
