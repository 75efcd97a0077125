package demux_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// generateJitteredAudio returns 30 s of AAC or Opus whose clock runs at speed, with one of mediatest.AudioJitters.
func generateJitteredAudio(jitterName string, seed uint64, speed float64) []demux.Frame {
	random := rand.New(rand.NewPCG(seed, 0))
	format, sampleCount := newAACFormat([]int{44_100, 48_000}[random.IntN(2)]), 1024
	if seed%3 == 0 {
		format, sampleCount = demux.NewOpusFormat(2), 960
	}
	offset, index := 1e6*(1+random.Float64()), random.IntN(4)
	return generateAudio(format, sampleCount, func(ticks float64) float64 {
		index++
		return offset + speed*ticks + float64(mediatest.AudioJitters[jitterName](random, index, int64(sampleCount*mpegts.ClockRate/format.SampleRate)))
	})
}

// countCorrections returns how many of frames addFrame drops, and how many silent frames it adds.
func countCorrections(t *testing.T, frames []demux.Frame, addFrame func(demux.Frame, demux.VisitFunc) error) (droppedCount, silentCount int) {
	var output []demux.Frame
	for _, frame := range frames {
		require.NoError(t, addFrame(frame, mediatest.CollectFrames(&output)))
	}
	for _, frame := range output {
		if frame.IsSilence {
			silentCount++
		}
	}
	return len(frames) + silentCount - len(output), silentCount
}

func TestTimelineKeepsEveryFrameOfAudioWithJitter(t *testing.T) {
	for name := range mediatest.AudioJitters {
		for seed := range uint64(100) {
			droppedCount, silentCount := countCorrections(t, generateJitteredAudio(name, seed, 1), new(demux.Timeline).AddFrame)
			require.Zero(t, droppedCount, "%s, seed %d", name, seed)
			require.LessOrEqual(t, silentCount, 3, "%s, seed %d", name, seed)
		}
	}
}

// The grid has no hysteresis, so it may move by one frame in each window.
func TestAudioGridKeepsTheFramesOfAudioWithJitter(t *testing.T) {
	for name := range mediatest.AudioJitters {
		var frameCount, totalCount int
		for seed := range uint64(100) {
			frames := generateJitteredAudio(name, seed, 1)
			droppedCount, _ := countCorrections(t, frames, new(demux.AudioGrid).AlignFrame)
			require.LessOrEqual(t, droppedCount, 12, "%s, seed %d", name, seed)
			frameCount, totalCount = frameCount+len(frames), totalCount+droppedCount
		}
		t.Logf("%s: dropped %d of %d frames", name, totalCount, frameCount)
		require.Less(t, totalCount, frameCount/500, name)
	}
}

func TestSampleCountFollowsTheDriftOfAudioWithJitter(t *testing.T) {
	for name := range mediatest.AudioJitters {
		for seed := range uint64(40) {
			speed := []float64{0.98, 0.995, 1.005, 1.02}[seed%4]
			frames := generateJitteredAudio(name, seed, speed)
			for _, addFrame := range []func(demux.Frame, demux.VisitFunc) error{new(demux.Timeline).AddFrame, new(demux.AudioGrid).AlignFrame} {
				droppedCount, silentCount := countCorrections(t, frames, addFrame)
				require.InDelta(t, (speed-1)*float64(len(frames)), silentCount-droppedCount, 8, "%s, seed %d", name, seed)
				require.LessOrEqual(t, min(droppedCount, silentCount), 4, "%s, seed %d", name, seed)
			}
		}
	}
}

func TestAudioGridWithJitterIsIndependentOfItsStart(t *testing.T) {
	const lateIndex, equalIndex = 300, 500 // 4 s of the shortest frames.
	for name := range mediatest.AudioJitters {
		for seed := range uint64(100) {
			frames := generateJitteredAudio(name, seed, 1)[seed:]
			var early, late demux.AudioGrid
			alignToGrid(t, &early, frames[:equalIndex])
			alignToGrid(t, &late, frames[lateIndex:equalIndex])
			require.Equal(t, string(early.DescribeState()), string(late.DescribeState()), "%s, seed %d", name, seed)
		}
	}
}
