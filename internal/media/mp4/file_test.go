package mp4_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// repeatChunks yields count sessions that each have chunks.
func repeatChunks(chunks []protocol.Chunk, count int) mp4.Chunks {
	return func(yield func(protocol.Chunk, error) bool) {
		for range count {
			for _, chunk := range chunks {
				if !yield(chunk, nil) {
					return
				}
			}
		}
	}
}

// readNoChunk is the mp4.ChunkReader of a stream that has ended.
func readNoChunk(protocol.Offset) mp4.Chunks { return repeatChunks(nil, 0) }

func ignoreCharge(int) error { return nil }

func convertChunks(t *testing.T, chunks []protocol.Chunk, isThumbnail bool) []byte {
	return convertRange(t, chunks, readNoChunk, isThumbnail)
}

func convertRange(t *testing.T, chunks []protocol.Chunk, readChunk mp4.ChunkReader, isThumbnail bool) []byte {
	file, err := mp4.ScanFile(repeatChunks(chunks, 1), readChunk, nil, isThumbnail, ignoreCharge)
	require.NoError(t, err)
	defer file.Close()
	var output bytes.Buffer
	require.NoError(t, file.Write(&output, repeatChunks(chunks, 1)))
	require.Equal(t, file.CountBytes(), int64(output.Len()))
	return output.Bytes()
}

func TestFileHasEveryFrame(t *testing.T) {
	for _, name := range []string{
		"regular", "video-only", "audio-only", "h265-open-gop", "h264-sets-once", "timestamp-wrap", "jump-back-in-gop", "video-pauses", "late-declared-video",
	} {
		t.Run(name, func(t *testing.T) {
			if name != "regular" {
				testenv.SkipSlowTest(t)
			}
			t.Parallel()
			input := mediatest.Samples[name].Encode(t)
			require.Equal(t, mediatest.HashDecodedFrames(t, input), mediatest.HashDecodedFrames(t, convertChunks(t, mediatest.SplitLog(t, input), false)))
		})
	}
}

// hashAudioPackets returns the hashes of the encoded AAC frames, which unlike the decoded ones do not depend on the previous frame.
func hashAudioPackets(t *testing.T, data []byte) (hashes []string) {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	for line := range strings.Lines(string(mediatest.RunReference(t, "-i", path, "-map", "0:a", "-c", "copy", "-bsf:a", "aac_adtstoasc", "-f", "framemd5", "-"))) {
		if !strings.HasPrefix(line, "#") {
			hashes = append(hashes, strings.TrimSpace(strings.Split(line, ",")[5]))
		}
	}
	require.NotEmpty(t, hashes)
	return hashes
}

func TestFileHasEveryFrameAroundAnAudioPause(t *testing.T) {
	input := mediatest.Samples["audio-pauses"].Encode(t)
	file := convertChunks(t, mediatest.SplitLog(t, input), false)
	require.Equal(t, mediatest.HashDecodedFrames(t, input)[0], mediatest.HashDecodedFrames(t, file)[0])
	stored, converted := hashAudioPackets(t, input), hashAudioPackets(t, file)
	silenceIndex := slices.IndexFunc(converted, func(hash string) bool { return !slices.Contains(stored, hash) })
	require.Positive(t, silenceIndex)
	require.Equal(t, slices.Insert(stored, silenceIndex, slices.Repeat(converted[silenceIndex:silenceIndex+1], len(converted)-len(stored))...), converted)
}

// The second clip starts with the encoder's priming frame, at a time that the first has covered.
func TestFileKeepsANewResolution(t *testing.T) {
	input := mediatest.Samples["new-resolution"].Encode(t)
	expected, actual := mediatest.HashDecodedFrames(t, input), hashConvertedFrames(t, input)
	require.Equal(t, expected[0], actual[0])
	require.Len(t, actual[1], len(expected[1])-1)
	stored, converted := hashAudioPackets(t, input), hashAudioPackets(t, convertChunks(t, mediatest.SplitLog(t, input), false))
	primingIndex := len(stored) / 2
	require.Equal(t, slices.Delete(stored, primingIndex, primingIndex+1), converted)
	require.Equal(t, expected[1][:primingIndex], actual[1][:primingIndex])
}

func TestSeekFindsThePictureOfItsTimeInALaterSession(t *testing.T) {
	first, second := mediatest.Samples["video-only"].Encode(t), mediatest.Samples["open-gop"].Encode(t)
	path := filepath.Join(t.TempDir(), "file.mp4")
	require.NoError(t, os.WriteFile(path, convertChunks(t, mediatest.SplitLog(t, first, second), false), 0o600))
	picture := mediatest.RunReference(t, "-ss", "13", "-i", path, "-an", "-frames:v", "1", "-f", "md5", "-")
	// The second session starts at 8 s, and its video up to three frames later than its audio.
	require.Contains(t, mediatest.HashDecodedFrames(t, second)[0][122:126], string(bytes.TrimSpace(bytes.TrimPrefix(picture, []byte("MD5=")))))
}

func TestThumbnailHasTheFirstKeyframeOfItsRange(t *testing.T) {
	input := mediatest.Samples["regular"].Encode(t)
	actual := mediatest.HashDecodedFrames(t, convertChunks(t, mediatest.SplitLog(t, input)[10:], true))
	require.Equal(t, [][]string{{mediatest.HashDecodedFrames(t, input)[0][50]}}, actual)
}

func TestPictureThatContinuesAfterTheRangeIsOmitted(t *testing.T) {
	chunks := mediatest.SplitLog(t, mediatest.Samples["video-only"].Encode(t))
	keyframe, headBytes := chunks[50], 4*mpegts.PacketBytes
	head, tail := protocol.NewChunk(keyframe.Offset, keyframe.Payload[:headBytes]), protocol.NewChunk(keyframe.Offset+protocol.Offset(headBytes), keyframe.Payload[headBytes:])
	head.Timestamp, head.Flags = keyframe.Timestamp, keyframe.Flags
	truncated, withoutKeyframe := append(slices.Clone(chunks[:50]), head), convertChunks(t, chunks[:50], false)
	newReader := func(next protocol.Chunk, err error) mp4.ChunkReader {
		return func(offset protocol.Offset) mp4.Chunks {
			require.Equal(t, head.End(), offset)
			return func(yield func(protocol.Chunk, error) bool) { yield(next, err) }
		}
	}
	readIncomplete := newReader(protocol.Chunk{}, protocol.Errorf(protocol.CodeIncomplete, "not reached"))
	require.Equal(t, withoutKeyframe, convertRange(t, truncated, newReader(tail, nil), false))
	require.Equal(t, withoutKeyframe, convertRange(t, truncated, readIncomplete, false))
	// head is also what a whole picture looks like if it fills its last packet.
	require.Greater(t, len(convertRange(t, truncated, newReader(chunks[51], nil), false)), len(withoutKeyframe))
	require.Equal(t, withoutKeyframe, convertChunks(t, truncated, false), "the stream ends within the picture")

	for expectedCode, readChunk := range map[protocol.Code]mp4.ChunkReader{
		protocol.CodeBadRequest:  newReader(tail, nil),
		protocol.CodeUnavailable: readIncomplete,
		protocol.CodeNoQuorum:    newReader(protocol.Chunk{}, protocol.Errorf(protocol.CodeNoQuorum, "no majority")),
	} {
		_, err := mp4.ScanFile(repeatChunks(truncated[50:], 1), readChunk, nil, true, ignoreCharge)
		require.Equal(t, expectedCode, protocol.GetCode(err))
	}
}

func TestInputThatNoFileCanHoldIsRefused(t *testing.T) {
	for expected, sessions := range map[string][][]byte{
		"cannot carry this MPEG-2 video":    {mediatest.Samples["mpeg2-video"].Encode(t)},
		"codec changes from H.264 to H.265": {mediatest.Samples["regular"].Encode(t), mediatest.Samples["h265-open-gop"].Encode(t)},
		"needs MPEG-TS":                     {[]byte("text")},
		"the range has no bytes":            nil,
	} {
		_, err := mp4.ScanFile(repeatChunks(mediatest.SplitLog(t, sessions...), 1), readNoChunk, nil, false, ignoreCharge)
		require.ErrorContains(t, err, expected)
		require.Equal(t, protocol.CodeBadRequest, protocol.GetCode(err))
	}
}

func TestMemoryDoesNotGrowWithTheLength(t *testing.T) {
	testenv.SkipSlowTest(t)
	const sessionCount = int(time.Hour / (8 * time.Second))
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	chunks := slices.Clip(mediatest.SplitLog(t, mediatest.Samples["regular"].Encode(t)))
	initialBytes := measureHeap()
	file, err := mp4.ScanFile(repeatChunks(chunks, sessionCount), readNoChunk, nil, false, ignoreCharge)
	require.NoError(t, err)
	defer file.Close()
	require.Less(t, measureHeap()-initialBytes, int64(512<<10), "the index of an hour has 5 MB")
	require.NoError(t, file.Write(io.Discard, repeatChunks(chunks, sessionCount)))
}
