package mediatest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// ReferenceFFmpeg is the name of ffmpeg 9, which has Enhanced RTMP. The program named ffmpeg may be
// older, and must have SRT.
const ReferenceFFmpeg = "ffmpeg9"

// RunReference returns the standard output of ReferenceFFmpeg.
func RunReference(t testing.TB, arguments ...string) []byte {
	t.Helper()
	var diagnostics bytes.Buffer
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, ReferenceFFmpeg), append([]string{"-nostdin", "-v", "error"}, arguments...)...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "%s", &diagnostics)
	return output
}

// HashDecodedFrames returns the MD5 of each frame that ffmpeg decodes from data, by track, with video first.
func HashDecodedFrames(t testing.TB, data []byte) [][]string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return HashDecodedInput(t, path)
}

// HashDecodedInput is HashDecodedFrames for a path or URL.
func HashDecodedInput(t testing.TB, input string) (hashesByTrack [][]string) {
	t.Helper()
	// With skip_manual the decoder keeps priming samples, whose count only some containers hold.
	const outputOptions = "-map 0:v? -map 0:a? -fps_mode passthrough -noautoscale -threads 1 -filter_threads 1 -f framemd5 -"
	output := RunReference(t, append([]string{"-threads", "1", "-flags2", "skip_manual", "-i", input}, strings.Fields(outputOptions)...)...)
	for line := range strings.Lines(string(output)) {
		fields := strings.Split(line, ",")
		trackIndex, err := strconv.Atoi(fields[0])
		if err == nil {
			for len(hashesByTrack) <= trackIndex {
				hashesByTrack = append(hashesByTrack, nil)
			}
			hashesByTrack[trackIndex] = append(hashesByTrack[trackIndex], strings.TrimSpace(fields[5]))
		}
	}
	require.NotEmpty(t, hashesByTrack)
	return hashesByTrack
}
