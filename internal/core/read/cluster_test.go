package read_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	streamName    = "news"
	chunkBytes    = 1000
	chunkInterval = 100 * time.Millisecond
	// maxLatency is half of the longest wide-area round trip.
	maxLatency = 60 * time.Millisecond
)

// cluster runs the engines of five sites, all maxLatency apart.
type cluster struct {
	*world.World
	t       *testing.T
	engines map[topology.NodeID]*engine.Engine
}

func startCluster(t *testing.T, nodesPerSite int) *cluster {
	return startClusterWithOptions(t, nodesPerSite, getDefaultOptions)
}

func startClusterWithOptions(t *testing.T, nodesPerSite int, newOptions func(*world.Node) engine.Options) *cluster {
	t.Parallel()
	return startSeededCluster(t, 1, nodesPerSite, newOptions)
}

func getDefaultOptions(*world.Node) engine.Options { return engine.DefaultOptions() }

func startSeededCluster(t *testing.T, seed uint64, nodesPerSite int, newOptions func(*world.Node) engine.Options) *cluster {
	c := &cluster{t: t, engines: map[topology.NodeID]*engine.Engine{}}
	c.World = world.NewStopped(world.Config{Seed: seed, Map: world.NewMap(5, nodesPerSite, 2), EncodeMessages: true, OnStart: func(node *world.Node) {
		started, err := engine.New(node.Env, node.Chunks, node.Registers, newOptions(node))
		require.NoError(t, err)
		c.engines[node.ID] = started
	}})
	c.Network.Latency = maxLatency
	for _, node := range c.Nodes {
		for _, neighbor := range c.listSiteNodes(node.Site) {
			c.Network.SetLatency(node.ID, neighbor, 100*time.Microsecond)
		}
		node.Start()
	}
	c.RunFor(5 * time.Second)
	return c
}

func (c *cluster) listSiteNodes(site string) (nodes []topology.NodeID) {
	for _, node := range c.Nodes {
		if node.Site == site {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// findSiteWithoutReplica returns the nodes of a site that holds no copy of segment.
func (c *cluster) findSiteWithoutReplica(segment *record.Descriptor) []topology.NodeID {
	hasReplica := map[string]bool{}
	for _, replica := range segment.Replicas {
		hasReplica[c.GetNode(replica.Node).Site] = true
	}
	for _, node := range c.Nodes {
		if !hasReplica[node.Site] {
			return c.listSiteNodes(node.Site)
		}
	}
	panic("every site has a replica")
}

// awaitResult runs start on a node, and the world until start's callback is called.
func awaitResult[T any](c *cluster, node topology.NodeID, start func(*engine.Engine, func(T, error))) (result T, err error) {
	isDone := false
	c.GetNode(node).Run(func() {
		start(c.engines[node], func(value T, failure error) { result, err, isDone = value, failure, true })
	})
	require.True(c.t, c.RunUntil(30*time.Second, func() bool { return isDone }), "no callback")
	return result, err
}

func (c *cluster) changeStream(change func(*ingest.Service, string, protocol.Epoch, func(error))) {
	_, err := awaitResult(c, "e/1", func(e *engine.Engine, done func(bool, error)) {
		change(e.Ingest, streamName, 0, func(err error) { done(true, err) })
	})
	require.NoError(c.t, err)
}

func isEgressPacket(packet world.Packet) bool {
	kind := packet.Message.Route().Kind
	return kind >= 100 && kind < 120
}

// countWideAreaBytes returns a live count of the payload that readers receive from other sites, by site.
func (c *cluster) countWideAreaBytes() map[string]int {
	bytesBySite := map[string]int{}
	c.Network.Filter = func(packet world.Packet) world.Action {
		site := c.GetNode(packet.To).Site
		if message, hasPayload := packet.Message.(env.PayloadMessage); hasPayload && isEgressPacket(packet) && site != c.GetNode(packet.From.Node).Site {
			bytesBySite[site] += message.CountPayloadBytes()
		}
		return world.Deliver
	}
	return bytesBySite
}

func newChunk(offset protocol.Offset) protocol.Chunk {
	payload := make([]byte, chunkBytes)
	binary.BigEndian.PutUint64(payload, uint64(offset))
	return protocol.NewChunk(offset, payload)
}

// publisher is one session. While isGenerating, it sends a chunk every chunkInterval.
type publisher struct {
	cluster      *cluster
	stream       string
	state        ingest.ResumeState
	attempt      uint32
	connection   *connection
	isGenerating bool
	acked        protocol.Offset
	ackTimes     map[protocol.Offset]time.Duration
}

type connection struct {
	publisher  *publisher
	node       *world.Node
	owner      *ingest.Owner
	nextOffset protocol.Offset
	isOpen     bool
}

func (c *cluster) startPublisher(node topology.NodeID, stream string) *publisher {
	state, err := awaitResult(c, node, func(e *engine.Engine, done func(ingest.ResumeState, error)) {
		e.Ingest.CreateSession(stream, func(state ingest.ResumeState, _ record.Record, err error) { done(state, err) })
	})
	require.NoError(c.t, err)
	p := &publisher{cluster: c, stream: stream, state: state, isGenerating: true, ackTimes: map[protocol.Offset]time.Duration{}}
	p.connectTo(node)
	p.generateChunk()
	return p
}

func (p *publisher) connectTo(node topology.NodeID) {
	p.attempt++
	opened := &connection{publisher: p, node: p.cluster.GetNode(node)}
	p.connection = opened
	opened.node.Run(func() {
		opened.owner = p.cluster.engines[node].Ingest.Connect(ingest.Hello{Stream: p.stream, State: p.state, Attempt: p.attempt, AckedOffset: p.acked}, opened)
	})
	require.True(p.cluster.t, p.cluster.RunUntil(2*time.Second, func() bool { return opened.isOpen }), "no Resume from %s", node)
}

func (p *publisher) generateChunk() {
	if current := p.connection; p.isGenerating && current.isOpen {
		chunk := newChunk(current.nextOffset)
		current.nextOffset = chunk.End()
		current.node.Run(func() { current.owner.Write(chunk) })
	}
	p.cluster.AfterFunc(chunkInterval, p.generateChunk)
}

// stopGenerating returns in the event that acks the last chunk.
func (p *publisher) stopGenerating() {
	p.isGenerating = false
	require.True(p.cluster.t, p.cluster.RunUntil(2*time.Second, func() bool { return p.acked >= p.connection.nextOffset }))
}

func (p *publisher) endStream() {
	p.stopGenerating()
	p.connection.node.Run(p.connection.owner.End)
	require.True(p.cluster.t, p.cluster.RunUntil(2*time.Second, func() bool { return !p.connection.isOpen }))
}

func (c *connection) Resume(state ingest.ResumeState, committed protocol.Offset) {
	c.isOpen, c.nextOffset = true, committed
	c.UpdateState(state)
	c.Ack(committed)
}

func (c *connection) Ack(committed protocol.Offset) {
	for p := c.publisher; p.acked < committed; p.acked += chunkBytes {
		p.ackTimes[p.acked] = p.cluster.Now()
	}
}

func (c *connection) UpdateState(state ingest.ResumeState) {
	if c.publisher.connection == c {
		c.publisher.state = state
	}
}

func (c *connection) Close(error) { c.isOpen = false }

// reader reads streamName until its first error, and checks every chunk.
type reader struct {
	offset       protocol.Offset
	receiveTimes map[protocol.Offset]time.Duration
	err          error
	isPrefix     bool
	// broadcastOffset is that of a following reader.
	broadcastOffset protocol.Offset
}

func (c *cluster) startReader(node topology.NodeID, from protocol.Offset, follow bool) *reader {
	r := &reader{offset: from, receiveTimes: map[protocol.Offset]time.Duration{}}
	service := c.engines[node].Reads
	c.GetNode(node).Run(func() {
		service.OpenRead(streamName, from, follow, func(extent read.Extent, err error) {
			r.err, r.isPrefix, r.broadcastOffset = err, extent.IsPrefix, extent.BroadcastOffset
			c.continueReading(service, r, extent.End)
		})
	})
	return r
}

func (c *cluster) continueReading(service *read.Service, r *reader, end protocol.Offset) {
	if r.err != nil {
		return
	}
	if r.isPrefix && r.offset == end {
		service.ResolveEnd(streamName, r.offset, func(end protocol.Offset, err error) {
			r.err, r.isPrefix = err, false
			c.continueReading(service, r, end)
		})
		return
	}
	handleChunks := func(chunks []protocol.Chunk, err error) {
		for _, chunk := range chunks {
			require.Equal(c.t, newChunk(r.offset-r.offset%chunkBytes).Payload, chunk.Payload)
			r.receiveTimes[chunk.Offset], r.offset = c.Now(), chunk.End()
		}
		if err != nil {
			r.err = err
		}
		c.continueReading(service, r, end)
	}
	if end == read.NoEnd {
		service.FollowBroadcast(streamName, r.offset, r.broadcastOffset, handleChunks)
	} else {
		service.Read(streamName, r.offset, end, handleChunks)
	}
}

// readToEnd reads without follow.
func (c *cluster) readToEnd(node topology.NodeID, from protocol.Offset) *reader {
	r := c.startReader(node, from, false)
	c.waitUntilStopped(r)
	return r
}

func (c *cluster) waitUntilStopped(r *reader) {
	require.True(c.t, c.RunUntil(30*time.Second, func() bool { return r.err != nil }), "reader is at offset %d", r.offset)
}

// getMaxLag waits until the reader has every acked chunk, and returns its longest delay after an ack.
func (c *cluster) getMaxLag(p *publisher, r *reader) (maxLag time.Duration) {
	require.True(c.t, c.RunUntil(10*time.Second, func() bool { return r.offset >= p.acked }), "offset=%d, acked=%d, err=%v", r.offset, p.acked, r.err)
	for offset, ackTime := range p.ackTimes {
		maxLag = max(maxLag, r.receiveTimes[offset]-ackTime)
	}
	c.t.Logf("maximum read lag: %v", maxLag)
	return maxLag
}

var seedCount = flag.Uint64("seeds", 8, "number of seeds of each randomized test")

func runSeeds(t *testing.T, nodesPerSite int, test func(*testing.T, *cluster)) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, startSeededCluster(t, seed, nodesPerSite, getDefaultOptions))
		})
	}
}
