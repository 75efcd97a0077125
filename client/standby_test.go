package client

import (
	"strings"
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

func TestPublisherMovesToTheStandbyThatHasItsEarlyHello(t *testing.T) {
	for name, announceTakeover := range map[string]func(owner, standby *fakeNode){
		"by the standby": func(_, standby *fakeNode) {
			standby.broadcastFrame(&protocol.Notice{Owner: protocol.OwnerSilent, AcceptsHello: true, IsTakingOver: true})
		},
		"by the owner": func(owner, _ *fakeNode) { owner.broadcastFrame(createRefusal(protocol.CodeLeaseLost)) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
				publisher, owner, standby := cluster.startPublisher(PublisherOptions{}), cluster.nodes[0], cluster.nodes[1]
				commitText(t, publisher, "a")
				owner.broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL})
				time.Sleep(2*fakeRoundTrip + time.Millisecond)
				owner.broadcastFrame(&protocol.Heartbeat{})
				standby.broadcastFrame(&protocol.Notice{Owner: protocol.OwnerAlive, AcceptsHello: true})
				time.Sleep(protocol.OwnerHeartbeatInterval * 5 / 2)
				owner.broadcastFrame(&protocol.Heartbeat{})
				announceTakeover(owner, standby)
				time.Sleep(time.Millisecond)

				require.Equal(t, "1", publisher.GetStatus().LastResume.Node)
				require.Equal(t, 1, listDialCounts(cluster)[1])
				cluster.runLocked(func() {
					require.Len(t, standby.earlyHellos, 1)
					require.EqualValues(t, 1, standby.earlyHellos[0].AckedOffset)
					require.Equal(t, standby.earlyHellos[0].Attempt+1, standby.attempt.number)
				})
			})
		})
	}
}

func TestFurtherStandbyConnectionsArePaddedOnceForRepeatedSilences(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		commitText(t, cluster.startPublisher(PublisherOptions{}), strings.Repeat("k", 250_000))
		owner, standby := cluster.nodes[0], cluster.nodes[1]
		owner.broadcastFrame(&protocol.Advice{Standby: fakeStandbyURL})
		sendHeartbeats := func(count int, interval time.Duration) {
			for range count {
				time.Sleep(interval)
				owner.broadcastFrame(&protocol.Heartbeat{})
			}
		}
		sendHeartbeats(25, protocol.OwnerHeartbeatInterval)
		var first *fakeSocket // The client reads no other.
		cluster.runLocked(func() { first = standby.sockets[0] })
		standby.sendFrames(first, &protocol.Notice{Owner: protocol.OwnerAlive, AcceptsHello: true})
		sendHeartbeats(5, protocol.OwnerHeartbeatInterval*5/2) // Those of the fake node shorten some gaps.
		cluster.runLocked(func() {
			require.Len(t, standby.sockets, standbyGrowthFactor)
			require.Greater(t, len(standby.earlyHellos), 1)
			require.Equal(t, standbyGrowthFactor-1, standby.paddingCount)
		})
	})
}
