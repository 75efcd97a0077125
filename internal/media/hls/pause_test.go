package hls

import (
	"bytes"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestVideoPauseDecodesWithoutErrorsFromEverySegment(t *testing.T) {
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
