package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransientReadErrorOnlyDelaysAVote(t *testing.T) {
	c, chosen := newCluster(t, 3), newRecord(5, 1)
	c.restrictLinks(proposerP, nodeA, nodeB)
	require.Equal(t, Granted, c.runAccept(proposerP, chosen))
	c.services[nodeA].table.cache.Purge()
	c.restrictLinks(proposerQ, nodeA, nodeC)

	c.GetNode(nodeA).Disk.RegisterReadRefusalProbability = 1
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
	c.GetNode(nodeA).Disk.RegisterReadRefusalProbability = 0
	require.Equal(t, Vote{Outcome: Granted, Record: chosen, Promised: 6}, c.runPrepare(proposerQ, 6))
	require.True(t, c.isCaughtUp(nodeA))
}

func TestCatchUpIsCompleteDespiteTransientReadErrors(t *testing.T) {
	for seed := range uint64(50) {
		c, chosen := newStartingCluster(t, seed, 3, 1), newRecord(5, 1)
		c.waitUntilAllCaughtUp()
		c.restrictLinks(proposerP, nodeA, nodeB)
		require.Equal(t, Granted, c.runAccept(proposerP, chosen))
		c.restartEmpty(nodeA)
		setRefusalProbability := func(probability float64) {
			for _, node := range c.Nodes {
				node.Disk.RegisterReadRefusalProbability = probability
				c.services[node.ID].table.cache.Purge()
			}
		}
		setRefusalProbability(0.4)
		c.RunFor(time.Minute)
		setRefusalProbability(0)
		c.waitUntilAllCaughtUp()
		require.Equal(t, chosen, c.services[nodeA].GetLocalRecord(testStream), "seed %d", seed)
		digest, err := c.services[nodeB].table.get(formatShardPrefix(levelShard, 0))
		require.NoError(t, err)
		require.True(t, c.services[nodeA].table.hasDigest(formatShardPrefix(levelShard, 0), digest), "seed %d", seed)
	}
}

func TestVoteWhoseSyncFailsIsNotSent(t *testing.T) {
	c := newCluster(t, 3)
	c.restrictLinks(proposerP, nodeA, nodeB)
	require.Equal(t, Granted, c.runPrepare(proposerP, 1).Outcome) // Later reads are cached, and cannot fail.
	c.GetNode(nodeA).Disk.Fail()
	require.Equal(t, NoQuorum, c.runPrepare(proposerP, 2).Outcome)
	require.Error(t, c.services[nodeA].GetStatus().StoreError)
}
