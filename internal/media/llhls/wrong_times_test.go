package llhls

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// packageShiftedPictures adds seconds to the times of count pictures from firstIndex. Every 25th picture is a keyframe, and the audio is mono.
func packageShiftedPictures(t *testing.T, batchSeconds float64, firstIndex, count int, seconds int64) []segment {
	input := encoder{seconds: 8, frameRate: 25, batchSeconds: batchSeconds, keyframeSeconds: 1, isMono: true}.encodeSession(rand.New(rand.NewPCG(1, 1)))
	edited := mediatest.EditFrames(t, input, demux.VideoTrack, func(index int, payload *mpegts.Payload) {
		if index >= firstIndex && index < firstIndex+count {
			payload.DecodeTicks += seconds * mpegts.ClockRate
			payload.PresentationTicks += seconds * mpegts.ClockRate
		}
	})
	return packageChunks(t, mediatest.SplitLog(t, edited), hls.Sequence{})
}

func TestPicturesWithWrongTimesExtendNoSegment(t *testing.T) {
	for seed := range uint64(2 * *seedCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		batchSeconds, firstIndex, count := []float64{0.02, 0.35}[random.IntN(2)], 50+random.IntN(2)*random.IntN(25), 1+random.IntN(2)*random.IntN(90)
		seconds := []int64{-2000, -55, -30, -12, 12, 30, 55, 2000}[random.IntN(8)]
		t.Run(fmt.Sprintf("batchSeconds=%v,firstIndex=%d,count=%d,seconds=%d", batchSeconds, firstIndex, count, seconds), func(t *testing.T) {
			t.Parallel()
			for _, listed := range packageShiftedPictures(t, batchSeconds, firstIndex, count, seconds) {
				require.Less(t, max(listed.duration, listed.targetDuration), 3*time.Second)
				require.EqualValues(t, "aac_2_48000_1", listed.init.audio)
			}
		})
	}
}
