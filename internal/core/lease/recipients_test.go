package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// newDistantCluster has five acceptors, whose round trips to proposerP rise from nodeE to nodeA in steps of 20 ms.
// It appends to recipients each acceptor that proposerP sends a read or a Prepare.
func newDistantCluster(t *testing.T, recipients *[]topology.NodeID) *testCluster {
	c := newCluster(t, 5)
	roundTrips := map[topology.NodeID]time.Duration{}
	for index, node := range []topology.NodeID{nodeE, nodeD, nodeC, nodeB, nodeA} {
		roundTrips[node] = time.Duration(index+1) * 20 * time.Millisecond
		c.Network.SetLatency(proposerP, node, roundTrips[node]/2)
	}
	c.services[proposerP].GetRoundTrip = func(node topology.NodeID) (time.Duration, bool) { return roundTrips[node], true }
	c.Network.OnSend = func(packet world.Packet) {
		switch packet.Message.(type) {
		case *readRequest, *prepareRequest:
			*recipients = append(*recipients, packet.To)
		}
	}
	return c
}

func (c *testCluster) readNearest() {
	runQuery(c, proposerP, func(s *Service, done func(record.Record, error)) { s.ReadNearest(testStream, done) })
}

func TestReadNearestAsksOneAcceptor(t *testing.T) {
	var recipients []topology.NodeID
	c := newDistantCluster(t, &recipients)
	c.readNearest()
	c.RunFor(RoundTimeout)
	require.Equal(t, []topology.NodeID{nodeE}, recipients)
}

func TestPrepareAsksAllAcceptorsAtOnce(t *testing.T) {
	var recipients []topology.NodeID
	c := newDistantCluster(t, &recipients)
	c.startPrepare(proposerP, 1, Claim{Session: 1, Attempt: 2})
	require.Len(t, recipients, 5)
}

func TestUnresponsiveAcceptorIsNotTheNearest(t *testing.T) {
	var recipients []topology.NodeID
	c := newDistantCluster(t, &recipients)
	getRoundTrip := c.services[proposerP].GetRoundTrip
	c.services[proposerP].GetRoundTrip = func(node topology.NodeID) (time.Duration, bool) {
		roundTrip, _ := getRoundTrip(node)
		return roundTrip, node != nodeE
	}
	c.readNearest()
	require.Equal(t, []topology.NodeID{nodeD}, recipients)
}

func TestUndetectedCrashOfTheNearestAcceptorCostsOneHedge(t *testing.T) {
	var recipients []topology.NodeID
	c := newDistantCluster(t, &recipients)
	c.GetNode(nodeE).Crash()
	startedAt := c.Now()
	c.readNearest()
	require.Less(t, c.Now()-startedAt, hedgeDelay+(20+40+10)*time.Millisecond)
}

// startQueuedPrepares starts roundCount rounds on links that need several times RoundTimeout for their requests.
func startQueuedPrepares(c *testCluster, roundCount int) (outcomeCounts map[Outcome]int, isFinished func() bool) {
	outcomeCounts = map[Outcome]int{}
	for _, node := range c.Nodes {
		c.Network.SetBandwidth(proposerP, node.ID, 25_000)
	}
	c.GetNode(proposerP).Run(func() {
		for index := range roundCount {
			c.services[proposerP].Prepare(fmt.Sprint("stream", index), 1, Claim{}, func(vote Vote) { outcomeCounts[vote.Outcome]++ })
		}
	})
	return outcomeCounts, func() bool { return outcomeCounts[Granted]+outcomeCounts[NoQuorum] == roundCount }
}

func TestRoundIsNotResentToAnAcceptorThatWorksThroughAQueue(t *testing.T) {
	const roundCount = 300
	c := newCluster(t, 5)
	c.GetNode(nodeE).Crash()
	requestCount := 0
	c.Network.OnSend = func(packet world.Packet) {
		if _, isPrepare := packet.Message.(*prepareRequest); isPrepare && packet.To == nodeA {
			requestCount++
		}
	}
	startedAt := c.Now()
	outcomeCounts, isFinished := startQueuedPrepares(c, roundCount)
	c.waitUntil(isFinished)
	require.Equal(t, map[Outcome]int{Granted: roundCount}, outcomeCounts)
	require.Equal(t, roundCount, requestCount)
	require.Greater(t, c.Now()-startedAt, 2*RoundTimeout)
}

func TestRequestThatAQueueHasLostIsResent(t *testing.T) {
	const roundCount = 300
	c := newCluster(t, 5)
	filterMessages(c, func(_ world.Packet, request *prepareRequest) world.Action {
		if !request.IsRetransmission && (request.Register.Name == "stream280" || request.Register.Name == "stream299") {
			return world.Drop
		}
		return world.Deliver
	})
	outcomeCounts, isFinished := startQueuedPrepares(c, roundCount)
	c.waitUntil(isFinished)
	require.Equal(t, map[Outcome]int{Granted: roundCount}, outcomeCounts)
}
