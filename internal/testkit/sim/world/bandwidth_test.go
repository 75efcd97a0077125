package world_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const megabyte = 1_000_000

type sizedMessage struct {
	lane      env.Lane
	byteCount int
	arrivedAt time.Duration
}

func (m *sizedMessage) Route() env.Route {
	if m == nil {
		return env.Route{Kind: 2}
	}
	return env.Route{Kind: 2, Lane: m.lane}
}

func (m *sizedMessage) CountPayloadBytes() int { return m.byteCount }

func newTriangle() (w *world.World, a, b, c *world.Node) {
	w = world.New(world.Config{Map: world.NewMap(3, 1, 1), OnStart: func(node *world.Node) {
		env.Handle(node.Env.Router, func(_ env.Sender, message *sizedMessage) { message.arrivedAt = w.Now() })
	}})
	w.Network.Latency = 0
	return w, w.Nodes[0], w.Nodes[1], w.Nodes[2]
}

func sendBytes(from, to *world.Node, lane env.Lane, byteCount int) *sizedMessage {
	message := &sizedMessage{lane: lane, byteCount: byteCount}
	from.Env.Router.Send(to.ID, message)
	return message
}

func TestLinksShareTheBandwidthOfANode(t *testing.T) {
	for name, test := range map[string]struct {
		limit func(w *world.World, a, b *world.Node)
		// expectedSeconds is for a megabyte from a to b, from a to c, and from c to b.
		expectedSeconds []float64
	}{
		"link":     {func(w *world.World, a, b *world.Node) { w.Network.SetBandwidth(a.ID, b.ID, megabyte) }, []float64{1, 0, 0}},
		"sender":   {func(_ *world.World, a, _ *world.Node) { a.SendBandwidth.BytesPerSecond = megabyte }, []float64{2, 2, 0}},
		"receiver": {func(_ *world.World, _, b *world.Node) { b.ReceiveBandwidth.BytesPerSecond = megabyte }, []float64{2, 0, 2}},
		"slow link leaves the rest to others": {func(w *world.World, a, b *world.Node) {
			a.SendBandwidth.BytesPerSecond = 10 * megabyte
			w.Network.SetBandwidth(a.ID, b.ID, megabyte)
		}, []float64{1, 1.0 / 9, 0}},
	} {
		w, a, b, c := newTriangle()
		test.limit(w, a, b)
		messages := []*sizedMessage{sendBytes(a, b, env.LaneBulk, megabyte), sendBytes(a, c, env.LaneBulk, megabyte), sendBytes(c, b, env.LaneBulk, megabyte)}
		w.RunFor(time.Minute)
		for index, message := range messages {
			require.InDelta(t, test.expectedSeconds[index], message.arrivedAt.Seconds(), 0.02, "%s: message %d", name, index)
		}
	}
}

func TestSmallMessageDoesNotWaitForTheBacklogOfAnotherLane(t *testing.T) {
	w, a, b, _ := newTriangle()
	a.SendBandwidth.BytesPerSecond = megabyte
	sendBytes(a, b, env.LaneBulk, megabyte)
	sameLane, otherLane := sendBytes(a, b, env.LaneBulk, 0), sendBytes(a, b, env.LaneControl, 0)
	w.RunFor(time.Minute)
	require.Greater(t, sameLane.arrivedAt, time.Second)
	require.InDelta(t, 5*time.Millisecond, otherLane.arrivedAt, float64(time.Millisecond))
}

func TestCrashLosesQueuedMessages(t *testing.T) {
	w, a, b, _ := newTriangle()
	a.SendBandwidth.BytesPerSecond = megabyte
	queued := sendBytes(a, b, env.LaneBulk, megabyte)
	w.RunFor(time.Second / 2)
	a.Restart()
	later := sendBytes(a, b, env.LaneBulk, megabyte)
	w.RunFor(time.Minute)
	require.Zero(t, queued.arrivedAt)
	require.InDelta(t, 1.5, later.arrivedAt.Seconds(), 0.02)
}

func TestDiskBandwidthQueuesAppendsAndReads(t *testing.T) {
	w, node, _, _ := newTriangle()
	node.Disk.WriteBandwidth.BytesPerSecond, node.Disk.ReadBandwidth.BytesPerSecond = megabyte, 2*megabyte
	var seconds []float64
	for index := range protocol.Offset(2) {
		chunks := []protocol.Chunk{protocol.NewChunk(index*megabyte, make([]byte, megabyte))}
		node.Chunks.Append(segmentKey, chunks, func(error) { seconds = append(seconds, w.Now().Seconds()) })
	}
	w.RunFor(10 * time.Second)
	for range 2 {
		node.Chunks.Read(segmentKey, 0, megabyte, megabyte, func([]protocol.Chunk, error) { seconds = append(seconds, w.Now().Seconds()) })
	}
	w.RunFor(10 * time.Second)
	require.Len(t, seconds, 4)
	require.InDeltaSlice(t, []float64{1, 2, 10.5, 11}, seconds, 0.01)
}

func TestDeviceQueuesTheAppendsReadsAndRegisterWritesOfSeveralDisks(t *testing.T) {
	w, first, second, _ := newTriangle()
	chunks := []protocol.Chunk{protocol.NewChunk(0, make([]byte, megabyte))}
	second.Chunks.Append(segmentKey, chunks, func(error) {})
	w.RunFor(time.Second)
	first.Disk.Device = &world.Bandwidth{BytesPerSecond: megabyte}
	second.Disk.Device = first.Disk.Device
	var seconds []float64
	recordTime := func(error) { seconds = append(seconds, w.Now().Seconds()) }
	first.Chunks.Append(segmentKey, chunks, recordTime)
	second.Registers.Write(nil, recordTime)
	second.Chunks.Read(segmentKey, 0, megabyte, megabyte, func(_ []protocol.Chunk, err error) { recordTime(err) })
	w.RunFor(10 * time.Second)
	require.Len(t, seconds, 3)
	require.InDeltaSlice(t, []float64{2, 2, 3}, seconds, 0.01)
}
