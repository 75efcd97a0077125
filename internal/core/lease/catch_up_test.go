package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestColdStartBatchesAllShards(t *testing.T) {
	c := newStartingCluster(t, 1, 5, topology.DefaultShardCount)
	c.Network.Latency = 60 * time.Millisecond
	requestCount := 0
	filterMessages(c, func(world.Packet, *reportRequest) world.Action {
		requestCount++
		return world.Deliver
	})
	c.waitUntilAllCaughtUp()
	require.Less(t, c.Now(), 500*time.Millisecond)
	require.LessOrEqual(t, requestCount, 5*4*3, "one request per pair of nodes and phase")
}

func TestCatchUpRestoresVotes(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			c := newCluster(t, 3)
			c.runAccept(proposerP, newRecord(1, 1))
			image := map[string]world.DiskImage{"old": c.GetNode(nodeA).Disk.TakeSnapshot()}[disk]
			c.restrictLinks(proposerP, nodeA, nodeB)
			require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 2)))
			require.Equal(t, Granted, c.runPrepare(proposerP, 2).Outcome)

			c.restrictLinks(nodeA, nodeC, proposerQ)
			c.restartWithDisk(nodeA, image)
			c.restrictLinks(proposerQ, nodeA, nodeC)
			require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
			require.Equal(t, Status{AwaitedNodes: []topology.NodeID{nodeB}}, c.services[nodeA].GetStatus())

			c.Network.Unblock(nodeA, nodeB)
			c.waitUntilCaughtUp(nodeA)
			require.Equal(t, Vote{Outcome: Preempted, Record: newRecord(1, 2), Promised: 2}, c.runPrepare(proposerQ, 2))
		})
	}
}

func TestCatchUpSkipsOneDeadPeerOfFive(t *testing.T) {
	c := newCluster(t, 5)
	c.GetNode(nodeE).Crash()
	c.restartEmpty(nodeA)
	c.waitUntilCaughtUp(nodeA)
}

func TestEmptyPeerDoesNotCountTowardMajority(t *testing.T) {
	c := newCluster(t, 5)
	c.restrictLinks(proposerP, nodeA, nodeB, nodeC)
	c.runAccept(proposerP, newRecord(1, 1))
	c.GetNode(nodeC).Pause()
	c.restartEmpty(nodeA)
	c.restartEmpty(nodeB)
	c.RunFor(5 * time.Second)
	require.False(t, c.isCaughtUp(nodeA))
	c.GetNode(nodeC).Resume()
	c.waitUntilAllCaughtUp()
	require.Equal(t, newRecord(1, 1), c.services[nodeA].GetLocalRecord(testStream))
}

// An acceptor replies, loses its disk, and catches up from peers that have not seen the request.
func TestSupersededReplyDoesNotCount(t *testing.T) {
	for name, start := range map[string]func(*testCluster) (hasQuorum func() bool){
		"prepare": func(c *testCluster) func() bool {
			waitForVote := c.startPrepare(proposerP, 1, Claim{})
			return func() bool { return waitForVote().Outcome != NoQuorum }
		},
		"accept": func(c *testCluster) func() bool {
			waitForVote := c.startAccept(proposerP, newRecord(1, 1))
			return func() bool { return waitForVote().Outcome != NoQuorum }
		},
		"read": func(c *testCluster) func() bool {
			waitForError := c.startFailingRead()
			return func() bool { return waitForError() == nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.restrictLinks(proposerP, nodeA)
			hasQuorum := start(c)
			c.RunFor(3 * world.DefaultLatency)
			// The second restart checks that catch-up also restores the crash vector.
			for _, node := range []topology.NodeID{nodeA, nodeB} {
				c.restartEmpty(node)
				c.waitUntilCaughtUp(node)
			}
			c.restrictLinks(proposerP, nodeB)
			require.False(t, hasQuorum())
			require.Equal(t, 1, c.GetCounter(supersededRepliesMetric.Name))
		})
	}
}

func (c *testCluster) getIncarnations(node topology.NodeID) incarnations {
	return c.services[node].shards[0].current.Incarnations
}

func TestRepliesToEarlierBootAreIgnored(t *testing.T) {
	c := newCluster(t, 3)
	filterMessages(c, func(world.Packet, *reportReply) world.Action { return world.Hold })
	c.GetNode(nodeA).Restart()
	c.RunFor(5 * world.DefaultLatency)
	filterMessages(c, func(world.Packet, *reportRequest) world.Action { return world.Drop })
	c.restartEmpty(nodeA)
	require.Equal(t, 2, c.Network.Release(nil))
	c.RunFor(time.Second)
	require.Zero(t, c.getIncarnations(nodeA)[0])
}

func TestIncarnationRisesAfterDiskLoss(t *testing.T) {
	c := newCluster(t, 3)
	c.restartEmpty(nodeA)
	c.waitUntilCaughtUp(nodeA)
	require.Equal(t, incarnations{2, 1, 1}, c.getIncarnations(nodeA))
}

// holdRegistrations holds the registrations of node a/1, except those addressed to exempt.
func (c *testCluster) holdRegistrations(exempt topology.NodeID) {
	filterMessages(c, func(packet world.Packet, request *reportRequest) world.Action {
		if packet.From.Node == nodeA && packet.To != exempt && request.Queries[0].Incarnation != 0 {
			return world.Hold
		}
		return world.Deliver
	})
}

// Each peer forgets the registration before the next one receives it.
func TestRegistrationIsRepeatedAfterPeerRestart(t *testing.T) {
	c := newCluster(t, 5)
	c.GetNode(nodeA).Restart()
	for _, peer := range []topology.NodeID{nodeB, nodeC, nodeD} {
		c.holdRegistrations(peer)
		c.RunFor(time.Second)
		c.holdRegistrations("")
		c.Network.Block(peer, nodeA)
		c.restartEmpty(peer)
		c.waitUntilCaughtUp(peer)
		c.Network.Heal()
		require.EqualValues(t, 1, c.getIncarnations(peer)[0])
		require.False(t, c.isCaughtUp(nodeA))
	}
	c.Network.Filter = nil
	c.waitUntilCaughtUp(nodeA)
	require.Equal(t, 3, c.GetCounter(catchUpRepeatsMetric.Name))
}

func TestSupersededAcceptorCatchesUpAgain(t *testing.T) {
	c := newCluster(t, 3)
	c.GetNode(nodeA).Run(func() { // The delayed registration of an earlier boot.
		c.services[nodeA].env.Router.Send(nodeB, &reportRequest{MapVersion: 1, Queries: []reportQuery{{Group: groupID{Generation: 1}, Incarnation: 5}}})
	})
	c.restrictLinks(proposerP, nodeA, nodeB)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	require.EqualValues(t, 6, c.getIncarnations(nodeA)[0])
}

// writeStreams writes one record and descriptorCount descriptors to each of streamCount streams.
func (c *testCluster) writeStreams(streamCount, descriptorCount int, version uint64) {
	c.GetNode(proposerP).Run(func() {
		for streamIndex := range streamCount {
			stream := fmt.Sprint("stream-", streamIndex)
			c.services[proposerP].Accept(stream, newRecord(1, version), func(vote Vote) { require.Equal(c.t, Granted, vote.Outcome) })
			for index := range descriptorCount {
				c.services[proposerP].CreateDescriptor(stream, newDescriptor(index), func(err error) { require.NoError(c.t, err) })
			}
		}
	})
	c.RunFor(RoundTimeout)
}

func (c *testCluster) listTreeEntries(node topology.NodeID) map[string]string {
	entries := map[string]string{}
	for _, entry := range c.GetNode(node).Disk.ListRegisters() {
		if entry.Key[0] <= levelRegister {
			entries[entry.Key] = string(entry.Value)
		}
	}
	return entries
}

func TestCatchUpTransfersOnlyDifferences(t *testing.T) {
	c := newStartingCluster(t, 1, 3, 4)
	c.waitUntilAllCaughtUp()
	c.writeStreams(1500, 0, 1)
	c.writeStreams(2, 1500, 1)
	c.GetNode(nodeA).Restart()
	c.waitUntilCaughtUp(nodeA)
	require.Zero(t, c.GetCounter(fetchedRegistersMetric.Name))

	c.GetNode(nodeA).Crash()
	c.writeStreams(10, 0, 2)
	c.GetNode(nodeA).Start()
	c.waitUntilCaughtUp(nodeA)
	require.LessOrEqual(t, c.GetCounter(fetchedRegistersMetric.Name), 2*10)
	require.Equal(t, c.listTreeEntries(nodeB), c.listTreeEntries(nodeA))

	c.Network.Faults.LossProbability = 0.2
	filterMessages(c, func(_ world.Packet, page *pageReply) world.Action {
		require.LessOrEqual(t, len(page.Entries), maxPageEntries)
		return world.Deliver
	})
	c.restartEmpty(nodeA)
	c.waitUntilCaughtUp(nodeA)
	require.Equal(t, c.listTreeEntries(nodeB), c.listTreeEntries(nodeA))
}
