package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	// singleFaultInterval selects the seeds that also get a singleFaultRun.
	singleFaultInterval = 16
	accessLatency       = 20 * time.Millisecond
	liveChunkInterval   = 100 * time.Millisecond
	// singleFaultDuration exceeds maxResumeTime plus maxReadLag.
	singleFaultDuration = 6 * time.Second
)

// singleFault affects a node, a site or a region.
type singleFault struct {
	name   string
	inject func(r *singleFaultRun, node *world.Node)
}

var singleFaults = []singleFault{
	{"crash", func(r *singleFaultRun, node *world.Node) { r.crashNode(node); r.resetConnections(node) }},
	{"power loss", func(_ *singleFaultRun, node *world.Node) { node.Crash() }},
	{"pause", func(_ *singleFaultRun, node *world.Node) { node.Pause() }},
	{"partition from all", func(r *singleFaultRun, node *world.Node) { r.blockPeers(node, true, true); r.cutClients(node) }},
	{"partition from clients", (*singleFaultRun).cutClients},
	{"partition from nodes", func(r *singleFaultRun, node *world.Node) { r.blockPeers(node, true, true) }},
	{"outbound partition", func(r *singleFaultRun, node *world.Node) { r.blockPeers(node, true, false) }},
	{"inbound partition", func(r *singleFaultRun, node *world.Node) { r.blockPeers(node, false, true) }},
	{"slow disk", func(_ *singleFaultRun, node *world.Node) {
		node.Disk.ChunkSyncLatency, node.Disk.RegisterSyncLatency = 800*time.Millisecond, 800*time.Millisecond
	}},
}

// singleFaultRun applies the time limits of promises 4 and 5 while one fault lasts. Each of five
// regions has a live publisher, whose every chunk must be acked within maxResumeTime, detection included.
type singleFaultRun struct {
	*Cluster
	// latencies holds the one-way delay between regions.
	latencies        map[[2]string]time.Duration
	failed           []*world.Node
	isCutFromClients map[*world.Node]bool
	clients          []*standbyClient
	// These are the highest so far, from the time at which a chunk was produced.
	maxAckDelay, maxReadDelay time.Duration
}

func runSingleFault(seed uint64, trace io.Writer) {
	r := newSingleFaultRun(seed, trace)
	r.injectFault(drawElement(r.Random, singleFaults...))
}

// newSingleFaultRun returns a cluster in steady state, and draws the nodes that are to fail.
func newSingleFaultRun(seed uint64, trace io.Writer) *singleFaultRun {
	const regionCount = 5
	random := rand.New(rand.NewPCG(seed, 2))
	layout := scenario{regionCount: regionCount}
	var nodes []topology.Node
	for siteIndex := range regionCount + random.IntN(3) {
		nodes = append(nodes, layout.describeNode(siteIndex, 1))
	}
	nodes = append(nodes, layout.describeNode(0, 2))
	r := &singleFaultRun{latencies: map[[2]string]time.Duration{}, isCutFromClients: map[*world.Node]bool{}}
	r.Cluster = NewCluster(ClusterConfig{Seed: seed, Map: topology.NewMap(nodes, 3), Options: engine.DefaultOptions(), HasLinkEvents: true, Trace: trace})
	r.Tracef("phase: single fault")
	r.drawGeography()
	first := r.Nodes[0]
	r.failed = drawElement(r.Random, []*world.Node{first}, r.listSiteNodes(first.Site), r.listRegionNodes(first.Region))
	r.RunFor(2 * time.Second)
	survivors := r.selectNodes(func(node *world.Node) bool { return !slices.Contains(r.failed, node) })
	for index, home := range r.Nodes[:regionCount] {
		r.RunFor(r.DrawDuration(liveChunkInterval))
		r.startStream(fmt.Sprintf("live%d", index), home, drawElement(r.Random, survivors...))
	}
	r.RunFor(2*time.Second + r.DrawDuration(time.Second))
	return r
}

// drawGeography gives regions round trips of 20 to 120 ms, and the sites of one region 20 ms.
func (r *singleFaultRun) drawGeography() {
	for _, a := range r.Nodes {
		r.latencies[[2]string{a.Region, a.Region}] = 10 * time.Millisecond
		for _, b := range r.Nodes {
			if r.latencies[[2]string{a.Region, b.Region}] == 0 {
				latency := 10*time.Millisecond + r.DrawDuration(50*time.Millisecond)
				r.latencies[[2]string{a.Region, b.Region}], r.latencies[[2]string{b.Region, a.Region}] = latency, latency
			}
			r.Network.SetLatency(a.ID, b.ID, r.getAccessLatency(a, b)-accessLatency)
		}
	}
}

func (r *singleFaultRun) getAccessLatency(home, node *world.Node) time.Duration {
	if home.Site == node.Site {
		return accessLatency + 100*time.Microsecond
	}
	return accessLatency + r.latencies[[2]string{home.Region, node.Region}]
}

// injectFault also checks that no client of a healthy node moves.
func (r *singleFaultRun) injectFault(fault singleFault) {
	r.Tracef("fault: %s of %d nodes", fault.name, len(r.failed))
	for _, node := range r.failed {
		fault.inject(r, node)
	}
	r.RunFor(singleFaultDuration)
	for _, client := range r.clients {
		if client.moveCount > 0 && !slices.Contains(r.failed, client.home) {
			oracle.Failf(oracle.Resumption, "stream %q left the healthy node %s during a %s", client.stream.Name, client.home.ID, fault.name)
		}
	}
}

func (r *singleFaultRun) blockPeers(node *world.Node, isOutbound, isInbound bool) {
	for _, peer := range r.Nodes {
		if isOutbound && !slices.Contains(r.failed, peer) {
			r.Network.Block(node.ID, peer.ID)
		}
		if isInbound && !slices.Contains(r.failed, peer) {
			r.Network.Block(peer.ID, node.ID)
		}
	}
}

func (r *singleFaultRun) cutClients(node *world.Node) {
	r.isCutFromClients[node] = true
	for _, client := range r.clients {
		if current := client.connection; current.node == node {
			current.isStalled, current.isAbandoned = true, true
		}
	}
}

func (r *singleFaultRun) resetConnections(node *world.Node) {
	for _, client := range r.clients {
		if current := client.connection; current.node == node {
			current.sendReply(func() { current.handleClose(io.ErrUnexpectedEOF) })
		}
	}
}

// liveStream measures the delays of one stream.
type liveStream struct {
	*standbyClient
	// producedAt holds the time of each chunk.
	producedAt            []time.Duration
	ackedCount, readCount int
}

func (r *singleFaultRun) startStream(name string, home, readerNode *world.Node) {
	s := &liveStream{standbyClient: &standbyClient{encoder: encoder{cluster: r.Cluster, stream: r.oracle.GetStream(name)}, run: r, home: home}}
	s.onAck, r.clients = s.recordAcks, append(r.clients, s.standbyClient)
	s.moveTo(home)
	isReached := r.RunUntil(maxResumeTime, func() bool { return s.hasResumed })
	if !isReached {
		oracle.Failf(oracle.Resumption, "stream %q did not start within %v", name, maxResumeTime)
	}
	s.handleTick()
	s.followStream(readerNode)
}

func (s *liveStream) handleTick() {
	now := s.run.Now()
	s.produceChunk(drawElement(s.run.Random, 100, 12_000)) // The latter exceeds a fence reply's inline tail.
	s.producedAt = append(s.producedAt, now)
	s.connection.flush()
	if producedAt := s.producedAt[s.ackedCount]; now-producedAt > maxResumeTime {
		oracle.Failf(oracle.Resumption, "stream %q: the chunk of %v has no ack after %v of a single fault", s.stream.Name, producedAt, maxResumeTime)
	}
	if offset, acked := s.chunks[s.readCount].Offset, s.stream.GetAckedOffsetAt(now-maxReadLag); offset < acked {
		oracle.Failf(oracle.CommittedReads, "stream %q: the reader is at offset %d during a single fault, but %d was acked %v ago", s.stream.Name, offset, acked, maxReadLag)
	}
	s.run.AfterFunc(liveChunkInterval, s.handleTick)
}

func (s *liveStream) recordAcks() {
	for ; s.ackedCount < len(s.chunks) && s.chunks[s.ackedCount].End() <= s.acked; s.ackedCount++ {
		s.run.maxAckDelay = max(s.run.maxAckDelay, s.run.Now()-s.producedAt[s.ackedCount])
	}
}

func (s *liveStream) followStream(node *world.Node) {
	var offset protocol.Offset
	if s.readCount > 0 {
		offset = s.chunks[s.readCount-1].End()
	}
	s.run.readChunks(node, s.stream, offset, read.NoEnd, func(chunks []protocol.Chunk, _ error) {
		if len(chunks) > 0 {
			s.run.maxReadDelay = max(s.run.maxReadDelay, s.run.Now()+accessLatency-s.producedAt[s.readCount])
		}
		s.readCount += len(chunks)
		s.run.AfterFunc(time.Millisecond, func() { s.followStream(node) })
	})
}
