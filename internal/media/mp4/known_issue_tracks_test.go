package mp4_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

func hashConvertedFrames(t *testing.T, input []byte) [][]string {
	return mediatest.HashDecodedFrames(t, convertChunks(t, mediatest.SplitLog(t, input), false))
}

func TestKnownIssueAudioGapIsFilledWithSamples(t *testing.T) {
	const message = "the count of decoded audio frames"
	knownissue.ExpectFailure(t, "K1600", message)
	expected := mediatest.HashDecodedFrames(t, mediatest.Samples["regular"].Encode(t))[1]
	require.InDelta(t, len(expected), len(hashConvertedFrames(t, mediatest.Samples["audio-pauses"].Encode(t))[1]), 1, message)
}

func TestKnownIssueEachPictureIsOneSample(t *testing.T) {
	const message = "the count of video frames"
	knownissue.ExpectFailure(t, "K1607", message)
	frames := mediatest.Demultiplex(t, mediatest.SplitLog(t, mediatest.Samples["two-frames-per-pes"].Encode(t))...)
	require.Equal(t, 200, len(slices.DeleteFunc(frames, func(frame demux.Frame) bool { return !frame.IsMainTrack() })), message)
}

func TestKnownIssuePicturesThatStraddlePESPacketsAreIntact(t *testing.T) {
	const message = "the NAL units of the second picture"
	knownissue.ExpectFailure(t, "K1607", message)
	input := mediatest.Samples["video-only"].Encode(t)
	var rest []byte
	edited := mediatest.EditFrames(t, input, demux.VideoTrack, func(_ int, payload *mpegts.Payload) {
		end := len(payload.Data) - 10
		payload.Data, rest = slices.Concat(rest, payload.Data[:end]), payload.Data[end:]
	})
	getUnits := func(data []byte) [][]byte { return mediatest.Demultiplex(t, mediatest.SplitLog(t, data)...)[1].Units }
	require.True(t, slices.EqualFunc(getUnits(input), getUnits(edited), bytes.Equal), message)
}

func TestKnownIssueOneDamagedSPSCostsOnlyItsGroup(t *testing.T) {
	knownissue.ExpectFailure(t, "K1608", "the codec configuration of the stream is not valid")
	input := mediatest.Samples["video-only"].Encode(t)
	actual := hashConvertedFrames(t, mediatest.ReplaceSPS(t, input, func(pictureIndex int, sps []byte) []byte {
		if pictureIndex == 50 {
			return sps[:6]
		}
		return sps
	}))[0]
	require.Equal(t, mediatest.HashDecodedFrames(t, input)[0][100:], actual[len(actual)-100:])
}

func TestKnownIssueSPSThatEndsWithinItsVUIIsAccepted(t *testing.T) {
	knownissue.ExpectFailure(t, "K1608", "not enough bits")
	input := mediatest.ReplaceSPS(t, mediatest.Samples["video-only"].Encode(t), func(_ int, sps []byte) []byte { return sps[:len(sps)-2] })
	expected := mediatest.HashDecodedFrames(t, input)
	require.Len(t, expected[0], 200)
	require.Equal(t, expected, hashConvertedFrames(t, input))
}

func TestKnownIssueInitializationSegmentHasTheAspectRatio(t *testing.T) {
	const message = "the initialization segment has no pasp box with 64:45"
	knownissue.ExpectFailure(t, "K1609", message)
	input := mediatest.RunReference(t, strings.Fields("-f lavfi -i color=size=720x576,setsar=64/45 -frames:v 1 -c:v libx264 -f mpegts -")...)
	data, err := mp4.Formats{mediatest.Demultiplex(t, protocol.NewChunk(0, input))[0].Format}.EncodeInit()
	require.NoError(t, err)
	require.True(t, bytes.Contains(data, []byte("pasp\x00\x00\x00\x40\x00\x00\x00\x2d")), message)
}

func TestKnownIssueFileKeepsAACWithAProgramConfigElement(t *testing.T) {
	const message = "the count of tracks"
	knownissue.ExpectFailure(t, "K1610", message)
	require.Equal(t, 2, len(hashConvertedFrames(t, mediatest.Samples["aac-program-config"].Encode(t))), message)
}

func TestKnownIssueFileKeepsMP2(t *testing.T) {
	const message = "the count of tracks"
	knownissue.ExpectFailure(t, "K1612", message)
	require.Equal(t, 2, len(hashConvertedFrames(t, mediatest.Samples["mp2-audio"].Encode(t))), message)
}

func TestKnownIssueFileOmitsAPictureThatItsPublisherNeverFinished(t *testing.T) {
	const message = "the size of the file"
	knownissue.ExpectFailure(t, "K1300", message)
	input := mediatest.Samples["video-only"].Encode(t)
	keyframeOffset := int(mediatest.SplitLog(t, input)[50].Offset)
	countBytes := func(end int) int { return len(convertChunks(t, mediatest.SplitLog(t, input[:end]), false)) }
	require.Equal(t, countBytes(keyframeOffset), countBytes(keyframeOffset+6*mpegts.PacketBytes), message)
}
