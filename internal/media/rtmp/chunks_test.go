package rtmp

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/flv"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestChunkReader(t *testing.T) {
	const (
		chunkSize4 = "\x02\x00\x00\x00\x00\x00\x04\x01\x00\x00\x00\x00" + "\x00\x00\x00\x04"
		abort4     = "\x02\x00\x00\x00\x00\x00\x04\x02\x00\x00\x00\x00" + "\x00\x00\x00\x04"
		// The headers of format 0 are for a video message of 8 bytes.
		timestamp40 = "\x00\x00\x28" + "\x00\x00\x08\x09\x01\x00\x00\x00"
		extension   = "\x01\x00\x00\x00"
		extended    = "\xff\xff\xff" + "\x00\x00\x08\x09\x01\x00\x00\x00" + extension
	)
	for name, test := range map[string]struct{ input, expected string }{
		"format 3 repeats the timestamp of format 0 as a delta": {"\x04" + timestamp40 + "abcd\xc4efgh" + "\xc4ijkl\xc4mnop", "40:abcdefgh 80:ijklmnop EOF"},
		"format 1 starts a chunk stream":                        {"\x44" + timestamp40[:7] + "abcd\xc4efgh" + "\x84\x00\x00\x01ijkl\xc4mnop", "40:abcdefgh 41:ijklmnop EOF"},
		"interleaved extended stream IDs":                       {"\x00\x05" + timestamp40 + "abcd" + "\x01\x05\x01" + timestamp40 + "ijkl" + "\xc1\x05\x00efgh\xc1\x05\x01mnop", "40:abcdefgh 40:ijklmnop EOF"},
		"repeated extended timestamp":                           {"\x04" + extended + "abcd\xc4" + extension + "efgh", "16777216:abcdefgh EOF"},
		"omitted extended timestamp":                            {"\x04" + extended + "abcd\xc4efgh" + "\x04" + extended + "ijkl\xc4" + extension, "16777216:abcdefgh 16777216:ijkl" + extension + " EOF"},
		"full header on a further chunk":                        {"\x04" + timestamp40 + "abcd\x04" + timestamp40 + "efgh", "40:abcdefgh EOF"},
		"aborted message":                                       {"\x04" + timestamp40 + "abcd" + abort4 + "\xc4ijkl\xc4mnop", "80:ijklmnop EOF"},
		"close between the chunks of a message":                 {"\x04" + timestamp40 + "abcd", io.ErrUnexpectedEOF.Error()},
	} {
		reader, actual := newChunkReader(iotest.OneByteReader(strings.NewReader(chunkSize4+test.input))), ""
		received, err := reader.readMessage()
		for ; err == nil; received, err = reader.readMessage() {
			if received.Type == flv.TypeVideo {
				actual += fmt.Sprintf("%d:%s ", received.Milliseconds, received.Body)
			}
		}
		require.Equal(t, test.expected, actual+err.Error(), name)
	}
}

// The clip starts at the first timestamp that needs more than 24 bits. rtmpsink uses librtmp.
func TestRealEncodersPublishWithExtendedTimestamps(t *testing.T) {
	t.Parallel()
	clip := mediatest.RunReference(t, strings.Fields("-f lavfi -i testsrc2=size=160x96 -f lavfi -i sine -t 2 -c:v libx264 -c:a aac -output_ts_offset 16778 -f flv -")...)
	expected, path := mediatest.HashDecodedFrames(t, clip), filepath.Join(t.TempDir(), "clip.flv")
	require.NoError(t, os.WriteFile(path, clip, 0o600))
	for name, commandLine := range map[string]string{
		"ffmpeg":   "ffmpeg -v error -copyts -i %s -c copy -f flv %s",
		"ffmpeg 9": mediatest.ReferenceFFmpeg + " -v error -copyts -i %s -c copy -f flv %s",
		"librtmp":  "gst-launch-1.0 -q filesrc blocksize=1000000 location=%s ! video/x-flv ! rtmpsink sync=false location=%s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address, recorder := startRecorder(t)
			arguments := strings.Fields(fmt.Sprintf(commandLine, path, "rtmp://"+address+"/live/news"))
			output, err := exec.CommandContext(t.Context(), testenv.RequireProgram(t, arguments[0]), arguments[1:]...).CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.NoError(t, <-recorder.Closed)
			require.Equal(t, expected, mediatest.HashDecodedFrames(t, mediatest.JoinPayloads(recorder.Chunks)))
		})
	}
}
