package media_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

type chunkerConstructor = func(func(media.Chunk) error, func(string)) *media.Chunker

func ignoreWarning(string) {}

// runChunker runs on a fake clock, so the hold timeout never expires.
func runChunker(t *testing.T, newChunker chunkerConstructor, input []byte, writeBytes int) (chunks []media.Chunk, warnings []string, err error) {
	var recorder mediatest.Recorder
	synctest.Test(t, func(*testing.T) {
		chunker := newChunker(recorder.WriteChunk, func(text string) { warnings = append(warnings, text) })
		for part := range slices.Chunk(input, writeBytes) {
			_, writeErr := chunker.Write(part)
			err = cmp.Or(err, writeErr, chunker.Flush())
		}
		err = cmp.Or(err, chunker.Close())
	})
	return recorder.Chunks, warnings, err
}

// describeMarks returns K for each keyframe, D for each discontinuity and S for each split, with its timestamp.
func describeMarks(chunks []media.Chunk) (marks []string) {
	for _, chunk := range chunks {
		if chunk.Flags != 0 {
			marks = append(marks, fmt.Sprint([]string{"", "K", "D", "DK", "S"}[chunk.Flags], "@", chunk.Timestamp.Round(time.Millisecond)))
		}
	}
	return marks
}

func shiftFrame(frames []mediatest.Frame, index int, ticks int64) []mediatest.Frame {
	frames[index].DecodeTicks += ticks
	return frames
}

func TestMarksDoNotDependOnWriteSizes(t *testing.T) {
	generateFrames := mediatest.GenerateFrames
	for name, test := range map[string]struct {
		frames   []mediatest.Frame
		expected []string
	}{
		"regular":             {generateFrames(0, 60, 25), []string{"K@0s", "K@1s", "K@2s"}},
		"intra only":          {generateFrames(0, 40, 1), []string{"K@0s", "K@760ms", "K@1.52s"}},
		"long GOP":            {generateFrames(0, 260, 250), []string{"K@0s", "K@10s"}},
		"GOP above a minute":  {generateFrames(0, 1660, 1650), []string{"K@0s", "S@1m0s", "S@1m4s", "K@1m6s"}},
		"field pictures":      {[]mediatest.Frame{{IsKeyframe: true}, {DecodeTicks: 1800, IsKeyframe: true}, {DecodeTicks: 88200}, {DecodeTicks: 90000, IsKeyframe: true}, {DecodeTicks: 91800, IsKeyframe: true}}, []string{"K@0s", "K@1s"}},
		"early frame":         {shiftFrame(generateFrames(0, 60, 25), 10, -3690), []string{"K@0s", "K@1s", "K@2s"}},
		"early keyframe":      {shiftFrame(generateFrames(0, 60, 25), 25, -3690), []string{"K@0s", "K@959ms", "K@2s"}},
		"outlier ahead":       {shiftFrame(generateFrames(0, 60, 25), 10, 450000), []string{"K@0s", "K@1s", "K@2s"}},
		"outlier far ahead":   {shiftFrame(generateFrames(0, 60, 25), 10, 1<<30), []string{"K@0s", "K@1s", "K@2s"}},
		"outlier behind":      {shiftFrame(generateFrames(900000, 60, 25), 10, -450000), []string{"K@10s", "K@11s", "K@12s"}},
		"GOP of 4 s":          {generateFrames(0, 110, 100), []string{"K@0s", "K@4s"}},
		"no first keyframe":   {generateFrames(0, 130, 125)[1:], []string{"K@5s"}},
		"wraparound":          {generateFrames(1<<33-45000, 30, 25), []string{"K@26h30m43.218s", "K@26h30m44.218s"}},
		"restart":             {slices.Repeat(generateFrames(0, 5, 25), 2), []string{"K@0s", "DK@0s"}},
		"dropped frames":      {append(generateFrames(0, 5, 25), generateFrames(180000, 5, 25)...), []string{"K@0s", "DK@2s"}},
		"variable frame rate": {append(generateFrames(0, 5, 25), generateFrames(180000, 5, 25)[1:]...), []string{"K@0s"}},
		"jump inside a GOP":   {append(generateFrames(0, 5, 25), generateFrames(10800000, 5, 3)[1:]...), []string{"K@0s", "DK@2m0.12s"}},
		"new SPS":             {append(generateFrames(0, 5, 25), mediatest.Frame{DecodeTicks: 18000, IsKeyframe: true, Level: 40}), []string{"K@0s", "DK@200ms"}},
	} {
		input := mediatest.MuxFrames(t, test.frames)
		for packet := range slices.Chunk(input, mpegts.PacketBytes) {
			if mpegts.Packet(packet).IsRandomAccess() {
				packet[5] &^= 0x40 // The NAL units alone must identify a keyframe.
			}
		}
		for _, writeBytes := range []int{1, 187, 188, 1316, 4096, len(input)} {
			chunks, _, err := runChunker(t, media.NewChunker, input, writeBytes)
			require.NoError(t, err)
			require.Equal(t, test.expected, describeMarks(chunks), "%s in writes of %d bytes", name, writeBytes)
			require.Equal(t, input, mediatest.JoinPayloads(chunks))
			for _, chunk := range chunks {
				require.Zero(t, len(chunk.Payload)%mpegts.PacketBytes)
				if chunk.Flags&protocol.FlagKeyframe != 0 {
					require.EqualValues(t, mpegts.PATPID, mpegts.Packet(chunk.Payload).GetPID())
				}
			}
		}
	}
}

func TestOtherBytesPassThroughAndMarksResume(t *testing.T) {
	video, garbage := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 5, 25)), make([]byte, 9<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(garbage)
	input := slices.Concat(garbage[:77], video, garbage, video, video[:100])
	chunks, _, err := runChunker(t, media.NewChunker, input, len(input))
	require.NoError(t, err)
	require.True(t, bytes.Equal(input, mediatest.JoinPayloads(chunks)))
	require.Equal(t, []string{"K@0s", "DK@0s"}, describeMarks(chunks))
	for _, chunk := range chunks {
		require.LessOrEqual(t, len(chunk.Payload), protocol.MaxPayloadBytes)
	}
}

func TestStalledInputIsWrittenAtAnyLength(t *testing.T) {
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 30, 25))
	for length := 1; length < 3000; length += 47 {
		synctest.Test(t, func(t *testing.T) {
			var recorder mediatest.Recorder
			chunker := media.NewChunker(recorder.WriteChunk, ignoreWarning)
			_, _ = chunker.Write(input[:length])
			time.Sleep(time.Second)
			synctest.Wait()
			require.Equal(t, input[:length], mediatest.JoinPayloads(recorder.Chunks))
			_, _ = chunker.Write(input[length:])
			require.NoError(t, chunker.Close())
			require.Equal(t, input, mediatest.JoinPayloads(recorder.Chunks))
			require.Contains(t, describeMarks(recorder.Chunks), "K@1s")
		})
	}
}

func TestStrictChunkerMarksAnUnalignedGap(t *testing.T) {
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 15, 10))
	synctest.Test(t, func(t *testing.T) {
		var recorder mediatest.Recorder
		chunker := media.NewStrictChunker(recorder.WriteChunk, ignoreWarning)
		_, _ = chunker.Write(input[:3000])
		require.NoError(t, chunker.MarkGap())
		_, _ = chunker.Write(input[4456:])
		require.NoError(t, chunker.Close())
		require.Equal(t, []string{"DK@0s", "DK@400ms"}, describeMarks(recorder.Chunks))
		require.Zero(t, len(mediatest.JoinPayloads(recorder.Chunks))%mpegts.PacketBytes)
	})
}

func TestStrictChunkerWritesNothingOfInvalidInput(t *testing.T) {
	for _, input := range [][]byte{[]byte("text"), []byte("GET /"), bytes.Repeat([]byte{mpegts.SyncByte}, 2<<20)} {
		chunks, _, err := runChunker(t, media.NewStrictChunker, input, 1316)
		require.ErrorContains(t, err, "the input is not MPEG-TS")
		require.Empty(t, chunks)
	}
}

func TestStrictChunkerKeepsEveryWholePacket(t *testing.T) {
	const packetBytes = mpegts.PacketBytes
	video := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 60, 25))
	for name, test := range map[string]struct{ input, expected []byte }{
		"start inside a packet": {video[100:], video[packetBytes:]},
		"truncated packet":      {slices.Concat(video[:50*packetBytes+50], video[51*packetBytes:]), slices.Concat(video[:50*packetBytes], video[51*packetBytes:])},
		"inserted bytes":        {slices.Concat(video[:50*packetBytes], []byte("no packet"), video[50*packetBytes:]), video},
		"M2TS":                  {mediatest.PadPackets(video, 4, 0), video},
		"204-byte packets":      {mediatest.PadPackets(video, 0, 16), video},
	} {
		for _, writeBytes := range []int{1316, len(test.input)} {
			chunks, _, err := runChunker(t, media.NewStrictChunker, test.input, writeBytes)
			require.NoError(t, err, name)
			require.True(t, bytes.Equal(test.expected, mediatest.JoinPayloads(chunks)), "%s in writes of %d bytes", name, writeBytes)
			require.Len(t, describeMarks(chunks), 3, name)
		}
	}
}

func TestEachDefectIsReportedOnce(t *testing.T) {
	video := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 60, 25))
	for expected, input := range map[string][]byte{
		"is not MPEG-TS": bytes.Repeat([]byte("Good text. "), 20000),
		"no keyframe or recovery point for 10.5s": mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 900, 300)),
		"has no keyframe or recovery point;":      mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 60, 300)[1:]),
		"is damaged: 3 bytes":                     slices.Concat(video, []byte("abc"), video, []byte("d"), video),
		"has no PAT and PMT":                      mediatest.DeletePackets(video, func(_ int, packet mpegts.Packet) bool { return packet.GetPID() == mpegts.PATPID }),
	} {
		_, warnings, err := runChunker(t, media.NewChunker, input, 1316)
		require.NoError(t, err)
		require.Len(t, warnings, 1, expected)
		require.Contains(t, warnings[0], expected)
	}
	_, warnings, _ := runChunker(t, media.NewChunker, mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 600, 250)), 1316)
	require.Empty(t, warnings)
}

func BenchmarkChunker(b *testing.B) {
	input := mediatest.MuxFrames(b, mediatest.GenerateFrames(0, 1000, 50))
	chunker := media.NewStrictChunker(func(media.Chunk) error { return nil }, ignoreWarning)
	defer chunker.Close()
	for b.SetBytes(int64(len(input))); b.Loop(); {
		for part := range slices.Chunk(input, 1316) {
			_, _ = chunker.Write(part)
		}
	}
}

func FuzzChunker(f *testing.F) {
	f.Add(mediatest.MuxFrames(f, mediatest.GenerateFrames(0, 2, 1)), uint16(500))
	f.Fuzz(func(t *testing.T, input []byte, writeBytes uint16) {
		chunks, warnings, err := runChunker(t, media.NewChunker, input, 1+int(writeBytes))
		require.NoError(t, err)
		require.True(t, bytes.Equal(input, mediatest.JoinPayloads(chunks)))
		rewritesHeaders := strings.Contains(strings.Join(warnings, "\n"), "do not repeat the parameter sets")
		chunks, _, _ = runChunker(t, media.NewStrictChunker, input, 1+int(writeBytes))
		for index, chunk := range chunks {
			require.False(t, index > 0 && chunk.Flags == protocol.FlagDiscontinuity, "chunk %d is a discontinuity without a keyframe", index)
			require.EqualValues(t, mpegts.SyncByte, chunk.Payload[0])
			require.Zero(t, len(chunk.Payload)%mpegts.PacketBytes)
			for packet := range slices.Chunk(chunk.Payload, mpegts.PacketBytes) {
				var found bool
				_, input, found = bytes.Cut(input, packet)
				require.True(t, found || rewritesHeaders, "chunk %d has a packet that is changed, repeated or reordered", index)
			}
		}
	})
}
