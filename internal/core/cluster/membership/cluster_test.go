package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const testShardCount = 8

// testNode has no repair, so that tests decide when segments move.
type testNode struct {
	*membership.Service
	monitor *peers.Monitor
	lease   *lease.Service
}

type testCluster struct {
	*world.World
	t     *testing.T
	nodes map[topology.NodeID]testNode
	// backlog is what repair would count.
	backlog repair.Backlog
	// isErasable says that a count finds other copies of everything, unless a loss is unrepaired.
	isErasable bool
}

type fakeRepair struct {
	cluster *testCluster
	node    *world.Node
}

func (r fakeRepair) CountScannedBacklog(done func(repair.Backlog, bool)) {
	done(r.cluster.backlog, true)
}

func (fakeRepair) RefreshDiskState() {}

func (fakeRepair) DescribeDisk() repair.DiskReport { return repair.DiskReport{IsConfirmed: true} }

func (r fakeRepair) CheckLoss(_ []topology.NodeID, done func(repair.EraseCheck)) {
	if r.cluster.isErasable && !slices.ContainsFunc(r.node.Env.Topology.Map().Nodes, topology.Node.IsUnrepaired) {
		done(repair.EraseCheck{})
		return
	}
	done(repair.EraseCheck{Reasons: []string{"no copy is counted"}})
}

func newCluster(t *testing.T, seed uint64, siteCount int) *testCluster {
	return newClusterWithMap(t, seed, world.NewMap(siteCount, 1, testShardCount))
}

func newClusterWithMap(t *testing.T, seed uint64, initialMap *topology.Map) *testCluster {
	c := &testCluster{t: t, nodes: map[topology.NodeID]testNode{}}
	c.World = world.New(world.Config{Seed: seed, Map: initialMap, EncodeMessages: true, OnStart: func(node *world.Node) {
		leases, err := lease.NewService(node.Env, node.Registers)
		require.NoError(t, err)
		controller := flow.NewController(node.Env, node.Registers, flow.Options{})
		replica := segment.NewReplica(node.Env, node.Chunks, controller)
		monitor := peers.NewMonitor(node.Env, node.Chunks, controller, replica.CountOpenSegments)
		records := ingest.NewService(node.Env, leases, monitor, controller, replica, ingest.DefaultOptions())
		records.Histories = broadcast.NewService(node.Env, broadcast.Dependencies{Lease: leases, Time: clock.NewEstimator(clock.NewService(node.Env, monitor))})
		c.nodes[node.ID] = testNode{Service: membership.NewService(node.Env, leases, monitor, records), lease: leases, monitor: monitor}
		c.nodes[node.ID].Repair = fakeRepair{c, node}
	}})
	c.RunFor(time.Second)
	return c
}

func listIDs(sites string) (ids []topology.NodeID) {
	for _, site := range sites {
		ids = append(ids, topology.NodeID(string(site)+"/1"))
	}
	return ids
}

// createNodes creates one stopped node for each letter of sites.
func (c *testCluster) createNodes(sites string) (nodes []topology.Node) {
	for _, id := range listIDs(sites) {
		nodes = append(nodes, c.AddNode(topology.Node{ID: id, Site: string(id[:1]), Region: string(id[:1])}, c.Nodes[0].InitialMap).Node)
	}
	return nodes
}

func (c *testCluster) startNodes(sites string) {
	for _, id := range listIDs(sites) {
		c.GetNode(id).Start()
	}
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(time.Minute, condition), "condition is still false after 1 min")
}

func (c *testCluster) runOperation(id topology.NodeID, start func(testNode, func(error))) (result error) {
	c.t.Helper()
	isDone := false
	c.GetNode(id).Run(func() { start(c.nodes[id], func(err error) { result, isDone = err, true }) })
	c.waitUntil(func() bool { return isDone })
	return result
}

func (c *testCluster) addNodes(via topology.NodeID, nodes []topology.Node) error {
	return c.runOperation(via, func(n testNode, done func(error)) { n.AddNodes(nodes, done) })
}

func (c *testCluster) changeNodes(via topology.NodeID, change func(testNode, []topology.NodeID, func(error)), sites string) error {
	return c.runOperation(via, func(n testNode, done func(error)) { change(n, listIDs(sites), done) })
}

func (c *testCluster) declareLost(via topology.NodeID, sites string, obstacles ...string) error {
	waivers, err := membership.ParseWaivers(obstacles, c.getMap(via))
	require.NoError(c.t, err)
	return c.runOperation(via, func(n testNode, done func(error)) { n.DeclareLost(listIDs(sites), waivers, done) })
}

func (c *testCluster) getProgress(via topology.NodeID) (result membership.Progress) {
	require.NoError(c.t, c.runOperation(via, func(n testNode, done func(error)) {
		n.GetProgress(func(progress membership.Progress, err error) {
			result = progress
			done(err)
		})
	}))
	return result
}

func (c *testCluster) getMap(id topology.NodeID) *topology.Map {
	return c.GetNode(id).Env.Topology.Map()
}

// waitUntilBalanced reads only the map, because a status poll would itself drive the prefetch.
func (c *testCluster) waitUntilBalanced(via topology.NodeID) {
	c.t.Helper()
	var checked *topology.Map
	c.waitUntil(func() bool {
		if c.getMap(via) == checked {
			return false
		}
		checked = c.getMap(via)
		for index, members := range checked.PlanGroups() {
			if fmt.Sprint(members) != fmt.Sprint(checked.Shards[index].Group.Members) {
				return false
			}
		}
		return !checked.IsMoving()
	})
}

// takeoverLoad takes streams over from random nodes, and checks the safety of the lease layer.
type takeoverLoad struct {
	*testCluster
	streams     []*streamHistory
	maxDuration time.Duration
}

type streamHistory struct {
	name      string
	nextEpoch protocol.Epoch
	// baseEpochs has, for each granted epoch, the epoch of the record that it built on.
	baseEpochs   map[protocol.Epoch]protocol.Epoch
	chosenEpochs []protocol.Epoch
}

func (c *testCluster) startTakeovers(streamCount int, interval time.Duration) *takeoverLoad {
	load := &takeoverLoad{testCluster: c}
	for index := range streamCount {
		load.streams = append(load.streams, &streamHistory{name: fmt.Sprint("stream-", index), nextEpoch: 1, baseEpochs: map[protocol.Epoch]protocol.Epoch{}})
	}
	var startNext func(int)
	startNext = func(count int) {
		node, stream := c.Nodes[c.Random.IntN(len(c.Nodes))], load.streams[count%streamCount]
		if node.IsRunning() && c.nodes[node.ID].lease.GetStatus().IsCaughtUp {
			node.Run(func() { load.runTakeover(node, stream, stream.nextEpoch, c.Now()) })
		}
		c.AfterFunc(interval, func() { startNext(count + 1) })
	}
	startNext(0)
	return load
}

func (l *takeoverLoad) runTakeover(node *world.Node, stream *streamHistory, epoch protocol.Epoch, startedAt time.Duration) {
	client := l.nodes[node.ID].lease
	isGranted := func(vote lease.Vote) bool {
		elapsed := l.Now() - startedAt
		l.maxDuration = max(l.maxDuration, elapsed)
		if vote.Outcome != lease.Granted && elapsed < 3*time.Second {
			// Like a real takeover, it backs off. Immediate retries can preempt each other for good.
			node.Env.AfterFunc(l.DrawDuration(min(elapsed, 500*time.Millisecond)), func() { l.runTakeover(node, stream, max(epoch, vote.Promised)+1, startedAt) })
		}
		return vote.Outcome == lease.Granted
	}
	client.Prepare(stream.name, epoch, lease.Claim{}, func(vote lease.Vote) {
		if !isGranted(vote) {
			return
		}
		require.NotContains(l.t, stream.baseEpochs, epoch, "two winners of one epoch")
		stream.baseEpochs[epoch] = vote.Record.Revision.Epoch
		client.Accept(stream.name, record.Record{Revision: record.Revision{Epoch: epoch}}, func(vote lease.Vote) {
			if isGranted(vote) {
				stream.chosenEpochs, stream.nextEpoch = append(stream.chosenEpochs, epoch), max(stream.nextEpoch, epoch+1)
			}
		})
	})
}

// checkHistory requires that every stream can still be taken over, and that no chosen record was lost.
func (l *takeoverLoad) checkHistory() {
	l.t.Helper()
	for _, stream := range l.streams {
		chosenCount := len(stream.chosenEpochs)
		l.waitUntil(func() bool { return len(stream.chosenEpochs) > chosenCount })
		for _, chosen := range stream.chosenEpochs {
			for epoch, base := range stream.baseEpochs {
				require.False(l.t, base < chosen && chosen < epoch, "epoch %d of %s skipped the chosen epoch %d", epoch, stream.name, chosen)
			}
		}
	}
}
