package hls

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const aacFrameTicks = 1024 * mpegts.ClockRate / 48000

func encodeInput(t *testing.T, seconds, keyframeInterval int) []byte {
	arguments := fmt.Sprintf("-v error -f lavfi -i testsrc2=s=32x32:r=25 -f lavfi -i sine=r=48000 -t %d -threads 1 -c:a aac -c:v libx264 -preset ultrafast -g %d -f mpegts -", seconds, keyframeInterval)
	input, err := exec.Command(testenv.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	return input
}

// listAudioGaps returns the ticks from the end of each audio PES packet of data to the start of the next.
func listAudioGaps(data []byte) (gaps []int64) {
	ends := trackEnds{video: mpegts.Track{PID: videoPID}, audio: mpegts.Track{PID: audioPID}}
	for packet := range slices.Chunk(mpegts.Packet(data), packetBytes) {
		previousTicks := ends.pesTicks
		ends.addPacket(packet)
		if previousTicks != 0 && ends.pesTicks != previousTicks {
			gaps = append(gaps, ends.pesTicks-ends.audioEndTicks)
		}
	}
	return gaps
}

func TestHeldAudioDoesNotOverlapTheSilence(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, keyframeInterval := range []int{25, 50, 200} {
		input := encodeInput(t, 80, keyframeInterval)
		for _, endSeconds := range []float64{6, 6.7, 7.1, 7.4, 7.7, 8.5, 9.3, 13, 15.2, 17.3, 20, 30, 72, 100} {
			if endSeconds < float64(2*keyframeInterval)/25+1.4 {
				continue // No segment lacks audio.
			}
			t.Run(fmt.Sprintf("keyframe_interval=%d,end_seconds=%v", keyframeInterval, endSeconds), func(t *testing.T) {
				t.Parallel()
				log, _, err := publishInput(t, pauseAudio(input, 2.5, endSeconds, true), true)
				require.NoError(t, err)
				requireAscendingDecodeTimes(t, log)
				_, files := downloadReplay(t, log)
				served := slices.Concat(files...)
				require.Empty(t, mediatest.ListCounterJumps(served, false))
				require.Less(t, slices.Max(listAudioGaps(served)), int64(MinAudioGapTicks/2))
			})
		}
	}
}

func TestAudioThatIsHeldDuringAShortPauseIsServed(t *testing.T) {
	testenv.SkipSlowTest(t)
	input := pauseAudio(mediatest.Samples["regular"].Encode(t), 2.5, 4.5, true)
	log, _, err := publishInput(t, input, true)
	require.NoError(t, err)
	_, files := downloadReplay(t, log)
	require.True(t, isSubsequence(hashFrames(t, input)["audio"], hashFrames(t, slices.Concat(files...))["audio"]))
}
