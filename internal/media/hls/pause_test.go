package hls

import (
	"bytes"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestVideoPauseDecodesWithoutErrorsFromEverySegment(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, name := range []string{"video-pauses-in-gop", "video-pauses-in-b-frames", "h265-pauses-after-idr", "h265-pauses-in-open-gop", "sets-once-and-pause"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := mediatest.Samples[name].Encode(t)
			log, _, err := publishInput(t, input, false)
			require.NoError(t, err)
			requireAscendingDecodeTimes(t, log)
			_, files := downloadReplay(t, log)
			expected := hashFrames(t, input)["video"]
			for index := range files {
				joined := slices.Concat(files[index:]...)
				command := exec.Command(testenv.RequireProgram(t, "ffmpeg"), strings.Fields("-v error -threads 1 -f mpegts -i - -map 0:v -f null -")...)
				command.Stdin = bytes.NewReader(joined)
				diagnostics, err := command.CombinedOutput()
				require.NoError(t, err)
				require.NotRegexp(t, `\[(h264|hevc) @`, string(diagnostics), "from segment %d", index)
				require.Subset(t, expected, hashFrames(t, joined)["video"], "from segment %d", index)
			}
		})
	}
}

// holdFrames moves the last frameCount video frames before the pause of input to its end.
func holdFrames(input []byte, frameCount int) []byte {
	packets := slices.Collect(slices.Chunk(mpegts.Packet(input), packetBytes))
	var starts []int
	var previousTicks int64
	for index, packet := range packets {
		header, _ := packet.SplitPES()
		ticks, found := header.GetDecodeTicks()
		if !found || packet.GetPID() != videoPID {
			continue
		}
		if starts != nil && ticks-previousTicks > mpegts.ClockRate {
			isVideo := map[uint16]int{videoPID: 1}
			slices.SortStableFunc(packets[starts[len(starts)-frameCount]:index], func(a, b mpegts.Packet) int { return isVideo[a.GetPID()] - isVideo[b.GetPID()] })
		}
		starts, previousTicks = append(starts, index), ticks
	}
	return slices.Concat(packets...)
}

func TestFramesThatAreHeldDuringAPauseFollowItsFiller(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, name := range []string{"video-pauses-in-gop", "video-pauses-in-b-frames"} {
		for _, frameCount := range []int{1, 10, 40} {
			input := holdFrames(mediatest.Samples[name].Encode(t), frameCount)
			log, _, err := publishInput(t, input, false)
			require.NoError(t, err)
			requireAscendingDecodeTimes(t, log)
			_, files := downloadReplay(t, log)
			require.Subset(t, hashFrames(t, slices.Concat(files...))["video"], hashFrames(t, input)["video"])
		}
	}
}

// Without transcoding, no bounded copy of an open GOP decodes. The playlist is late, but has every frame.
func TestOneSegmentSpansAVideoPauseInAnOpenGOP(t *testing.T) {
	testenv.SkipSlowTest(t)
	log := publishVideoPause(t, "-g 50 -bf 2 -x264-params open-gop=1")
	segments, files := downloadReplay(t, log)
	require.Greater(t, findLongestDuration(segments), 12*time.Second)
	var stored []byte
	for _, chunk := range log.chunks {
		stored = append(stored, chunk.Payload...)
	}
	require.Equal(t, hashFrames(t, stored)["video"], hashFrames(t, slices.Concat(files...))["video"])
}

func TestPauseInAGroupThatCannotBeRepeatedLeavesNoSegmentWithoutVideo(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, options := range []string{"-g 50 -bf 2 -x264-params open-gop=1", "-g 250 -b:v 20M -maxrate 20M -bufsize 2M -nal-hrd cbr"} {
		_, files := downloadReplay(t, publishVideoPause(t, options))
		for index, file := range files {
			require.Positive(t, summarizeFile(file).video.pesCount, "segment %d with %s", index, options)
		}
	}
}

// publishVideoPause stores 16 s of audio, and H.264 with the ffmpeg options that pauses from 3 to 15 s.
func publishVideoPause(t *testing.T, options string) *memoryLog {
	input, err := exec.Command(testenv.RequireProgram(t, "ffmpeg"), strings.Fields("-v error -f lavfi -i testsrc2=s=160x90 -f lavfi -i sine -t 16 -threads 1 -c:a aac -c:v libx264 -preset veryfast "+
		options+` -vf select=not(between(t\,3\,15)) -fps_mode passthrough -max_interleave_delta 0 -f mpegts -`)...).Output()
	require.NoError(t, err)
	log, _, err := publishInput(t, input, false)
	require.NoError(t, err)
	return log
}
