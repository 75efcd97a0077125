package read

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// singleChunkArchive returns its chunk for every read.
type singleChunkArchive struct {
	env   *env.Env
	chunk protocol.Chunk
}

func (a singleChunkArchive) Read(_ SegmentRange, _ int, done func([]protocol.Chunk, error)) (cancel func()) {
	a.env.Post(func() { done([]protocol.Chunk{a.chunk}, nil) })
	return func() {}
}

func (a singleChunkArchive) ReadHeaders(_ SegmentRange, _ int, done func([]protocol.ChunkHeader, error)) {
	a.env.Post(func() { done([]protocol.ChunkHeader{a.chunk.ChunkHeader}, nil) })
}

func startArchiveReader(t *testing.T, newArchive func(*env.Env) Archive) (cluster *world.World, service *Service) {
	cluster = world.New(world.Config{Seed: 1, Map: world.NewMap(3, 1, 1), EncodeMessages: true, OnStart: func(node *world.Node) {
		controller := flow.NewController(node.Env, node.Registers, flow.Options{})
		replica := segment.NewReplica(node.Env, node.Chunks, controller)
		monitor := peers.NewMonitor(node.Env, node.Chunks, controller, replica.CountOpenSegments)
		leases, err := lease.NewService(node.Env, node.Registers)
		require.NoError(t, err)
		service = NewService(node.Env, Dependencies{Chunks: node.Chunks, Lease: leases, Replica: replica, Flow: controller, Peers: monitor, Archive: newArchive(node.Env)})
	}})
	return cluster, service
}

func TestOnlyArchivedSegmentsFallThroughToTheArchive(t *testing.T) {
	archived := newChunks(0, 1)[0]
	cluster, service := startArchiveReader(t, func(environment *env.Env) Archive { return singleChunkArchive{environment, archived} })
	for isArchived, expectedCount := range map[bool]int{false: 0, true: 1} {
		sealed := record.Descriptor{End: archived.End(), Replicas: []record.Replica{{Node: "a/1"}}, Archived: isArchived}
		source := SegmentRange{Stream: "news", Segment: sealed, End: sealed.End}
		var counts []int
		recordResult := func(count int, err error) {
			require.Equal(t, isArchived, err == nil)
			counts = append(counts, count)
		}
		cluster.GetNode(service.env.Self).Run(func() {
			chunkCount := 0
			service.FetchChunks(source, PurposeRepair, func(chunks []protocol.Chunk, _ func()) { chunkCount += len(chunks) }, func(err error) { recordResult(chunkCount, err) })
			service.FetchMarks(source, func(marks []protocol.ChunkHeader, err error) { recordResult(len(marks), err) })
		})
		cluster.RunFor(time.Second)
		require.Equal(t, []int{expectedCount, expectedCount}, counts)
	}
}

type silentArchive struct{ Archive }

func (silentArchive) Read(SegmentRange, int, func([]protocol.Chunk, error)) (cancel func()) {
	return func() {}
}

func TestArchiveFetchesDoNotFillTheWindowOfReplicas(t *testing.T) {
	cluster, service := startArchiveReader(t, func(*env.Env) Archive { return silentArchive{} })
	startFetch := func(stream string, replicas ...record.Replica) SegmentRange {
		var wait fetchWait
		source := SegmentRange{Stream: stream, Segment: record.Descriptor{End: maxFetchBytes, Replicas: replicas, Archived: true}, End: maxFetchBytes}
		wait.loadChunks(service.useStream(stream), source, false, func([]protocol.Chunk, error) {})
		return wait.fetch.source
	}
	var fetched SegmentRange
	cluster.GetNode(service.env.Self).Run(func() {
		for index := range 8 {
			startFetch(fmt.Sprint("recording-", index))
		}
		fetched = startFetch("live", record.Replica{Node: "a/1"})
	})
	require.EqualValues(t, maxFetchBytes, fetched.End)
}
