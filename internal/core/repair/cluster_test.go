package repair_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/node/archive/fakearchive"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	stream       = "news"
	chunkBytes   = 100
	segmentBytes = 4 * chunkBytes
)

type testCluster struct {
	*world.World
	t       *testing.T
	options engine.Options
	// overrides change the options of single nodes at their next start.
	overrides map[topology.NodeID]func(*engine.Options)
	// store is nil in a cluster without an archive.
	store     *fakearchive.Store
	engines   map[*world.Node]*engine.Engine
	published []byte
	// owner and encoder are those of the latest openSegment.
	owner   *ingest.Owner
	encoder *testEncoder
	// unreadableNode fails every read of a payload until it stores chunks again. It may be nil.
	unreadableNode *world.Node
	// stalledNode reports a stalled disk. It may be nil.
	stalledNode *world.Node
	// reportsFullDisks makes every disk report itself full, and still take appends.
	reportsFullDisks bool
	// release4Node reports topology.Release4 at every start. It may be "".
	release4Node topology.NodeID
}

var errUnreadable = errors.New("structure needs cleaning")

// faultyStore implements testCluster.unreadableNode, with an error of which the index knows nothing.
type faultyStore struct {
	env.ChunkStore
	cluster *testCluster
	node    *world.Node
}

func (s faultyStore) GetHealth() env.DiskHealth {
	if s.cluster.stalledNode == s.node {
		return env.DiskHealth{Failed: true, IsStalled: true}
	}
	health := s.ChunkStore.GetHealth()
	health.Full = health.Full || s.cluster.reportsFullDisks
	return health
}

func (s faultyStore) Read(key record.SegmentKey, from, end protocol.Offset, maxBytes int, done func([]protocol.Chunk, error)) {
	if s.cluster.unreadableNode == s.node {
		s.node.Env.Post(func() { done(nil, errUnreadable) })
		return
	}
	s.ChunkStore.Read(key, from, end, maxBytes, done)
}

func (s faultyStore) ReadUncached(key record.SegmentKey, from, end protocol.Offset, maxBytes int, done func([]protocol.Chunk, error)) {
	if s.cluster.unreadableNode == s.node {
		s.Read(key, from, end, maxBytes, done)
		return
	}
	s.ChunkStore.ReadUncached(key, from, end, maxBytes, done)
}

func (s faultyStore) FindEnd(key record.SegmentKey, start protocol.Offset, verify bool, done func(protocol.Offset, error)) {
	if verify && s.cluster.unreadableNode == s.node {
		s.node.Env.Post(func() { done(start, errUnreadable) })
		return
	}
	s.ChunkStore.FindEnd(key, start, verify, done)
}

func (s faultyStore) Append(key record.SegmentKey, chunks []protocol.Chunk, done func(error)) {
	if s.cluster.unreadableNode == s.node {
		s.cluster.unreadableNode = nil
	}
	s.ChunkStore.Append(key, chunks, done)
}

func newCluster(t *testing.T, edits ...func(*testCluster)) *testCluster {
	return newClusterWithMap(t, world.NewMap(5, 1, 2), edits...)
}

func newClusterWithMap(t *testing.T, clusterMap *topology.Map, edits ...func(*testCluster)) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, options: engine.DefaultOptions(), engines: map[*world.Node]*engine.Engine{}}
	c.options.Repair.BroadcastTimeout = 24 * time.Hour // publishSegments leaves the stream disconnected.
	for _, edit := range edits {
		edit(c)
	}
	c.World = world.New(world.Config{Seed: 1, Map: clusterMap, EncodeMessages: true, OnStart: func(node *world.Node) {
		if node.ID == c.release4Node {
			node.Env.Router.Release = topology.Release4
		}
		options := c.options
		if c.store != nil {
			options.Archive = c.store.NewArchive(node.Env, node.Chunks)
		}
		if override := c.overrides[node.ID]; override != nil {
			override(&options)
		}
		started, err := engine.New(node.Env, faultyStore{node.Chunks, c, node}, node.Registers, options)
		require.NoError(t, err)
		c.engines[node] = started
	}})
	c.RunFor(2 * time.Minute) // The first sweeps must not hide a missing trigger.
	return c
}

func withOptions(edit func(*repair.Options)) func(*testCluster) {
	return func(c *testCluster) { edit(&c.options.Repair) }
}

func withArchive(survivesSiteLoss bool) func(*testCluster) {
	return func(c *testCluster) {
		c.store, c.options.Repair.ArchiveSurvivesSiteLoss = &fakearchive.Store{}, survivesSiteLoss
	}
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	for deadline := c.Now() + 8*time.Minute; !condition(); c.RunFor(100 * time.Millisecond) {
		require.Less(c.t, c.Now(), deadline, "condition is still false")
	}
}

func (c *testCluster) getRunningNode() *world.Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, (*world.Node).IsRunning)]
}

func awaitResult[T any](c *testCluster, start func(*engine.Engine, func(T, error))) (result T, err error) {
	node, isDone := c.getRunningNode(), false
	node.Run(func() {
		start(c.engines[node], func(value T, failure error) { result, err, isDone = value, failure, true })
	})
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return isDone }))
	return result, err
}

func (c *testCluster) runOperation(start func(*engine.Engine, func(error))) {
	c.t.Helper()
	_, err := awaitResult(c, func(e *engine.Engine, done func(bool, error)) { start(e, func(err error) { done(true, err) }) })
	require.NoError(c.t, err)
}

type testEncoder struct {
	isResumed bool
	acked     protocol.Offset
	state     ingest.ResumeState
}

func (e *testEncoder) Resume(state ingest.ResumeState, _ protocol.Offset) {
	e.isResumed, e.state = true, state
}
func (e *testEncoder) Ack(committed protocol.Offset) { e.acked = committed }
func (*testEncoder) UpdateState(ingest.ResumeState)  {}
func (*testEncoder) Close(error)                     {}

// openSegment commits segmentBytes in a new session, and leaves its segment open.
func (c *testCluster) openSegment(attributes record.SessionAttributes) (disconnect func()) {
	state, err := awaitResult(c, func(e *engine.Engine, done func(ingest.ResumeState, error)) {
		e.Ingest.CreateSession(stream, func(state ingest.ResumeState, _ record.Record, err error) { done(state, err) })
	})
	require.NoError(c.t, err)
	node, encoder := c.getRunningNode(), &testEncoder{}
	var owner *ingest.Owner
	node.Run(func() {
		owner = c.engines[node].Ingest.Connect(ingest.Hello{Stream: stream, State: state, Attempt: 1, Attributes: attributes}, encoder)
	})
	c.owner, c.encoder = owner, encoder
	c.waitUntil(func() bool { return encoder.isResumed })
	for range segmentBytes / chunkBytes {
		chunk := protocol.NewChunk(protocol.Offset(len(c.published)), fmt.Appendf(nil, "%*d", chunkBytes, len(c.published)))
		c.published = append(c.published, chunk.Payload...)
		node.Run(func() { owner.Write(chunk) })
	}
	c.waitUntil(func() bool { return int(encoder.acked) == len(c.published) })
	return func() { node.Run(owner.Disconnect) }
}

func (c *testCluster) publishSegments(segmentCount int) (last record.Descriptor) {
	for range segmentCount {
		c.openSegment(record.SessionAttributes{})()
		c.waitUntil(func() bool { return c.readRecord().Open == nil })
	}
	sealed := c.readRecord().Sealed
	return sealed[len(sealed)-1]
}

// readRecord has no side effect, unlike a read of the stream.
func (c *testCluster) readRecord() record.Record {
	snapshot, err := awaitResult(c, func(e *engine.Engine, done func(lease.Snapshot, error)) { e.Lease.Read(stream, done) })
	require.NoError(c.t, err)
	return snapshot.Record
}

func (c *testCluster) listDescriptors() []record.Descriptor {
	page, err := awaitResult(c, func(e *engine.Engine, done func([]record.Descriptor, error)) {
		e.Lease.ListDescriptors(stream, 0, 1000, done)
	})
	require.NoError(c.t, err)
	return page
}

func (c *testCluster) readStream(from protocol.Offset) (data []byte, err error) {
	for {
		chunks, err := awaitResult(c, func(e *engine.Engine, done func([]protocol.Chunk, error)) {
			e.Reads.Read(stream, from, protocol.Offset(len(c.published)), done)
		})
		if errors.Is(err, io.EOF) {
			return data, nil
		} else if err != nil {
			return nil, err
		}
		for _, chunk := range chunks {
			data, from = append(data, chunk.Payload...), chunk.End()
		}
	}
}

func (c *testCluster) requireReadable(from protocol.Offset) {
	c.t.Helper()
	data, err := c.readStream(from)
	require.NoError(c.t, err)
	require.Equal(c.t, c.published[from:], data)
}

func getKey(sealed record.Descriptor) record.SegmentKey {
	return record.SegmentKey{Stream: stream, ID: sealed.ID}
}

// hasCopies reports whether each segment lists exactly copyCount running nodes, with intact copies in distinct regions.
func (c *testCluster) hasCopies(copyCount int) bool {
	descriptors := c.listDescriptors()
	for _, sealed := range descriptors {
		regions := map[string]bool{}
		for _, replica := range sealed.Replicas {
			if node := c.GetNode(replica.Node); node.IsRunning() && protocol.CountPayloadBytes(node.Disk.ListChunks(getKey(sealed))) >= int(sealed.End-sealed.Start) {
				regions[node.Region] = true
			}
		}
		if len(regions) != copyCount || len(sealed.Replicas) != copyCount {
			return false
		}
	}
	return len(descriptors) > 0 && int(descriptors[len(descriptors)-1].End) == len(c.published)
}

func (c *testCluster) waitForCopies(copyCount int) {
	c.t.Helper()
	c.waitUntil(func() bool { return c.hasCopies(copyCount) })
}

func (c *testCluster) countStoredCopies() (copyCount int) {
	for _, node := range c.Nodes {
		copyCount += len(node.Disk.ListSegments())
	}
	return copyCount
}

func (c *testCluster) waitForStoredCopies(expectedCount int) {
	c.t.Helper()
	c.waitUntil(func() bool { return c.countStoredCopies() == expectedCount })
}

func (c *testCluster) sumGauge(name string) (total float64) {
	for _, node := range c.Nodes {
		if node.IsRunning() {
			total += node.GetGauge(name)
		}
	}
	return total
}

func (c *testCluster) waitForGauge(name string, expected float64) {
	c.t.Helper()
	c.waitUntil(func() bool { return c.sumGauge(name) == expected })
}

func wipeNode(node *world.Node) {
	node.Crash()
	node.Disk.Wipe()
	node.Start()
}

func hasType(packet world.Packet, typeName string) bool {
	return fmt.Sprintf("%T", packet.Message) == typeName
}

func (c *testCluster) filterPackets(action world.Action, isSelected func(world.Packet) bool) {
	c.Network.Filter = func(packet world.Packet) world.Action {
		if isSelected(packet) {
			return action
		}
		return world.Deliver
	}
}
