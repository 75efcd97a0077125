package demux_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
)

const pictureTicks = mpegts.ClockRate / 25

// listOutputTimes returns the presentation times that an output gives a track of input, from its first frame.
func listOutputTimes(t *testing.T, input []byte, trackIndex int) (times []int64) {
	var timeline demux.Timeline
	var frames []demux.Frame
	for _, frame := range demultiplex(t, mediatest.SplitLog(t, input)) {
		require.NoError(t, timeline.AddFrame(frame, mediatest.CollectFrames(&frames)))
	}
	for _, frame := range frames {
		if frame.TrackIndex == trackIndex {
			times = append(times, frame.PresentationTicks)
		}
	}
	for index := range slices.Backward(times) {
		times[index] -= times[0]
	}
	return times
}

func TestPictureWithARepeatedDecodeTimeIsKept(t *testing.T) {
	frames := mediatest.GenerateFrames(0, 50, 25)
	expected := listOutputTimes(t, mediatest.MuxFrames(t, frames), demux.VideoTrack)
	frames[10].DecodeTicks = frames[9].DecodeTicks
	require.Equal(t, expected, listOutputTimes(t, mediatest.MuxFrames(t, frames), demux.VideoTrack))
}

func TestOutlierOfEitherTimestampChangesNoTime(t *testing.T) {
	input := mediatest.EditFrames(t, mediatest.Samples["early-frames"].Encode(t), demux.VideoTrack, func(index int, payload *mpegts.Payload) {
		payload.DecodeTicks = 130_000 + int64(index)*pictureTicks
		payload.PresentationTicks = payload.DecodeTicks + pictureTicks
	})
	expected := listOutputTimes(t, input, demux.VideoTrack)
	for _, seconds := range []int64{-3600, -5, 5, 3600} {
		for name, shift := range map[string]func(*mpegts.Payload){
			"both": func(p *mpegts.Payload) {
				p.DecodeTicks += seconds * mpegts.ClockRate
				p.PresentationTicks += seconds * mpegts.ClockRate
			},
			"presentation": func(p *mpegts.Payload) { p.PresentationTicks += max(seconds, -seconds) * mpegts.ClockRate },
		} {
			// Picture 100 is a keyframe. Ingest makes it a discontinuity, after which all tracks may have moved.
			for outlierIndex, maxErrorTicks := range map[int]float64{70: 0, 99: 0, 100: mpegts.ClockRate / 4} {
				if outlierIndex == 100 && seconds == -5 && name == "both" {
					continue // It looks like a restart that a pause follows.
				}
				edited := mediatest.EditFrames(t, input, demux.VideoTrack, func(index int, payload *mpegts.Payload) {
					if index == outlierIndex {
						shift(payload)
					}
				})
				require.InDeltaSlice(t, expected, listOutputTimes(t, edited, demux.VideoTrack), maxErrorTicks, "%s, seconds=%d, index=%d", name, seconds, outlierIndex)
			}
		}
	}
}

func TestVariableFrameRateKeepsItsTimes(t *testing.T) {
	for seed := range uint64(50) {
		random, frames, stepTicks := rand.New(rand.NewPCG(seed, 0)), mediatest.GenerateFrames(0, 200, 1000), int64(pictureTicks)
		expected := []int64{0}
		for index := 1; index < len(frames); index++ {
			if random.IntN(2) == 0 {
				stepTicks = pictureTicks << random.IntN(7)
			}
			frames[index].DecodeTicks = frames[index-1].DecodeTicks + stepTicks
			expected = append(expected, frames[index].DecodeTicks)
		}
		require.Equal(t, expected, listOutputTimes(t, mediatest.MuxFrames(t, frames), demux.VideoTrack), "seed %d", seed)
	}
}

func TestBFramesOfAVariableFrameRateKeepTheirTimes(t *testing.T) {
	const arguments = "-f lavfi -i testsrc2=size=64x36:rate=25 -t 120 -vf select=lt(random(0)\\,0.03)+lt(mod(t\\,9)\\,1) -fps_mode vfr -c:v libx264 -threads 1 -preset veryfast -g 1000 -sc_threshold 0 -b_strategy 0 -f mpegts -"
	input := mediatest.RunReference(t, strings.Fields(arguments)...)
	var expected []int64
	for packet := range slices.Chunk(input, mpegts.PacketBytes) {
		header, _ := mpegts.Packet(packet).SplitPES()
		if times := header.ListTimestamps(); times != nil {
			expected = append(expected, times[0])
		}
	}
	for index := range slices.Backward(expected) {
		expected[index] -= expected[0]
	}
	require.Equal(t, expected, listOutputTimes(t, input, demux.VideoTrack))
}

func TestPauseOfAllTracksIsRemovedFromThePresentationTimesOfBFrames(t *testing.T) {
	const arguments = "-f lavfi -i testsrc2=size=64x36:rate=25 -t 80 -vf select=not(between(t\\,2.98\\,77)) -fps_mode vfr -c:v libx264 -threads 1 -preset veryfast -f mpegts -"
	times := listOutputTimes(t, mediatest.RunReference(t, strings.Fields(arguments)...), demux.VideoTrack)
	require.InDelta(t, len(times)*pictureTicks, slices.Max(times), 2*pictureTicks)
}

func TestPictureAfterAPauseThatItsReceiptShowsIsNotHeld(t *testing.T) {
	frames := mediatest.GenerateFrames(0, 20, 25)
	frames[19].DecodeTicks += 5 * mpegts.ClockRate
	for receiptDelay, expectedCount := range map[int64]int{0: 19, 5000: 20} {
		var demuxer demux.Demuxer
		var output []demux.Frame
		for index, chunk := range mediatest.SplitLog(t, mediatest.MuxFrames(t, frames)) {
			chunk.Time = 1_000_000 + 40*int64(index) + receiptDelay*int64(index/19)
			require.NoError(t, demuxer.AddChunk(chunk, mediatest.CollectFrames(&output)))
		}
		require.Len(t, output, expectedCount)
	}
}

func TestOneLatePictureDelaysNoOther(t *testing.T) {
	times := listOutputTimes(t, mediatest.Samples["one-frame-ahead"].Encode(t), demux.VideoTrack)
	require.EqualValues(t, 80*pictureTicks, times[80])
}

func TestOneLateAudioFrameRemovesNoOther(t *testing.T) {
	input := mediatest.Samples["regular"].Encode(t)
	edited := mediatest.EditFrames(t, input, demux.FirstAudioTrack, func(index int, payload *mpegts.Payload) {
		if index == 120 {
			payload.DecodeTicks += 5 * mpegts.ClockRate
			payload.PresentationTicks = payload.DecodeTicks
		}
	})
	require.Equal(t, listOutputTimes(t, input, demux.FirstAudioTrack), listOutputTimes(t, edited, demux.FirstAudioTrack))
}

func TestPicturesAfterAVideoPauseKeepTheirTimes(t *testing.T) {
	// The muxer sends the audio of the pause while the encoder holds its last pictures.
	const arguments = "-f lavfi -i testsrc2=size=64x36:rate=25[out0];sine[out1] -t 34 -vf select=not(between(t\\,5.98\\,30)) -fps_mode vfr " +
		"-c:v libx264 -threads 1 -preset veryfast -g 50 -sc_threshold 0 -c:a aac -aac_coder fast -max_interleave_delta 500000 -f mpegts -"
	times := listOutputTimes(t, mediatest.RunReference(t, strings.Fields(arguments)...), demux.VideoTrack)
	require.InDelta(t, 34*mpegts.ClockRate, slices.Max(times), 2*pictureTicks)
}

func TestReorderedPicturesWithoutDecodeTimesKeepTheirTimes(t *testing.T) {
	input := mediatest.Samples["video-only"].Encode(t)
	edited := mediatest.EditFrames(t, input, demux.VideoTrack, func(_ int, payload *mpegts.Payload) { payload.DecodeTicks = payload.PresentationTicks })
	require.Equal(t, listOutputTimes(t, input, demux.VideoTrack), listOutputTimes(t, edited, demux.VideoTrack))
}

func TestLastPictureOfAStreamKeepsItsTimeAfterAPause(t *testing.T) {
	const pauseTicks = 3 * mpegts.ClockRate
	for name, decodeShiftTicks := range map[string]int64{"both times": pauseTicks, "presentation time": 0} {
		input := mediatest.EditFrames(t, mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 20, 25)), demux.VideoTrack, func(index int, payload *mpegts.Payload) {
			if index == 19 {
				payload.DecodeTicks, payload.PresentationTicks = payload.DecodeTicks+decodeShiftTicks, payload.PresentationTicks+pauseTicks
			}
		})
		var demuxer demux.Demuxer
		var output []demux.Frame
		for _, chunk := range mediatest.SplitLog(t, input) {
			require.NoError(t, demuxer.AddChunk(chunk, mediatest.CollectFrames(&output)))
		}
		require.NoError(t, demuxer.FinishStream(mediatest.CollectFrames(&output)))
		require.EqualValues(t, pictureTicks+pauseTicks, output[19].PresentationTicks-output[18].PresentationTicks, name)
	}
}
