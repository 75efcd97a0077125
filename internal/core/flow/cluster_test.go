package flow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// A stream has 6 Mbps, and a capacity is a number of such streams.
const (
	streamRate    = flow.AssumedBitrate
	chunkInterval = 100 * time.Millisecond
	// windowBytes is the limit of package publish on a connection's unacked bytes.
	windowBytes = 2 << 20
	regionCount = 5
)

var (
	regionRoundTripsMs = [regionCount][regionCount]time.Duration{
		{20, 80, 100, 80, 120}, {80, 20, 40, 100, 100}, {100, 40, 20, 110, 60}, {80, 100, 110, 20, 90}, {120, 100, 60, 90, 20},
	}
	// Every 20th chunk is a keyframe of five times the size.
	deltaChunk, keyframeChunk = protocol.NewChunk(0, make([]byte, 62_500)), protocol.NewChunk(0, make([]byte, 312_500))
)

type cluster struct {
	*world.World
	test    testing.TB
	engines map[*world.Node]*engine.Engine
	streams streamGroup

	// These cover the time since the last measureAcks began.
	ackDelays             []time.Duration
	sentBytes, ackedBytes int
}

// startCluster starts nodes with unlimited links and disks. Site i is in region i / sitesPerRegion.
func startCluster(test testing.TB, seed uint64, siteCount, sitesPerRegion, nodesPerSite int, getRoundTrip func(regionA, regionB byte) time.Duration) *cluster {
	var nodes []topology.Node
	for index := range siteCount * nodesPerSite {
		site := fmt.Sprintf("%c%d", 'a'+index/nodesPerSite/sitesPerRegion, index/nodesPerSite%sitesPerRegion)
		nodes = append(nodes, topology.Node{ID: topology.NodeID(fmt.Sprint(site, "/", index%nodesPerSite)), Site: site, Region: site[:1]})
	}
	c := &cluster{test: test, engines: map[*world.Node]*engine.Engine{}}
	c.World = world.NewStopped(world.Config{Seed: seed, Map: topology.NewMap(nodes, 16), OnStart: func(node *world.Node) {
		var err error
		c.engines[node], err = engine.New(node.Env, node.Chunks, node.Registers, engine.DefaultOptions())
		require.NoError(test, err)
	}})
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			c.Network.SetLatency(from.ID, to.ID, getRoundTrip(from.Region[0]-'a', to.Region[0]-'a')/2)
		}
		from.Start()
	}
	c.RunFor(5 * time.Second)
	c.Network.Filter = func(packet world.Packet) world.Action {
		if message, isAppend := packet.Message.(*segment.Append); isAppend {
			c.sentBytes += message.CountPayloadBytes()
		}
		return world.Deliver
	}
	return c
}

func startRegions(test testing.TB, seed uint64, nodesPerSite int) *cluster {
	return startCluster(test, seed, 3*regionCount, 3, nodesPerSite, func(a, b byte) time.Duration { return regionRoundTripsMs[a][b] * time.Millisecond })
}

// startThreeSites returns a cluster in which every disk has a copy of every stream.
func startThreeSites(t *testing.T, diskCapacity int, roundTrip time.Duration) *cluster {
	t.Parallel()
	c := startCluster(t, 1, 3, 1, 1, func(byte, byte) time.Duration { return roundTrip })
	for _, node := range c.Nodes {
		node.Disk.WriteBandwidth.BytesPerSecond = diskCapacity * streamRate
	}
	return c
}

func (c *cluster) setSyncLatency(latency time.Duration, nodes ...*world.Node) {
	for _, node := range nodes {
		node.Disk.ChunkSyncLatency, node.Disk.RegisterSyncLatency = latency, latency
	}
}

// measureAcks runs the cluster, and returns the p99 ack delay and the bytes sent per acked byte.
func (c *cluster) measureAcks(duration time.Duration) (p99 time.Duration, sentRatio float64) {
	c.ackDelays, c.sentBytes, c.ackedBytes = nil, 0, 0
	c.RunFor(duration)
	slices.Sort(c.ackDelays)
	return c.ackDelays[len(c.ackDelays)*99/100], float64(c.sentBytes) / float64(c.ackedBytes)
}

// getMeanCopyLag returns the bytes that lack a third copy, as a duration of all open streams.
func (c *cluster) getMeanCopyLag() time.Duration {
	trailingBytes := 0.0
	for _, node := range c.Nodes {
		if node.IsRunning() {
			trailingBytes += node.GetGauge("baton_trailing_bytes")
		}
	}
	return time.Duration(trailingBytes / streamRate / float64(len(c.streams.listOpen())) * float64(time.Second))
}

// killFirstRegion moves its streams to the two nearest regions, by their free bandwidth,
// after the time to detect its failure.
func (c *cluster) killFirstRegion() {
	regionSize := len(c.Nodes) / regionCount
	for _, killed := range c.Nodes[:regionSize] {
		killed.Crash()
	}
	targets := slices.Concat(c.Nodes[regionSize:2*regionSize], c.Nodes[3*regionSize:4*regionSize])
	addedRates := map[*world.Node]int{}
	getFreeRate := func(node *world.Node) int { return node.ReceiveBandwidth.BytesPerSecond - 3*addedRates[node] }
	for _, stream := range c.streams.listOpen() {
		if !stream.node.IsRunning() {
			target := slices.MaxFunc(targets, func(a, b *world.Node) int { return getFreeRate(a) - getFreeRate(b) })
			addedRates[target] += streamRate
			c.AfterFunc(300*time.Millisecond, func() { stream.connectTo(target) })
		}
	}
}

// stream is an encoder. It implements ingest.Encoder.
type stream struct {
	cluster   *cluster
	node      *world.Node
	owner     *ingest.Owner
	hello     ingest.Hello
	isResumed bool
	startedAt time.Duration

	ackedCount, writtenCount int
	maxAckDelay              time.Duration
	err                      error
	connectedAt, closedAt    time.Duration
}

type streamGroup []*stream

// offerStreams starts count streams on node, one per interval. Each has been encoding for backlog.
func (c *cluster) offerStreams(node *world.Node, count int, interval, backlog time.Duration) (offered streamGroup) {
	for index := range count {
		s := &stream{cluster: c, node: node, hello: ingest.Hello{Stream: fmt.Sprint("stream", len(c.streams)), State: ingest.ResumeState{Session: 1}}}
		c.streams, offered = append(c.streams, s), append(offered, s)
		c.AfterFunc(time.Duration(index)*interval+c.DrawDuration(interval), func() {
			s.startedAt = c.Now() - backlog
			s.connectTo(node)
			s.runEncoder()
		})
	}
	return offered
}

// establishStreams spreads the keyframes of the streams evenly, and forgets the delays of their start.
func (c *cluster) establishStreams(node *world.Node, count int) streamGroup {
	established := c.offerStreams(node, count, 4*time.Second/time.Duration(count), 0)
	c.RunFor(8 * time.Second)
	require.Equal(c.test, count, len(established.listOpen()))
	established.resetAckDelays()
	return established
}

// recordStreams publishes count streams on the first node for duration, and ends them.
func (c *cluster) recordStreams(count int, duration time.Duration) {
	recorded := c.establishStreams(c.Nodes[0], count)
	c.RunFor(duration)
	for _, s := range recorded {
		s.isResumed = false
		s.node.Run(s.owner.End)
	}
	c.RunFor(time.Second)
}

func getChunk(sequence int) protocol.Chunk {
	chunk := deltaChunk
	if sequence%20 == 0 {
		chunk = keyframeChunk
	}
	chunk.Offset = protocol.Offset(sequence+(sequence+19)/20*4) * protocol.Offset(deltaChunk.Length)
	return chunk
}

func (s *stream) connectTo(node *world.Node) {
	s.node, s.isResumed, s.err, s.connectedAt = node, false, nil, s.cluster.Now()
	s.hello.Attempt++
	node.Run(func() { s.owner = s.cluster.engines[node].Ingest.Connect(s.hello, s) })
}

func (s *stream) runEncoder() {
	s.node.Env.Post(s.writeChunks)
	s.cluster.AfterFunc(chunkInterval, s.runEncoder)
}

func (s *stream) writeChunks() {
	for ; s.isResumed && s.getAge(s.writtenCount) >= 0 && getChunk(s.writtenCount).Offset < s.hello.AckedOffset+windowBytes; s.writtenCount++ {
		s.owner.Write(getChunk(s.writtenCount))
	}
}

func (s *stream) getAge(sequence int) time.Duration {
	return s.cluster.Now() - s.startedAt - time.Duration(sequence)*chunkInterval
}

func (s *stream) Resume(state ingest.ResumeState, committed protocol.Offset) {
	s.Ack(committed)
	s.hello.State, s.isResumed, s.writtenCount = state, true, s.ackedCount
}

func (s *stream) Ack(committed protocol.Offset) {
	for ; getChunk(s.ackedCount).Offset < committed; s.ackedCount++ {
		s.maxAckDelay = max(s.maxAckDelay, s.getAge(s.ackedCount))
		s.cluster.ackDelays = append(s.cluster.ackDelays, s.getAge(s.ackedCount))
	}
	s.cluster.ackedBytes += int(committed - s.hello.AckedOffset)
	s.hello.AckedOffset = committed
	s.node.Env.Post(s.writeChunks)
}

func (s *stream) UpdateState(state ingest.ResumeState) { s.hello.State = state }
func (s *stream) Close(err error)                      { s.err, s.isResumed, s.closedAt = err, false, s.cluster.Now() }

func (g streamGroup) listOpen() streamGroup {
	return slices.DeleteFunc(slices.Clone(g), func(s *stream) bool { return s.err != nil })
}

func (g streamGroup) resetAckDelays() {
	for _, s := range g {
		s.maxAckDelay = 0
	}
}

func (g streamGroup) getMaxBacklog() (backlog time.Duration) {
	for _, s := range g {
		backlog = max(backlog, s.getAge(s.ackedCount))
	}
	return backlog
}

// getMaxAckDelay counts a chunk without an ack at its age, so a closed stream fails any limit.
func (g streamGroup) getMaxAckDelay() time.Duration {
	delay := g.getMaxBacklog()
	for _, s := range g {
		delay = max(delay, s.maxAckDelay)
	}
	return delay
}

// getWorstDelayPercentiles returns the p50, p90 and p99, over the streams, of each one's worst ack delay.
func (g streamGroup) getWorstDelayPercentiles() [3]time.Duration {
	var delays []time.Duration
	for _, s := range g {
		delays = append(delays, s.maxAckDelay.Round(time.Millisecond))
	}
	slices.Sort(delays)
	return [3]time.Duration{delays[len(g)/2], delays[len(g)*9/10], delays[len(g)*99/100]}
}
