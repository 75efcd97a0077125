package read_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// computeAnchors returns the anchors that release 3 recorded for the chunks from start to end: one for the first,
// and without timestamps also one for the last.
func (r *recorder) computeAnchors(start, end protocol.Offset) (anchors []record.Anchor) {
	chunks := []recordedChunk{r.chunks[start/chunkBytes]}
	if r.isRaw {
		chunks = append(chunks, r.chunks[end/chunkBytes-1])
	}
	for _, chunk := range chunks {
		anchors = append(anchors, record.Anchor{Offset: chunk.Offset, Timestamp: chunk.Timestamp, Time: chunk.recordedAt.UnixMilli()})
	}
	return anchors
}

// removeChunkTimes leaves the stream as release 3 stored it. Segments from anchoredEnd on get no anchor, as in
// release 1. It restarts every node.
func (r *recorder) removeChunkTimes(anchoredEnd protocol.Offset) {
	convertDescriptor := func(descriptor record.Descriptor) record.Descriptor {
		descriptor.Preceding = record.ChunkTime{}
		if descriptor.Start < anchoredEnd && descriptor.End != 0 {
			descriptor.Anchors = r.computeAnchors(descriptor.Start, descriptor.End)
		}
		return descriptor
	}
	sealed, err := awaitResult(r.cluster, "a/1", func(e *engine.Engine, done func([]record.Descriptor, error)) {
		e.Lease.ListDescriptors(streamName, 0, 10, done)
	})
	require.NoError(r.t, err)
	for _, descriptor := range sealed {
		descriptor.Version++
		_, err := awaitResult(r.cluster, "a/1", func(e *engine.Engine, done func(bool, error)) {
			e.Lease.SwapDescriptor(streamName, convertDescriptor(descriptor), func(err error) { done(true, err) })
		})
		require.NoError(r.t, err)
	}
	next := r.resolveSnapshot("a/1").Record
	next.Revision.Version++
	next.SealedLast, next.Sealed = record.ChunkTime{}, slices.Clone(next.Sealed)
	for index, descriptor := range next.Sealed {
		next.Sealed[index] = convertDescriptor(descriptor)
	}
	if next.Open != nil {
		next.Open = new(convertDescriptor(*next.Open))
	}
	switch {
	case next.SealedEnd >= anchoredEnd:
	case next.Open != nil:
		next.Anchors = r.computeAnchors(next.Open.Start, r.chunks[len(r.chunks)-1].End())
	default:
		next.MediaEndTime = r.chunks[len(r.chunks)-1].recordedAt.UnixMilli()
	}
	vote, _ := awaitResult(r.cluster, "a/1", func(e *engine.Engine, done func(lease.Vote, error)) {
		e.Lease.Accept(streamName, next, func(vote lease.Vote) { done(vote, nil) })
	})
	require.Equal(r.t, lease.Granted, vote.Outcome)
	for _, node := range r.Nodes {
		node.Crash()
		node.Disk.ClearChunkTimes()
	}
	for _, node := range r.Nodes {
		node.Start()
	}
	r.RunFor(5 * time.Second)
}

func TestLiveStreamChangesFromAnchorsToTimes(t *testing.T) {
	for _, isRaw := range []bool{false, true} {
		t.Run(fmt.Sprint("is_raw=", isRaw), func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			r.isRaw = isRaw
			r.recordFor(8*time.Second, 1)
			r.publisher.stopGenerating()
			r.removeChunkTimes(read.NoEnd)
			untimedCount := len(r.chunks)
			r.connectTo("a/1")
			r.recordFor(15*time.Second, 10)
			times := r.readTimes()
			require.Equal(t, untimedCount, slices.IndexFunc(times, func(stored int64) bool { return stored != 0 }))
			require.True(t, slices.IsSorted(times))
			r.requireTimes(0, 1)
			r.connectTo("a/1")
			r.recordFor(3*time.Second, 10)
			r.publisher.endStream()
			require.Empty(t, r.resolveSnapshot("d/1").Record.Anchors)
			for index := untimedCount - 5; index < untimedCount+5; index++ {
				require.EqualValues(t, (index+1)*chunkBytes, r.findEnd(r.chunks[index].recordedAt.Add(chunkInterval/2), false).Offset)
			}
			r.requireTimes(0, 1)
		})
	}
}

func TestBacklogAfterTheUpgradeIsNotDatedBeforeAnAnchoredSession(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(5*time.Second, 1)
	r.publisher.endStream()
	r.RunFor(90 * time.Second)
	r.removeChunkTimes(read.NoEnd)
	r.beginSession()
	r.addChunk(r.getTime().Add(-time.Hour))
	r.connectTo("b/1")
	require.InDelta(t, r.chunks[r.sessionIndex-1].recordedAt.UnixMilli(), r.readTimes()[r.sessionIndex], 1)
	r.chunks = r.chunks[:r.sessionIndex]
	r.requireTimes(0, 1)
}

// The owner of the second session failed before it had recorded an anchor.
func TestSessionThatLostItsAnchorIsNotDatedBeforeThePreviousOne(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(4*time.Second, 1)
	r.publisher.endStream()
	r.RunFor(90 * time.Second)
	r.beginSession()
	r.timestamp = chunkInterval
	r.connectTo("b/1")
	r.recordFor(chunkInterval, 1)
	r.publisher.stopGenerating()
	r.removeChunkTimes(r.chunks[r.sessionIndex].Offset)
	untimedCount := len(r.chunks)
	r.RunFor(2 * time.Second) // A continued timeline would date the next chunk that much too early.
	r.addChunk(r.getTime())
	r.connectTo("e/1")
	r.recordFor(3*time.Second, 10)
	r.publisher.endStream()
	require.InDelta(t, r.chunks[untimedCount].recordedAt.UnixMilli(), r.readTimes()[untimedCount], 1)
	for index, chunk := range r.chunks {
		if index < r.sessionIndex-1 || index > r.sessionIndex+5 { // The time of the chunk without an anchor is an estimate.
			require.InDelta(t, index, int(r.findEnd(chunk.recordedAt, false).Offset/chunkBytes), 1)
		}
	}
}

func TestSegmentsWithoutAnchorsCountBackFromTheirSeal(t *testing.T) {
	r := &recorder{cluster: startCluster(t, 1)}
	for range 4 {
		r.beginSession()
		r.connectTo("a/1")
		r.recordFor(10*time.Second, 1)
		r.publisher.endStream()
		r.RunFor(90 * time.Second)
	}
	r.removeChunkTimes(0)
	r.beginSession()
	r.connectTo("b/1")
	r.recordFor(10*time.Second, 1)
	r.requireTimes(0, 3)
}
