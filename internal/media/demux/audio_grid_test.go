package demux_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// generateAudio returns 30 s of frames, whose only byte is their index. distortTicks changes the exact time of each.
func generateAudio(format *demux.Format, sampleCount int, distortTicks func(ticks float64) float64) (frames []demux.Frame) {
	frameTicks := float64(sampleCount*mpegts.ClockRate) / float64(format.SampleRate)
	for index := range 30 * format.SampleRate / sampleCount {
		ticks := int64(distortTicks(float64(index) * frameTicks))
		payload := mpegts.Payload{TrackIndex: demux.FirstAudioTrack, DecodeTicks: ticks, PresentationTicks: ticks, Data: []byte{byte(index)}}
		frames = append(frames, demux.Frame{Payload: payload, Format: format, DurationTicks: int64(frameTicks)})
	}
	return frames
}

func newAACFormat(sampleRate int) *demux.Format {
	return demux.NewAACFormat(mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: sampleRate, ChannelConfig: 2})
}

func alignToGrid(t *testing.T, grid *demux.AudioGrid, frames []demux.Frame) (aligned []demux.Frame) {
	for _, frame := range frames {
		require.NoError(t, grid.AlignFrame(frame, mediatest.CollectFrames(&aligned)))
	}
	return aligned
}

func TestAudioGridIsGaplessAndIndependentOfItsStart(t *testing.T) {
	const ticksPerMillisecond = mpegts.ClockRate / 1000
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		format, sampleCount := newAACFormat([]int{44_100, 48_000}[random.IntN(2)]), 1024
		if seed%2 == 0 {
			format, sampleCount = demux.NewOpusFormat(2), []int{480, 960, 2880}[random.IntN(3)]
		}
		offset, speed, jitter := 1e6*(1+random.Float64()), 0.98+0.04*random.Float64(), 10*ticksPerMillisecond*random.Float64()
		frames := generateAudio(format, sampleCount, func(ticks float64) float64 {
			if random.IntN(400) == 0 {
				offset += random.Float64() * mpegts.ClockRate
			}
			return offset + speed*ticks + jitter*random.Float64()
		})
		var early, late demux.AudioGrid
		lateIndex := random.IntN(len(frames) / 2)
		equalIndex := slices.IndexFunc(frames, func(frame demux.Frame) bool {
			return frame.DecodeTicks > frames[lateIndex].DecodeTicks+4*mpegts.ClockRate
		})
		output := alignToGrid(t, &early, frames[:equalIndex])
		alignToGrid(t, &late, frames[lateIndex:equalIndex])
		require.Equal(t, string(early.DescribeState()), string(late.DescribeState()), "seed %d", seed)
		for _, frame := range frames[equalIndex:] {
			output = append(output, alignToGrid(t, &early, []demux.Frame{frame})...)
			require.InDelta(t, frame.DecodeTicks+frame.DurationTicks, early.GetEndTicks(), 130*ticksPerMillisecond, "seed %d", seed)
		}
		for index, frame := range output[1:] {
			require.InDelta(t, output[index].DecodeTicks+output[index].DurationTicks, frame.DecodeTicks, 1, "seed %d", seed)
		}
	}
}

func TestAudioGridKeepsEveryFrameWhoseTimeIsRoundedToMilliseconds(t *testing.T) {
	const ticksPerMillisecond = mpegts.ClockRate / 1000
	for _, sampleRate := range []int{44_100, 48_000} {
		for offsetMilliseconds := range 64 {
			frames := generateAudio(newAACFormat(sampleRate), 1024, func(ticks float64) float64 {
				return float64((int(ticks)/ticksPerMillisecond + offsetMilliseconds) * ticksPerMillisecond)
			})
			// The first window has only one timestamp to go by.
			var grid demux.AudioGrid
			alignToGrid(t, &grid, frames[:100])
			require.True(t, slices.EqualFunc(frames[100:], alignToGrid(t, &grid, frames[100:]), func(input, output demux.Frame) bool { return slices.Equal(input.Data, output.Data) }),
				"sample_rate=%d, offset_ms=%d", sampleRate, offsetMilliseconds)
		}
	}
}

func TestAudioGridAfterAPauseDoesNotDependOnTheFormatOfItsSilence(t *testing.T) {
	frames := generateAudio(newAACFormat(44_100), 1024, func(ticks float64) float64 { return ticks })
	var early, late demux.AudioGrid
	var silence []demux.Frame
	alignToGrid(t, &early, frames[:50])
	for _, seconds := range []int64{3, 5} {
		require.NoError(t, early.FillUntil(frames[0].Format, seconds*mpegts.ClockRate, mediatest.CollectFrames(&silence)))
		require.NoError(t, late.FillUntil(newAACFormat(48_000), seconds*mpegts.ClockRate, func(demux.Frame) error { return nil }))
	}
	require.Len(t, silence, 5*44_100/1024-50)
	require.Equal(t, alignToGrid(t, &early, frames[220:]), alignToGrid(t, &late, frames[220:]))
	require.Equal(t, early.DescribeState(), late.DescribeState())
}
