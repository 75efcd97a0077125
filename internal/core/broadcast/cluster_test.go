package broadcast_test

import (
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/localindex"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

type testCluster struct {
	*world.World
	t       *testing.T
	engines map[*world.Node]*engine.Engine
	// The receiver answers each request after receiverLatency.
	receiverLatency time.Duration
	// answerEvent, if not nil, replaces that.
	answerEvent  func(event protocol.Event) (latency time.Duration, err error)
	requestCount int
	eventIDs     map[string]bool
}

type testReceiver struct {
	*testCluster
	env *env.Env
}

func (r testReceiver) SendEvent(event protocol.Event, done func(error)) {
	r.eventIDs[event.ID] = true
	r.requestCount++
	latency, err := r.receiverLatency, error(nil)
	if r.answerEvent != nil {
		latency, err = r.answerEvent(event)
	}
	r.env.AfterFunc(latency, func() { done(err) })
}

func newCluster(t *testing.T, siteCount int, hasReceiver bool) *testCluster {
	c := &testCluster{t: t, eventIDs: map[string]bool{}, engines: map[*world.Node]*engine.Engine{}}
	c.World = world.New(world.Config{Seed: 1, Map: world.NewMap(siteCount, 1, 8), EncodeMessages: true, OnStart: func(node *world.Node) {
		options := engine.DefaultOptions()
		if hasReceiver {
			options.Receiver = testReceiver{c, node.Env}
		}
		started, err := engine.New(node.Env, node.Chunks, node.Registers, options)
		require.NoError(t, err)
		c.engines[node] = started
	}})
	c.RunFor(2 * time.Second)
	return c
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(3*time.Minute, condition))
}

// runOperation runs start on the first node, and waits for its success.
func (c *testCluster) runOperation(start func(*engine.Engine, func(error))) {
	c.t.Helper()
	isDone := false
	c.Nodes[0].Run(func() {
		start(c.engines[c.Nodes[0]], func(err error) {
			require.NoError(c.t, err)
			isDone = true
		})
	})
	c.waitUntil(func() bool { return isDone })
}

// importRegisters stores the registers of one stream on all its acceptors.
func (c *testCluster) importRegisters(registers ...lease.StoredRegister) {
	clusterMap, stream := c.Nodes[0].InitialMap, registers[0].Stream
	for _, id := range clusterMap.GetAcceptors(stream) {
		node := c.GetNode(id)
		node.Run(func() {
			require.NoError(c.t, lease.ImportRegisters(node.Env, node.Registers, clusterMap.GetShardIndex(stream), registers))
		})
	}
}

func (c *testCluster) importBroadcast(stream string, startedAt, endedAt int64) {
	history := record.History{Broadcasts: []record.Broadcast{{End: 1, StartedAt: startedAt, EndedAt: endedAt}}}
	stored := record.Record{Revision: record.Revision{Epoch: 1, Version: 1}, Ended: true, History: &history}
	c.importRegisters(lease.StoredRegister{Stream: stream, Promised: 1, Accepted: stored.Revision, Record: &stored})
}

func (c *testCluster) listAllPages(query broadcast.Query) (all []broadcast.Listed) {
	query.To, query.MaxCount = cmp.Or(query.To, math.MaxInt64), cmp.Or(query.MaxCount, 100)
	if query.Patterns == nil {
		query.Patterns = []string{"*"}
	}
	for isFirst := true; isFirst || query.After != (localindex.Position{}); isFirst = false {
		c.runOperation(func(e *engine.Engine, done func(error)) {
			e.Broadcasts.ListBroadcasts(query, func(page broadcast.Page, err error) {
				require.LessOrEqual(c.t, len(page.Broadcasts), query.MaxCount)
				all, query.After = append(all, page.Broadcasts...), page.Next
				done(err)
			})
		})
	}
	return all
}

// listKeys returns the entries of a node's register store whose keys start with prefix.
func (c *testCluster) listKeys(node *world.Node, prefix string) (entries []env.KeyValue) {
	isDone := false
	node.Run(func() {
		c.engines[node].Lease.ScanLocalKeys(prefix, prefix+"\xff", 1<<20, func(found []env.KeyValue, err error) { entries, isDone = found, err == nil })
	})
	c.waitUntil(func() bool { return isDone })
	return entries
}

// testEncoder sends one chunk on each connection.
type testEncoder struct {
	cluster *testCluster
	hello   ingest.Hello
	owner   *ingest.Owner
	// ackedAt is 0 until the chunk of the latest connection is acked.
	ackedAt time.Duration
	// resumeOffset is that of the latest Resume. The chunk that follows it starts at earlyEnd or later.
	resumeOffset, earlyEnd protocol.Offset
}

func (e *testEncoder) connect(node *world.Node) {
	e.hello.Attempt, e.ackedAt = e.hello.Attempt+1, 0
	node.Run(func() { e.owner = e.cluster.engines[node].Ingest.Connect(e.hello, e) })
}

func (e *testEncoder) Resume(state ingest.ResumeState, committed protocol.Offset) {
	e.hello.State, e.resumeOffset = state, committed
	e.owner.Write(protocol.NewChunk(max(committed, e.earlyEnd), make([]byte, 100)))
}

func (e *testEncoder) Ack(protocol.Offset)          { e.ackedAt = e.cluster.Now() }
func (*testEncoder) UpdateState(ingest.ResumeState) {}
func (*testEncoder) Close(error)                    {}

func (c *testCluster) newEncoder(stream string) *testEncoder {
	encoder := &testEncoder{cluster: c, hello: ingest.Hello{Stream: stream}}
	c.runOperation(func(e *engine.Engine, done func(error)) {
		e.Ingest.CreateSession(stream, func(state ingest.ResumeState, _ record.Record, err error) {
			encoder.hello.State = state
			done(err)
		})
	})
	return encoder
}

func (c *testCluster) publishBroadcast(stream string) {
	encoder := c.newEncoder(stream)
	encoder.connect(c.Nodes[0])
	c.waitUntil(func() bool { return encoder.ackedAt != 0 })
	c.Nodes[0].Run(func() { encoder.owner.End() })
	c.RunFor(100 * time.Millisecond)
}
