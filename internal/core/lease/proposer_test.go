package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func TestEpochIsGrantedOnce(t *testing.T) {
	c := newCluster(t, 5)
	require.Equal(t, Granted, c.runPrepare(proposerP, 3).Outcome)
	require.Equal(t, Vote{Outcome: Preempted, Promised: 3}, c.runPrepare(proposerQ, 3))
	require.Equal(t, Preempted, c.runPrepare(proposerP, 3).Outcome)
	require.Equal(t, Granted, c.runPrepare(proposerQ, 4).Outcome)
}

func TestPrepareReturnsHighestRecord(t *testing.T) {
	c := newCluster(t, 5)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	c.restrictLinks(proposerP, nodeB, nodeD, nodeE)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 2)))
	c.restrictLinks(proposerQ, nodeA, nodeB, nodeC)
	require.Equal(t, Vote{Outcome: Granted, Record: newRecord(1, 2), Promised: 2}, c.runPrepare(proposerQ, 2))
}

func TestRetransmittedPrepareIsGranted(t *testing.T) {
	c := newCluster(t, 5)
	filterMessages(c, func(world.Packet, *roundReply) world.Action { return world.Drop })
	waitForVote := c.startPrepare(proposerP, 1, Claim{})
	c.RunFor(retransmitInterval / 2)
	c.Network.Filter = nil
	require.Equal(t, Granted, waitForVote().Outcome)
	require.Equal(t, 1, c.GetCounter(retransmissionsMetric.Name))
}

func TestMergedPromiseIsNotGrantedToSecondProposer(t *testing.T) {
	c := newCluster(t, 3)
	c.restrictLinks(proposerP, nodeA, nodeC)
	require.Equal(t, Granted, c.runPrepare(proposerP, 1).Outcome)
	c.restrictLinks(proposerQ, nodeB)
	waitForVote := c.startPrepare(proposerQ, 1, Claim{})
	c.restartEmpty(nodeA)
	c.waitUntilCaughtUp(nodeA)
	c.restrictLinks(proposerQ, nodeA, nodeB)
	require.Equal(t, Preempted, waitForVote().Outcome)
}

func TestMixedVotesDoNotWaitForDeadAcceptors(t *testing.T) {
	c := newCluster(t, 5)
	c.restrictLinks(proposerQ, nodeA)
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 7).Outcome)
	c.GetNode(nodeD).Crash()
	c.GetNode(nodeE).Crash()
	startedAt := c.Now()
	require.Equal(t, Vote{Outcome: Preempted, Promised: 7}, c.runPrepare(proposerP, 1))
	require.Less(t, c.Now()-startedAt, 3*world.DefaultLatency)
	require.Equal(t, Preempted, c.runAccept(proposerP, newRecord(1, 1)))
	require.Less(t, c.Now()-startedAt, stragglerTimeout+6*world.DefaultLatency)
}

func TestMinorityPromiseDoesNotPreemptOwner(t *testing.T) {
	c := newCluster(t, 3)
	c.restrictLinks(proposerQ, nodeA)
	c.runPrepare(proposerQ, 7)
	c.Network.SetLatency(proposerP, nodeC, 60*time.Millisecond)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	require.True(t, c.runRead(proposerP).IsChosen)
}

func TestAcceptObeysPromiseAndRevision(t *testing.T) {
	c := newCluster(t, 3)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(2, 2)))
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(2, 2)), "repeated revision")
	require.Equal(t, Preempted, c.runAccept(proposerP, newRecord(2, 1)), "lower version")
	require.Equal(t, Preempted, c.runPrepare(proposerQ, 2).Outcome, "Accept raises the promise")
	require.Equal(t, Granted, c.runPrepare(proposerQ, 3).Outcome)
	require.Equal(t, Preempted, c.runAccept(proposerP, newRecord(2, 3)), "epoch below the promise")
}

func TestVotesSurvivePowerLoss(t *testing.T) {
	c := newCluster(t, 3)
	for _, node := range c.Nodes {
		node.Disk.RegisterSyncLatency = 3 * retransmitInterval
	}
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.waitUntilAllCaughtUp()
	require.Equal(t, newRecord(1, 1), c.runRead(proposerP).Record)
}

func TestReadConfirmsOnlyChosenRecords(t *testing.T) {
	c := newCluster(t, 3)
	require.Equal(t, Snapshot{IsChosen: true}, c.runRead(proposerQ))
	c.restrictLinks(proposerP, nodeA)
	require.Equal(t, NoQuorum, c.runAccept(proposerP, newRecord(1, 1)))
	require.Equal(t, Snapshot{Record: newRecord(1, 1), Promised: 1}, c.runRead(proposerQ))
	c.Network.Heal()
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	require.True(t, c.runRead(proposerQ).IsChosen)
	c.runPrepare(proposerP, 2)
	require.Equal(t, Snapshot{Record: newRecord(1, 1), Promised: 2}, c.runRead(proposerQ))
}

func TestReadWithoutQuorumNamesAwaitedNodes(t *testing.T) {
	c := newCluster(t, 3)
	c.restrictLinks(proposerP, nodeA)
	startedAt := c.Now()
	err := c.startFailingRead()()
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(err))
	require.ErrorContains(t, err, "[b/1 c/1]")
	require.Equal(t, RoundTimeout, c.Now()-startedAt)
}

func (c *testCluster) startFailingRead() func() error {
	return startOperation(c, proposerP, func(s *Service, done func(error)) {
		s.Read(testStream, func(_ Snapshot, err error) { done(err) })
	})
}

func TestObsoleteClaimIsRefusedWithoutPromise(t *testing.T) {
	live := newRecord(5, 2)
	live.Session, live.Attempt, live.SessionEpoch = 9, 4, 3
	for name, test := range map[string]struct {
		claim    Claim
		expected Outcome
	}{
		"replaced session": {Claim{Session: 8, TokenEpoch: 4}, Refused},
		"new session":      {Claim{Session: 8, TokenEpoch: 5}, Granted},
		"earlier attempt":  {Claim{Session: 9, Attempt: 3, TokenEpoch: 5}, Refused},
		"later attempt":    {Claim{Session: 9, Attempt: 5}, Granted},
		"obsolete expiry":  {Claim{Observed: &record.Revision{Epoch: 5, Version: 1}}, Refused},
		"observed absence": {Claim{Observed: &record.Revision{}}, Refused},
		"current expiry":   {Claim{Observed: &live.Revision}, Granted},
		"obsolete end":     {Claim{MaxSessionEpoch: 2}, Refused},
		"current end":      {Claim{MaxSessionEpoch: 3}, Granted},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.runAccept(proposerP, live)
			vote := c.startPrepare(proposerQ, 6, test.claim)()
			require.Equal(t, test.expected, vote.Outcome)
			require.Equal(t, live, vote.Record)
			require.Equal(t, test.expected == Refused, c.runAccept(proposerP, live) == Granted)
		})
	}
}

func TestRefusalByLowerRecordIsNotFinal(t *testing.T) {
	c := newCluster(t, 3)
	other, own := newRecord(2, 1), newRecord(3, 1)
	other.Session, own.Session = 2, 1
	c.restrictLinks(proposerP, nodeA)
	c.runAccept(proposerP, other)
	c.restrictLinks(proposerP, nodeB, nodeC)
	c.runAccept(proposerP, own)
	c.restrictLinks(proposerQ, nodeA, nodeB)
	vote := c.startPrepare(proposerQ, 4, Claim{Session: 1, TokenEpoch: 1})()
	require.Equal(t, Vote{Outcome: Preempted, Record: own, Promised: 4}, vote)
	require.Equal(t, Granted, c.startPrepare(proposerQ, 5, Claim{Session: 1, TokenEpoch: 3})().Outcome)
}

func TestLowerRecordRefusesOnlyOnePrepare(t *testing.T) {
	c := newCluster(t, 3)
	revoking := newRecord(2, 1)
	revoking.MinKeyGeneration = 2
	c.restrictLinks(proposerP, nodeA)
	c.runAccept(proposerP, revoking)
	c.restrictLinks(proposerP, nodeB, nodeC)
	c.runAccept(proposerP, newRecord(3, 1))
	c.restrictLinks(proposerQ, nodeA, nodeB)
	require.Equal(t, Preempted, c.startPrepare(proposerQ, 4, NewKeyResetClaim(2))().Outcome)
	require.Equal(t, Granted, c.startPrepare(proposerQ, 5, NewKeyResetClaim(2))().Outcome)
}

func TestAcceptorWithFailedStoreStopsVoting(t *testing.T) {
	c := newCluster(t, 3)
	c.GetNode(nodeA).Disk.Fail()
	require.Equal(t, Granted, c.runPrepare(proposerP, 1).Outcome)
	c.restrictLinks(proposerP, nodeA, nodeB)
	require.Error(t, c.startFailingRead()())
	require.False(t, c.isCaughtUp(nodeA))
	require.Error(t, c.services[nodeA].GetStatus().StoreError)
}

func TestAcceptorWithStalledDiskBoundsItsWrites(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := newCluster(t, 3)
	c.GetNode(nodeA).Disk.RegisterSyncLatency = time.Minute
	c.writeStreams(1, maxPendingWrites+10, 1)
	require.Equal(t, maxPendingWrites, c.services[nodeA].table.pendingWriteCount)
}

func TestWatchReportsChosenRecordsInOrder(t *testing.T) {
	c := newCluster(t, 3)
	c.runAccept(proposerP, newRecord(1, 1))
	var versions []uint64
	var cancel func()
	c.GetNode(proposerQ).Run(func() {
		cancel = c.services[proposerQ].Watch(testStream, func(chosen record.Record) { versions = append(versions, chosen.Revision.Version) })
	})
	c.RunFor(2 * subscriptionLifetime)
	c.restrictLinks(proposerP, nodeA)
	c.runAccept(proposerP, newRecord(1, 2))
	c.Network.Heal()
	c.runAccept(proposerP, newRecord(1, 3))
	c.RunFor(world.DefaultLatency)
	require.Equal(t, []uint64{1, 3}, versions)

	c.GetNode(nodeA).Restart()
	c.GetNode(nodeB).Restart()
	c.waitUntilAllCaughtUp()
	c.runAccept(proposerP, newRecord(1, 4))
	c.RunFor(2 * watchPollInterval)
	c.GetNode(proposerQ).Run(cancel)
	c.runAccept(proposerP, newRecord(1, 5))
	c.RunFor(subscriptionLifetime + gossipInterval)
	require.Equal(t, []uint64{1, 3, 4}, versions)
	require.Empty(t, c.services[nodeC].subscriptions)
}
