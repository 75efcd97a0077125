package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
)

func TestSyncShardCopiesValuesButNotThePromiseOfAFailedTakeover(t *testing.T) {
	c := newCluster(t, 3)
	c.restrictLinks(proposerP, nodeA, nodeC)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	c.restrictLinks(proposerQ, nodeA)
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 5).Outcome)

	c.restrictLinks(nodeB, nodeA, proposerP)
	merged := startOperation(c, nodeB, func(s *Service, done func(record.Record)) {
		s.SyncShard(0, func() { done(s.GetLocalRecord(testStream)) })
	})()
	require.Equal(t, newRecord(1, 1), merged)
	c.restrictLinks(proposerP, nodeA, nodeB, nodeC)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 2)))
}
