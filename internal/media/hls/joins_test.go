package hls

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestReplayOfTwoSessionsHasNoUnmarkedCounterJump(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, sample := range mediatest.Samples {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := sample.Encode(t)
			session, _, err := publishInput(t, input, false)
			require.NoError(t, err)
			log := new(memoryLog)
			for _, chunk := range slices.Concat(session.chunks, session.chunks) {
				require.NoError(t, log.storeChunk(media.Chunk{Payload: chunk.Payload, Timestamp: chunk.Timestamp, Flags: chunk.Flags}))
			}
			segments, files := downloadReplay(t, log.apply("E"))
			// Some samples are concatenations, whose own jumps look like losses.
			jumps := mediatest.ListCounterJumps(slices.Concat(files...), false)
			require.LessOrEqual(t, len(jumps), 2*len(mediatest.ListCounterJumps(input, false)), "%q", jumps)

			service := NewService(log)
			for index, segment := range segments {
				content, err := service.PrepareSegment(t.Context(), "news", segment.Start, segment.End)
				require.NoError(t, err)
				var data []byte
				require.NoError(t, service.WriteSegment(t.Context(), content, func(part []byte) error { data = append(data, part...); return nil }))
				require.True(t, slices.Equal(files[index], data), "segment %d depends on the cache", index)
			}
		})
	}
}
