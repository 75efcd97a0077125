package flv

import (
	"bytes"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestCaptionsAndCuePointsAreStoredAsTimedMetadata(t *testing.T) {
	t.Parallel()
	tags := encodeTags(t, h264Options+aacOptions)
	expectedFrames, middle := hashTags(t, tags), len(tags)/2
	cuePoint, caption := "\x02\x00\x0aonCuePoint\x02\x00\x02ad", "\x02\x00\x0aonTextData\x02\x01\x2c"+strings.Repeat("x", 300)
	tags = slices.Insert(tags, middle, Tag{TypeData, tags[middle].Milliseconds, []byte("\x02\x00\x0d@setDataFrame" + caption)})
	output := remuxTags(t, slices.Insert(tags, 0, Tag{TypeData, 0, []byte(cuePoint)}))
	requireEqualFrames(t, expectedFrames, output)

	runProgram := func(name, arguments string) string {
		command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, name), strings.Fields("-v error "+arguments)...)
		command.Stdin = bytes.NewReader(output)
		result, err := command.CombinedOutput()
		require.NoError(t, err, "%s", result)
		return string(result)
	}
	require.Contains(t, runProgram("ffprobe", "-select_streams d -show_entries stream=codec_name -of csv -"), "timed_id3")
	// ffmpeg 5.1 removes the first five bytes of each tag.
	require.Equal(t, 2, bytes.Count(output, []byte("ID3\x04\x00\x00")))
	require.Equal(t,
		"\x00\x00\x00\x00\x26PRIV\x00\x00\x00\x1c\x00\x00rtmp.amf0\x00"+cuePoint+"\x00\x00\x00\x02\x50PRIV\x00\x00\x02\x46\x00\x00rtmp.amf0\x00"+caption,
		strings.ReplaceAll(runProgram("ffmpeg", "-i - -map 0:d -c copy -f data -"), "ID3\x04\x00", ""))
}
