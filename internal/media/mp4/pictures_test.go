package mp4_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
)

func hashConvertedFrames(t *testing.T, input []byte) [][]string {
	return mediatest.HashDecodedFrames(t, convertChunks(t, mediatest.SplitLog(t, input), false))
}

func TestAudioGapIsFilledWithSamples(t *testing.T) {
	expected := mediatest.HashDecodedFrames(t, mediatest.Samples["regular"].Encode(t))[1]
	require.InDelta(t, len(expected), len(hashConvertedFrames(t, mediatest.Samples["audio-pauses"].Encode(t))[1]), 1)
}

func TestEachPictureIsOneSample(t *testing.T) {
	frames := mediatest.Demultiplex(t, mediatest.SplitLog(t, mediatest.Samples["two-frames-per-pes"].Encode(t))...)
	require.Equal(t, 200, len(slices.DeleteFunc(frames, func(frame demux.Frame) bool { return !frame.IsMainTrack() })))
}

func TestPicturesThatStraddlePESPacketsAreIntact(t *testing.T) {
	input := mediatest.Samples["video-only"].Encode(t)
	var rest []byte
	edited := mediatest.EditFrames(t, input, demux.VideoTrack, func(_ int, payload *mpegts.Payload) {
		end := len(payload.Data) - 10
		payload.Data, rest = slices.Concat(rest, payload.Data[:end]), payload.Data[end:]
	})
	getUnits := func(data []byte) [][]byte { return mediatest.Demultiplex(t, mediatest.SplitLog(t, data)...)[1].Units }
	require.True(t, slices.EqualFunc(getUnits(input), getUnits(edited), bytes.Equal))
}

func TestFileOmitsAPictureThatItsPublisherNeverFinished(t *testing.T) {
	input := mediatest.Samples["video-only"].Encode(t)
	keyframeOffset := int(mediatest.SplitLog(t, input)[50].Offset)
	countBytes := func(end int) int { return len(convertChunks(t, mediatest.SplitLog(t, input[:end]), false)) }
	require.Equal(t, countBytes(keyframeOffset), countBytes(keyframeOffset+6*mpegts.PacketBytes))
}
