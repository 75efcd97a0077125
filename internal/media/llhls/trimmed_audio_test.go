package llhls

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/protocol"
)

func TestNodeThatFindsTheAudioTrimmedServesTheFilesOfAnother(t *testing.T) {
	chunks := encoder{seconds: 12, frameRate: 25, batchSeconds: 0.35, keyframeSeconds: 2, audioPause: interval{1, 11}, isMono: true}.encodeLog(t)
	segments := packageChunks(t, chunks, hls.Sequence{})
	synctest.Test(t, func(t *testing.T) {
		whole, trimmed := newGrowingLog(chunks), newGrowingLog(chunks)
		trimmed.startOffset = segments[1].Mark.Offset
		whole.commitChunks(len(chunks))
		trimmed.commitChunks(len(chunks))
		early, late := whole.startNode(t), trimmed.startNode(t)
		playlist, err := late.GetPlaylist(t.Context(), "news", nil)
		require.NoError(t, err)
		require.Equal(t, defaultAAC, playlist.segments[1].init.audio)

		playlist, err = early.GetPlaylist(t.Context(), "news", nil)
		require.NoError(t, err)
		require.NotEqual(t, defaultAAC, playlist.segments[3].init.audio)
		names := fileNamePatternInText.FindAllString(formatPlaylist(&Playlist{segments: playlist.segments[3:4]}), -1)
		require.Len(t, names, 12)
		for _, name := range names {
			require.True(t, bytes.Equal(loadFile(t, early, name), loadFile(t, late, name)), name)
		}

		// The silence of the oldest retained segment continues from a trimmed one.
		_, err = late.GetFile(t.Context(), "news", playlist.segments[1].describeFile(PartFile, 0))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err), err)
	})
}

func TestNodesAgreeAfterAnAssumedAudioFormat(t *testing.T) {
	chunks := encoder{seconds: 14, frameRate: 25, batchSeconds: 0.35, keyframeSeconds: 2, audioPause: interval{1, 9}}.encodeLog(t)
	expected := packageChunks(t, chunks, hls.Sequence{})
	// The node starts in the pause, which ends within its fourth segment.
	late := newPackager([]hls.RecentSegment{expected[0].RecentSegment, expected[1].RecentSegment})
	late.latestAudio = AudioName("aac_2_44100_1").getFormat()
	actual := runPackager(t, late, chunks[slices.IndexFunc(chunks, func(chunk protocol.Chunk) bool { return chunk.Offset == expected[1].Mark.Offset }):])
	require.NotEqual(t, expected[4].init.audio, actual[3].init.audio)
	require.Equal(t, expected[5:], actual[4:])
}
