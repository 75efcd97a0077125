package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// bootTimes are the times until every node has heard that every other votes, and that it has finished its audit.
type bootTimes struct {
	voting, audited time.Duration
	// maxRequestBytes and requestBytesPerNode cover the polls of the audits.
	maxRequestBytes, requestBytesPerNode int
}

// bootCluster starts the nodes of 30 sites within 3 s, with round trips of 100 ms.
func bootCluster(t testing.TB, nodesPerSite int) (result bootTimes) {
	engines := map[topology.NodeID]*engine.Engine{}
	w := world.NewStopped(world.Config{Seed: 1, Map: world.NewMap(30, nodesPerSite, topology.DefaultShardCount), OnStart: func(node *world.Node) {
		var err error
		engines[node.ID], err = engine.New(node.Env, node.Chunks, node.Registers, engine.DefaultOptions())
		require.NoError(t, err)
	}})
	w.Network.Latency = 50 * time.Millisecond
	var request env.Message
	var encoded []byte
	w.Network.OnSend = func(packet world.Packet) {
		if !hasType(packet, "*repair.backlogRequest") {
			return
		}
		if packet.Message != request {
			request = packet.Message
			encoded, _ = env.AppendMessage(encoded[:0], request)
		}
		result.maxRequestBytes, result.requestBytesPerNode = max(result.maxRequestBytes, len(encoded)), result.requestBytesPerNode+len(encoded)
	}
	for _, node := range w.Nodes {
		w.AfterFunc(w.DrawDuration(3*time.Second), node.Start)
	}
	w.RunFor(3 * time.Second)
	waitForAllPairs := func(isExpected func(isCatchingUp, isAudited bool) bool) time.Duration {
		for ; w.Now() < 2*time.Minute; w.RunFor(250 * time.Millisecond) {
			isPending := slices.ContainsFunc(w.Nodes, func(observer *world.Node) bool {
				return slices.ContainsFunc(w.Nodes, func(node *world.Node) bool {
					storage, boot := engines[observer.ID].Peers.GetStorageState(node.ID)
					return boot == 0 || !isExpected(storage.IsCatchingUp, storage.IsAudited)
				})
			})
			if !isPending {
				break
			}
		}
		return w.Now()
	}
	result.voting = waitForAllPairs(func(isCatchingUp, _ bool) bool { return !isCatchingUp })
	result.audited = waitForAllPairs(func(_, isAudited bool) bool { return isAudited })
	result.requestBytesPerNode /= len(w.Nodes)
	return result
}

func TestBootOfALargeClusterWaitsForNoRoutinePingAndListsNoFaults(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	result := bootCluster(t, 4)
	require.LessOrEqual(t, result.voting, 7*time.Second)
	require.Less(t, result.audited, 20*time.Second)
	require.Less(t, result.maxRequestBytes, 100)
}

func TestAuditAwaitsACoordinatorThatHasNotHeardOfAnotherAudit(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(5, 1, 1))
	coordinator, audited, other := c.Nodes[0], c.Nodes[1], c.Nodes[3]
	require.Equal(t, coordinator.ID, c.engines[audited].Repair.FindCoordinator("any"))
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return packet.From.Node == other.ID && (packet.To == coordinator.ID || hasType(packet, "*repair.backlogRequest"))
	})
	wipeNode(other)
	c.RunFor(time.Minute)
	wipeNode(audited)
	isAudited := func() bool {
		storage, _ := c.engines[audited].Peers.GetStorageState(audited.ID)
		return storage.IsAudited
	}
	require.False(t, c.RunUntil(3*time.Minute, isAudited))
	c.Network.Filter = nil
	c.waitUntil(isAudited)
}

func BenchmarkBootOf600Nodes(b *testing.B) {
	for b.Loop() {
		result := bootCluster(b, 20)
		b.ReportMetric(result.voting.Seconds(), "voting_s")
		b.ReportMetric(result.audited.Seconds(), "audited_s")
		b.ReportMetric(float64(result.requestBytesPerNode), "request_bytes/node")
	}
}
