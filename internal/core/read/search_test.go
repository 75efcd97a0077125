package read_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestLookupByTimeSurvivesAConcurrentTrim(t *testing.T) {
	c := startCluster(t, 1)
	segments := c.recordStream(60)
	start := segments[len(segments)-1].Start

	// The lookup has its snapshot, and lists the older segments only after the trim.
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.From.Node == "e/1" && fmt.Sprintf("%T", packet.Message) == "*lease.listRequest" {
			return world.Hold
		}
		return world.Deliver
	}
	position, err := awaitResult(c, "e/1", func(e *engine.Engine, done func(read.Position, error)) {
		e.Reads.FindStartTime(streamName, time.UnixMilli(1), done)
		e.Ingest.TrimStream(streamName, start, func(err error) {
			require.NoError(t, err)
			e.Lease.TrimDescriptors(streamName, start, func(err error) {
				require.NoError(t, err)
				c.Network.Filter = nil
				require.Positive(t, c.Network.Release(nil))
			})
		})
	})
	require.NoError(t, err)
	require.Equal(t, start, position.Offset)
}

func TestStartTimeIsProvisionalUntilTheNextChunk(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(keyframeChunkCount*chunkInterval, 1)
	require.Len(t, r.chunks, keyframeChunkCount)
	at := r.chunks[keyframeChunkCount-1].recordedAt.Add(3 * chunkInterval / 2)
	require.Equal(t, read.Position{IsProvisional: true}, r.findStart(at))
	r.recordFor(time.Second, 1)
	require.Equal(t, read.Position{Offset: keyframeChunkCount * chunkBytes}, r.findStart(at))
}

func TestStartTimeReportsATrimmedKeyframe(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	// Only the first and the last of the three segments have a keyframe.
	r.recordFor(5*chunkInterval, 1)
	r.connectTo("b/1")
	r.recordFor(5*chunkInterval, 1)
	r.connectTo("c/1")
	r.recordFor(keyframeChunkCount*chunkInterval, 1)
	r.publisher.endStream()
	at := r.chunks[keyframeChunkCount-2].recordedAt
	require.Equal(t, read.Position{}, r.findStart(at))

	start := r.listSealedSegments(read.NoEnd, 3)[1].Start
	_, err := awaitResult(r.cluster, "e/1", func(e *engine.Engine, done func(struct{}, error)) {
		e.Ingest.TrimStream(streamName, start, func(err error) { done(struct{}{}, err) })
	})
	require.NoError(t, err)
	require.True(t, r.findStart(at).IsKeyframeTrimmed)
	require.Equal(t, read.Position{Offset: keyframeChunkCount * chunkBytes}, r.findStart(r.chunks[keyframeChunkCount+1].recordedAt))
}
