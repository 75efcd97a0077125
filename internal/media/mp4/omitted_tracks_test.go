package mp4_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mp4"
)

func TestFileNamesTheTracksThatItOmits(t *testing.T) {
	for options, expected := range map[string]string{
		"-c:a mp2":                    "",
		"-map 1 -c:a aac -c:a:1 mp2":  "audio 2 (MP2)",
		"-ac 2 -c:a s302m -strict -2": "audio 1 (SMPTE 302M)",
	} {
		input := mediatest.RunReference(t, strings.Fields("-f lavfi -i color=size=32x32 -f lavfi -i sine=r=48000 -t 0.2 -map 0 -map 1 -c:v libx264 "+options+" -f mpegts -")...)
		file, err := mp4.ScanFile(repeatChunks(mediatest.SplitLog(t, input), 1), readNoChunk, nil, false, ignoreCharge)
		require.NoError(t, err)
		file.Close()
		require.Equal(t, expected, file.Omitted.String())
	}
}
