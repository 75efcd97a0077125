package demux_test

import (
	"bytes"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func demultiplex(t *testing.T, chunks []protocol.Chunk) []demux.Frame {
	return mediatest.Demultiplex(t, chunks...)
}

func remultiplex(frames []demux.Frame) (data []byte) {
	var timeline demux.Timeline
	var muxer mpegts.Muxer
	for _, frame := range frames {
		_ = timeline.AddFrame(frame, func(shifted demux.Frame) error { // It returns only this error.
			data = muxer.AppendPayload(data, shifted.Payload)
			return nil
		})
	}
	return data
}

func TestEverySampleKeepsItsPicturesAndGetsIncreasingTimes(t *testing.T) {
	for name, sample := range mediatest.Samples {
		t.Run(name, func(t *testing.T) {
			if name != "regular" {
				testenv.SkipSlowTest(t)
			}
			t.Parallel()
			input := sample.Encode(t)
			output := remultiplex(demultiplex(t, mediatest.SplitLog(t, input)))
			require.Empty(t, mediatest.ListCounterJumps(output, true))
			expected := mediatest.HashDecodedFrames(t, input)
			if name == "new-pids" { // ffmpeg takes the second half of the input for another track.
				expected[0] = append(expected[0], expected[1]...)
			}
			require.Equal(t, expected[0], mediatest.HashDecodedFrames(t, output)[0])
			lastTicks := map[int]int64{}
			for _, frame := range demultiplex(t, []protocol.Chunk{protocol.NewChunk(0, output)}) {
				require.Greater(t, frame.DecodeTicks, lastTicks[frame.TrackIndex])
				lastTicks[frame.TrackIndex] = frame.DecodeTicks
			}
		})
	}
}

func TestFramesDoNotDependOnTheStartingKeyframe(t *testing.T) {
	// The muxer holds the last audio before the pause until its end.
	const pauseArguments = "-f lavfi -i testsrc2=size=64x36:rate=25 -f lavfi -i sine -t 20 -af aselect=not(between(t\\,3\\,17)) -max_interleave_delta 0 " +
		"-c:v libx264 -threads 1 -preset veryfast -g 50 -sc_threshold 0 -c:a aac -aac_coder fast -f mpegts -"
	pause, err := exec.Command(testenv.RequireProgram(t, "ffmpeg"), strings.Fields(pauseArguments)...).Output()
	require.NoError(t, err)
	for expectedCount, input := range map[int][]byte{4: mediatest.Samples["regular"].Encode(t), 10: pause} {
		chunks := mediatest.SplitLog(t, input)
		all, startCount := demultiplex(t, chunks), 0
		for index, chunk := range chunks {
			if chunk.Flags&protocol.FlagKeyframe != 0 {
				start := slices.IndexFunc(all, func(frame demux.Frame) bool { return slices.Contains(frame.Marks, chunk.ChunkHeader) })
				require.Equal(t, all[start:], demultiplex(t, chunks[index:]))
				startCount++
			}
		}
		require.Equal(t, expectedCount, startCount)
	}
}

func TestPictureIsCompleteAtTheEndOfItsChunk(t *testing.T) {
	var demuxer demux.Demuxer
	chunks, promptCount := mediatest.SplitLog(t, mediatest.Samples["regular"].Encode(t)), 0
	for _, chunk := range chunks {
		var frames []demux.Frame
		require.NoError(t, demuxer.AddChunk(chunk, mediatest.CollectFrames(&frames)))
		if slices.ContainsFunc(frames, func(frame demux.Frame) bool {
			return frame.TrackIndex == demux.VideoTrack && mpegts.ConvertTicks(frame.DecodeTicks) == chunk.Timestamp
		}) {
			promptCount++
		}
	}
	require.Greater(t, promptCount, len(chunks)*9/10)
}

func TestTruncatedLastPictureOfASessionIsDropped(t *testing.T) {
	input := mediatest.Samples["regular"].Encode(t)
	whole := mediatest.SplitLog(t, input)
	second := slices.IndexFunc(whole[1:], func(chunk protocol.Chunk) bool { return chunk.Flags != 0 }) + 1
	truncated := input[:int(whole[second].Offset)+6*mpegts.PacketBytes]
	expected := mediatest.HashDecodedFrames(t, input)[0]
	actual := mediatest.HashDecodedFrames(t, remultiplex(demultiplex(t, mediatest.SplitLog(t, truncated, input))))[0]
	require.Equal(t, slices.Concat(expected[:second], expected), actual)
}

func TestLastPictureOfASessionIsKeptIfAudioShowsItsEnd(t *testing.T) {
	frames := mediatest.ListOddFrames("constant time")
	picture, audio := frames[slices.IndexFunc(frames, (*demux.Frame).IsJoinPoint)].Payload, frames[slices.IndexFunc(frames, func(frame *demux.Frame) bool { return !frame.IsMainTrack() })].Payload
	var session []byte
	var muxer mpegts.Muxer
	// Above 64 KiB, a PES packet has no length.
	for picture.Data = slices.Concat(picture.Data, bytes.Repeat([]byte{0x55}, 70_000)); session == nil || mpegts.Packet(session[len(session)-mpegts.PacketBytes:]).IsStuffed(); {
		picture.Data, muxer = append(picture.Data, 0x55), mpegts.Muxer{}
		session = muxer.AppendPayload(nil, picture)
	}
	countPictures := func(first []byte) int {
		return len(slices.DeleteFunc(demultiplex(t, mediatest.SplitLog(t, first, session)), func(frame demux.Frame) bool { return !frame.IsMainTrack() }))
	}
	require.Equal(t, 1, countPictures(session))
	require.Equal(t, 2, countPictures(muxer.AppendPayload(slices.Clone(session), audio)))
}

func TestInputWithoutTablesFails(t *testing.T) {
	var demuxer demux.Demuxer
	var err error
	for range 3 {
		err = demuxer.AddChunk(protocol.NewChunk(0, bytes.Repeat([]byte("text"), protocol.MaxPayloadBytes/4)), nil)
	}
	require.ErrorIs(t, err, demux.ErrNoProgram)
}

func FuzzDemuxer(f *testing.F) {
	f.Add(mediatest.MuxFrames(f, mediatest.GenerateFrames(0, 8, 4)), uint8(1))
	for _, data := range mediatest.ListOddPrefixes() {
		f.Add(data, uint8(1))
	}
	f.Fuzz(func(t *testing.T, data []byte, flags uint8) {
		var chunks []protocol.Chunk
		for payload := range slices.Chunk(data, 500) {
			chunks = append(chunks, protocol.Chunk{ChunkHeader: protocol.ChunkHeader{Flags: protocol.ChunkFlags(int(flags) >> (len(chunks) % 8) & 7)}, Payload: payload})
		}
		var demuxer demux.Demuxer
		var frames []demux.Frame
		for _, chunk := range chunks {
			_ = demuxer.AddChunk(chunk, mediatest.CollectFrames(&frames)) // Flush returns the error.
		}
		err := demuxer.Flush(mediatest.CollectFrames(&frames))
		if err != nil {
			require.Equal(t, protocol.CodeBadRequest, protocol.GetCode(err))
		}
		output := remultiplex(frames)
		require.Zero(t, len(output)%mpegts.PacketBytes)
		require.LessOrEqual(t, len(output), 2*mpegts.MaxCopiedSetBytes+200*len(data))
	})
}

func TestNewPPSInEachPictureIsWithinTheLimits(t *testing.T) {
	frames := demultiplex(t, mediatest.GenerateOddStream("changing parameter sets", 1).Chunks)
	require.Greater(t, len(frames), 1000)
}

func TestLimitsAdmitTheExtremesOfRealEncoders(t *testing.T) {
	testenv.SkipSlowTest(t)
	for options, expectedCount := range map[string]int{
		"-f lavfi -i anullsrc -t 60 -c:a aac -muxdelay 200 -pes_payload_size 65000":                                2585,
		"-f lavfi -i anullsrc -t 5 -c:a libopus -frame_duration 2.5 -b:a 6k":                                       2001,
		"-f lavfi -i color=size=3840x2160 -frames:v 1 -c:v libx264 -preset ultrafast -x264-params slice-max-mbs=1": 1,
		"-f lavfi -i color=size=16x16 -frames:v 2000 -c:v libx264 -g 1 -x264-params cqm=jvt":                       2000,
	} {
		input := mediatest.RunReference(t, strings.Fields(options+" -f mpegts -")...)
		require.InDelta(t, expectedCount, len(demultiplex(t, mediatest.SplitLog(t, input))), float64(expectedCount/500), options)
	}
}
