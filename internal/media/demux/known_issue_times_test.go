package demux_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

const pictureTicks = mpegts.ClockRate / 25

// listOutputTimes returns the presentation times that an output gives a track of input, from its first frame.
func listOutputTimes(t *testing.T, input []byte, trackIndex int) (times []int64) {
	var timeline demux.Timeline
	for _, frame := range demultiplex(t, mediatest.SplitLog(t, input)) {
		if shifted, isKept := timeline.ShiftFrame(frame); isKept && frame.TrackIndex == trackIndex {
			times = append(times, shifted.PresentationTicks)
		}
	}
	for index := range slices.Backward(times) {
		times[index] -= times[0]
	}
	return times
}

func TestKnownIssuePictureWithARepeatedDecodeTimeIsKept(t *testing.T) {
	const message = "the count of pictures in the output"
	knownissue.ExpectFailure(t, "K1603", message)
	frames := mediatest.GenerateFrames(0, 50, 25)
	frames[10].DecodeTicks = frames[9].DecodeTicks
	require.Equal(t, len(frames), len(listOutputTimes(t, mediatest.MuxFrames(t, frames), demux.VideoTrack)), message)
}

func TestKnownIssueOneLatePictureDelaysNoOther(t *testing.T) {
	const message = "the time of the tenth picture after the late one"
	knownissue.ExpectFailure(t, "K1604", message)
	times := listOutputTimes(t, mediatest.Samples["one-frame-ahead"].Encode(t), demux.VideoTrack)
	require.EqualValues(t, 80*pictureTicks, times[80], message)
}

func TestKnownIssueOneLateAudioFrameRemovesNoOther(t *testing.T) {
	const message = "the count of audio frames in the output"
	knownissue.ExpectFailure(t, "K1604", message)
	input := mediatest.Samples["regular"].Encode(t)
	edited := mediatest.EditFrames(t, input, demux.FirstAudioTrack, func(index int, payload *mpegts.Payload) {
		if index == 120 {
			payload.DecodeTicks += 5 * mpegts.ClockRate
			payload.PresentationTicks = payload.DecodeTicks
		}
	})
	require.InDelta(t, len(listOutputTimes(t, input, demux.FirstAudioTrack)), len(listOutputTimes(t, edited, demux.FirstAudioTrack)), 1, message)
}

func TestKnownIssuePicturesAfterAVideoPauseKeepTheirTimes(t *testing.T) {
	const message = "the time of the last picture"
	knownissue.ExpectFailure(t, "K1605", message)
	// The muxer sends the audio of the pause while the encoder holds its last pictures.
	const arguments = "-f lavfi -i testsrc2=size=64x36:rate=25[out0];sine[out1] -t 34 -vf select=not(between(t\\,5.98\\,30)) -fps_mode vfr " +
		"-c:v libx264 -threads 1 -preset veryfast -g 50 -sc_threshold 0 -c:a aac -aac_coder fast -max_interleave_delta 500000 -f mpegts -"
	times := listOutputTimes(t, mediatest.RunReference(t, strings.Fields(arguments)...), demux.VideoTrack)
	require.InDelta(t, 34*mpegts.ClockRate, slices.Max(times), 2*pictureTicks, message)
}

func TestKnownIssueReorderedPicturesWithoutDecodeTimesKeepTheirTimes(t *testing.T) {
	const message = "the presentation times of the pictures"
	knownissue.ExpectFailure(t, "K1606", message)
	input := mediatest.Samples["video-only"].Encode(t)
	edited := mediatest.EditFrames(t, input, demux.VideoTrack, func(_ int, payload *mpegts.Payload) { payload.DecodeTicks = payload.PresentationTicks })
	require.Equal(t, listOutputTimes(t, input, demux.VideoTrack), listOutputTimes(t, edited, demux.VideoTrack), message)
}
