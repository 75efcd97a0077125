package ingest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// A stream is one chunk per chunkInterval, and a link's capacity is a number of streams.
const (
	chunkInterval = 100 * time.Millisecond
	// windowChunkCount is the reserved window of package publish.
	windowChunkCount = 7
	regionCount      = 5
)

var regionRoundTripsMs = [regionCount][regionCount]time.Duration{
	{20, 80, 100, 80, 120}, {80, 20, 40, 100, 100}, {100, 40, 20, 110, 60}, {80, 100, 110, 20, 90}, {120, 100, 60, 90, 20},
}

// limitedNode has one FIFO link for the media that it receives, and one for the media that it sends.
type limitedNode struct {
	*world.Node
	engine                        *engine.Engine
	receiveCapacity, sendCapacity int
	receiveIdleAt, sendIdleAt     time.Duration
	// ownedCount streams arrive from encoders, and use a part of receiveCapacity.
	ownedCount int
}

type limitedCluster struct {
	*world.World
	test    testing.TB
	nodes   []*limitedNode
	byID    map[topology.NodeID]*limitedNode
	streams []*liveStream

	ackDelays []time.Duration
	sentCount int
}

// startLimitedCluster starts three sites in each region, with unlimited links.
func startLimitedCluster(test testing.TB, seed uint64, nodesPerSite int) *limitedCluster {
	var nodes []topology.Node
	for index := range 3 * regionCount * nodesPerSite {
		site := fmt.Sprintf("%c%d", 'a'+index/nodesPerSite/3, index/nodesPerSite%3)
		nodes = append(nodes, topology.Node{ID: topology.NodeID(fmt.Sprint(site, "/", index%nodesPerSite)), Site: site, Region: site[:1]})
	}
	c := &limitedCluster{test: test, byID: map[topology.NodeID]*limitedNode{}}
	c.World = world.NewStopped(world.Config{Seed: seed, Map: topology.NewMap(nodes, 16), OnStart: func(node *world.Node) {
		started, err := engine.New(node.Env, node.Chunks, node.Registers, engine.DefaultOptions())
		require.NoError(test, err)
		c.byID[node.ID] = &limitedNode{Node: node, engine: started, receiveCapacity: 1e6, sendCapacity: 1e6}
		c.nodes = append(c.nodes, c.byID[node.ID])
	}})
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			c.Network.SetLatency(from.ID, to.ID, regionRoundTripsMs[from.Region[0]-'a'][to.Region[0]-'a']*time.Millisecond/2)
		}
		from.Start()
	}
	c.RunFor(5 * time.Second)
	c.Network.Filter = c.queueMedia
	return c
}

func (c *limitedCluster) queueMedia(packet world.Packet) world.Action {
	if packet.Message.Route().Lane != env.LaneMedia {
		return world.Deliver
	}
	from, to, chunkCount := c.byID[packet.From.Node], c.byID[packet.To], 0
	if message, isAppend := packet.Message.(*segment.Append); isAppend {
		chunkCount = len(message.Chunks)
	}
	c.sentCount += chunkCount
	crossLink := func(idleAt *time.Duration, capacity int, done func()) {
		*idleAt = max(*idleAt, c.Now()) + time.Duration(chunkCount)*chunkInterval/time.Duration(max(1, capacity))
		c.AfterFunc(*idleAt-c.Now(), done)
	}
	crossLink(&from.sendIdleAt, from.sendCapacity, func() {
		crossLink(&to.receiveIdleAt, to.receiveCapacity-to.ownedCount, func() {
			c.Network.Held = append(c.Network.Held, packet)
			c.Network.Release(nil)
		})
	})
	return world.Drop
}

// liveStream is an encoder of one-byte chunks.
type liveStream struct {
	cluster   *limitedCluster
	node      *limitedNode
	owner     *ingest.Owner
	hello     ingest.Hello
	isResumed bool
	startedAt time.Duration
	written   protocol.Offset
}

func (c *limitedCluster) startStreams(node *limitedNode, count int) {
	for range count {
		s := &liveStream{cluster: c, hello: ingest.Hello{Stream: fmt.Sprint("stream", len(c.streams)), State: ingest.ResumeState{Session: 1}}}
		c.streams = append(c.streams, s)
		c.AfterFunc(c.DrawDuration(5*time.Second), func() {
			s.startedAt = c.Now()
			s.connectTo(node)
			s.runEncoder()
		})
	}
}

func (s *liveStream) connectTo(node *limitedNode) {
	s.node, s.isResumed = node, false
	s.hello.Attempt++
	node.ownedCount++
	node.Run(func() { s.owner = node.engine.Ingest.Connect(s.hello, s) })
}

func (s *liveStream) runEncoder() {
	s.node.Env.Post(s.writeChunks)
	s.cluster.AfterFunc(chunkInterval, s.runEncoder)
}

func (s *liveStream) writeChunks() {
	for ; s.isResumed && s.getAge(s.written) >= 0 && s.written < s.hello.AckedOffset+windowChunkCount; s.written++ {
		s.owner.Write(protocol.NewChunk(s.written, []byte{1}))
	}
}

func (s *liveStream) getAge(offset protocol.Offset) time.Duration {
	return s.cluster.Now() - s.startedAt - time.Duration(offset)*chunkInterval
}

func (s *liveStream) Resume(state ingest.ResumeState, committed protocol.Offset) {
	s.hello.State, s.isResumed, s.written = state, true, committed
	s.Ack(committed)
}

func (s *liveStream) Ack(committed protocol.Offset) {
	for ; s.hello.AckedOffset < committed; s.hello.AckedOffset++ {
		s.cluster.ackDelays = append(s.cluster.ackDelays, s.getAge(s.hello.AckedOffset))
	}
	s.node.Env.Post(s.writeChunks)
}

func (s *liveStream) UpdateState(state ingest.ResumeState) { s.hello.State = state }
func (s *liveStream) Close(err error) {
	s.cluster.test.Errorf("%s was closed: %v", s.hello.Stream, err)
}

// killFirstRegion moves its streams to the two nearest regions.
func (c *limitedCluster) killFirstRegion() {
	regionSize := len(c.nodes) / regionCount
	for _, killed := range c.nodes[:regionSize] {
		killed.Crash()
		for _, node := range c.nodes[regionSize:] {
			node.Run(func() { node.engine.Peers.HandleDisconnect(killed.ID) })
		}
	}
	targets := slices.Concat(c.nodes[regionSize:2*regionSize], c.nodes[3*regionSize:4*regionSize])
	for index, stream := range c.streams {
		if !stream.node.IsRunning() {
			stream.connectTo(targets[index%len(targets)])
		}
	}
}

// measureAcks runs the cluster, and returns the p99 ack delay and the copies sent per acked chunk.
func (c *limitedCluster) measureAcks(duration time.Duration) (p99 time.Duration, sentRatio float64) {
	c.ackDelays, c.sentCount = nil, 0
	c.RunFor(duration)
	slices.Sort(c.ackDelays)
	return c.ackDelays[len(c.ackDelays)*99/100], float64(c.sentCount) / float64(len(c.ackDelays))
}

func TestCopiesMoveAwayFromSlowLinks(t *testing.T) {
	t.Parallel()
	c := startLimitedCluster(t, 1, 1)
	for _, node := range c.nodes {
		c.startStreams(node, 10)
	}
	for _, node := range c.nodes[3:7] {
		node.receiveCapacity = 16
	}
	c.RunFor(30 * time.Second)
	rollCount := c.GetCounter("baton_segment_rolls_total")
	p99, sentRatio := c.measureAcks(5 * time.Second)
	require.Less(t, p99, 150*time.Millisecond)
	require.InDelta(t, 2, sentRatio, 0.02)
	require.Less(t, rollCount, len(c.streams))
	require.Less(t, c.GetCounter("baton_segment_rolls_total")-rollCount, len(c.streams)/10)
}

func TestThirdCopiesYieldOnASlowUplinkAndReturn(t *testing.T) {
	t.Parallel()
	c := startLimitedCluster(t, 1, 1)
	c.startStreams(c.nodes[0], 40)
	c.nodes[0].sendCapacity = 60
	c.RunFor(15 * time.Second)
	p99, sentRatio := c.measureAcks(30 * time.Second)
	require.Less(t, p99, time.Second)
	require.Greater(t, sentRatio, 1.2)

	c.nodes[0].sendCapacity = 200
	c.RunFor(21 * time.Second)
	_, sentRatio = c.measureAcks(5 * time.Second)
	require.InDelta(t, 2, sentRatio, 0.02)

	// For over 40 s, the link lacked the capacity for 20 copies of 10 bytes per second.
	c.RunFor(time.Minute)
	require.Greater(t, c.GetCounter("baton_repaired_bytes_total"), 40*20*10)
	require.Zero(t, c.nodes[0].GetGauge("baton_under_replicated_segments"))
}

// Every append waits 3.5 s, which is more than a third copy may lag.
func TestSaturatedCommitPathCausesNoRepeatedResends(t *testing.T) {
	t.Parallel()
	c := startLimitedCluster(t, 1, 1)
	c.startStreams(c.nodes[0], 40)
	c.RunFor(6 * time.Second)
	c.nodes[0].sendCapacity = 16
	_, sentRatio := c.measureAcks(30 * time.Second)
	require.Less(t, sentRatio, 2.0)
}

// BenchmarkUnevenLinks has 30 nodes with a mean of 67 streams of 6 Mbps, that can receive 0.7 to
// 2.4 Gbit/s. Three copies use 78% of that, and 97% once a region is killed.
func BenchmarkUnevenLinks(b *testing.B) {
	means := map[string]float64{}
	for seed := range b.N {
		c := startLimitedCluster(b, uint64(seed), 2)
		for index, rank := range c.Random.Perm(len(c.nodes)) {
			c.nodes[index].receiveCapacity = 117 + rank*283/(len(c.nodes)-1)
			c.startStreams(c.nodes[index], 80-13*(index/2%3))
		}
		for _, phase := range []string{"start", "steady", "kill", "after"} {
			if phase == "kill" {
				c.killFirstRegion()
			}
			p99, sentRatio := c.measureAcks(10 * time.Second)
			means[phase+"-p99-ms"] += float64(p99.Milliseconds()) / float64(b.N)
			means[phase+"-sent/acked"] += sentRatio / float64(b.N)
		}
		means["rolls"] += float64(c.GetCounter("baton_segment_rolls_total")) / float64(b.N)
	}
	for unit, mean := range means {
		b.ReportMetric(mean, unit)
	}
}
