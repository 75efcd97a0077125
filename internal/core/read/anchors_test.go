package read_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// startRelease3Cluster returns a cluster whose node c/1 keeps the map's MinRelease at 3.
func startRelease3Cluster(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{t: t, engines: map[topology.NodeID]*engine.Engine{}}
	c.World = world.NewStopped(world.Config{Seed: 1, Map: world.NewMap(5, 1, 2).WithMinRelease(topology.Release3), EncodeMessages: true, OnStart: func(node *world.Node) {
		started, err := engine.New(node.Env, node.Chunks, node.Registers, engine.DefaultOptions())
		require.NoError(t, err)
		c.engines[node.ID] = started
	}})
	c.Network.Latency, c.GetNode("c/1").Release = maxLatency, topology.Release3
	for _, node := range c.Nodes {
		node.Start()
	}
	c.RunFor(5 * time.Second)
	return c
}

func (c *cluster) upgradeLastNode() {
	c.GetNode("c/1").Release = topology.Release4
	c.GetNode("c/1").Restart()
}

func TestOwnersWriteOnlyAnchorsBeforeRelease4(t *testing.T) {
	r := startRecorder(startRelease3Cluster(t))
	r.timestamp = time.Second
	r.recordFor(5*time.Second, 1)
	r.recordFor(20*time.Second, 0)
	r.connectTo("b/1")
	r.sleepFor(20 * time.Second)
	r.recordFor(5*time.Second, 10)
	r.publisher.endStream()
	r.beginSession()
	r.connectTo("a/1")
	r.recordFor(5*time.Second, 1)
	r.publisher.endStream()
	require.Equal(t, make([]int64, len(r.chunks)), r.readTimes())
	anchors := map[record.Anchor]bool{}
	for _, source := range r.listSegments() {
		require.Zero(t, source.Segment.Preceding)
		for _, anchor := range source.Segment.Anchors {
			anchors[anchor] = true
		}
	}
	require.Len(t, anchors, 3, "one for each session, and one after the sleep")
	r.requireTimes(0, 1)
}

func TestLiveStreamChangesFromAnchorsToTimes(t *testing.T) {
	for _, isRaw := range []bool{false, true} {
		t.Run(fmt.Sprint("is_raw=", isRaw), func(t *testing.T) {
			r := startRecorder(startRelease3Cluster(t))
			r.isRaw = isRaw
			r.recordFor(8*time.Second, 1)
			r.connectTo("a/1")
			r.recordFor(8*time.Second, 10)
			r.upgradeLastNode()
			r.recordFor(15*time.Second, 10)
			times := r.readTimes()
			untimedCount := slices.IndexFunc(times, func(stored int64) bool { return stored != 0 })
			require.Greater(t, untimedCount, 160)
			require.True(t, slices.IsSorted(times))
			if !isRaw { // Only a seal records the anchors of chunks without timestamps.
				r.requireTimes(0, 1)
			}
			r.connectTo("a/1")
			r.recordFor(3*time.Second, 10)
			r.publisher.endStream()
			require.Empty(t, r.resolveSnapshot("d/1").Record.Anchors)
			for index := untimedCount - 5; index < untimedCount+5; index++ {
				require.EqualValues(t, (index+1)*chunkBytes, r.findEnd(r.chunks[index].recordedAt.Add(chunkInterval/2), false).Offset)
			}
			r.requireTimes(untimedCount, 1)
		})
	}
}

func TestNodeThatMissedRelease4ContinuesTheTimesOfALog(t *testing.T) {
	r := startRecorder(startRelease3Cluster(t))
	r.Network.Filter = func(packet world.Packet) world.Action {
		if packet.To == "b/1" && (fmt.Sprintf("%T", packet.Message) == "*lease.mapNotice" || packet.From.Node == "c/1") {
			return world.Drop
		}
		return world.Deliver
	}
	r.upgradeLastNode()
	r.recordFor(15*time.Second, 1)
	r.connectTo("b/1")
	r.recordFor(time.Second, 10)
	require.False(t, r.GetNode("b/1").Env.HasMinRelease(topology.Release4))
	times := r.readTimes()
	require.True(t, slices.IsSorted(times))
	require.InDelta(t, r.chunks[len(r.chunks)-1].recordedAt.UnixMilli(), times[len(times)-1], 1)
}

func TestBacklogAfterTheUpgradeIsNotDatedBeforeAnAnchoredSession(t *testing.T) {
	r := startRecorder(startRelease3Cluster(t))
	r.recordFor(5*time.Second, 1)
	r.publisher.endStream()
	r.upgradeLastNode()
	r.RunFor(15 * time.Second)
	r.beginSession()
	r.addChunk(r.getTime().Add(-time.Hour))
	r.connectTo("b/1")
	require.InDelta(t, r.chunks[r.sessionIndex-1].recordedAt.UnixMilli(), r.readTimes()[r.sessionIndex], 1)
	r.chunks = r.chunks[:r.sessionIndex]
	r.requireTimes(0, 1)
}

// The owner of the second session fails before it has recorded an anchor, and the first one's owner never recorded its end.
func TestSessionThatLostItsAnchorIsNotDatedBeforeThePreviousOne(t *testing.T) {
	r := startRecorder(startRelease3Cluster(t))
	r.recordFor(4*time.Second, 1)
	r.publisher.stopGenerating()
	r.GetNode("a/1").Crash()
	r.beginSession()
	r.timestamp = chunkInterval
	r.connectTo("b/1")
	r.addChunk(r.getTime())
	r.Network.Filter = func(packet world.Packet) world.Action {
		if packet.From.Node == "b/1" && strings.HasPrefix(fmt.Sprintf("%T", packet.Message), "*lease.") {
			return world.Drop
		}
		return world.Deliver
	}
	r.sendChunks(1)
	r.publisher.stopGenerating()
	r.GetNode("b/1").Crash()
	r.GetNode("a/1").Start()
	r.connectTo("e/1")
	r.recordFor(3*time.Second, 10)
	r.publisher.endStream()
	for index, chunk := range r.chunks {
		if index < r.sessionIndex-1 || index > r.sessionIndex+5 { // The time of the chunk without an anchor is an estimate.
			require.InDelta(t, index, int(r.findEnd(chunk.recordedAt, false).Offset/chunkBytes), 1)
		}
	}
}

func TestSegmentsWithoutAnchorsCountBackFromTheirSeal(t *testing.T) {
	r := &recorder{cluster: startRelease3Cluster(t)}
	for range 4 {
		r.beginSession()
		r.connectTo("a/1")
		r.recordFor(10*time.Second, 1)
		r.publisher.endStream()
		r.RunFor(90 * time.Second)
	}
	sealed, err := awaitResult(r.cluster, "a/1", func(e *engine.Engine, done func([]record.Descriptor, error)) {
		e.Lease.ListDescriptors(streamName, 0, 10, done)
	})
	require.NoError(t, err)
	require.Len(t, sealed, 4)
	for _, descriptor := range sealed {
		descriptor.Anchors, descriptor.Version = nil, descriptor.Version+1
		_, err := awaitResult(r.cluster, "a/1", func(e *engine.Engine, done func(bool, error)) {
			e.Lease.SwapDescriptor(streamName, descriptor, func(err error) { done(true, err) })
		})
		require.NoError(t, err)
	}
	r.upgradeLastNode()
	r.RunFor(15 * time.Second)
	r.beginSession()
	r.connectTo("b/1")
	r.recordFor(10*time.Second, 1)
	r.requireTimes(0, 3)
}
