package hls

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// publishConnections stores each named sample as one connection. "E" ends a broadcast.
func publishConnections(t *testing.T, log *memoryLog, names ...string) *memoryLog {
	for _, name := range names {
		if name == "E" {
			log.apply("E")
			continue
		}
		connection, _, err := publishInput(t, mediatest.Samples[name].Encode(t), true)
		require.NoError(t, err)
		for _, chunk := range connection.chunks {
			_ = log.storeChunk(media.Chunk{Payload: chunk.Payload, Flags: chunk.Flags, Timestamp: chunk.Timestamp})
		}
	}
	return log
}

func summarizeFile(file []byte) *frameSummary {
	source := newChunkSource(protocol.NewChunk(0, file))
	tables, _ := summarizeTables(source)
	frames, _ := summarizeFrames(source, tables.program)
	return frames
}

// getFinalFiles returns the bytes of the segments that may be cached for good, by start offset.
func getFinalFiles(t *testing.T, log Log) map[protocol.Offset][]byte {
	final := map[protocol.Offset][]byte{}
	segments, files := downloadReplay(t, log)
	for index, segment := range segments {
		content, err := NewService(log).PrepareSegment(t.Context(), "news", segment.Start, segment.End)
		require.NoError(t, err)
		if !content.IsProvisional {
			final[segment.Start] = files[index]
		}
	}
	return final
}

func requireUnchangedFiles(t *testing.T, log Log, expected map[protocol.Offset][]byte) {
	segments, files := downloadReplay(t, log)
	for index, segment := range segments {
		if file, isFinal := expected[segment.Start]; isFinal {
			require.True(t, bytes.Equal(file, files[index]), "segment %d has changed", index)
		}
	}
}

func TestFinalSegmentGetsNoTrackFromTheNextBroadcast(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, name := range []string{"video-only", "audio-only"} {
		log := publishConnections(t, new(memoryLog), name, "E")
		final := getFinalFiles(t, log)
		require.NotEmpty(t, final)
		requireUnchangedFiles(t, publishConnections(t, log, "regular", "E"), final)
	}
}

func TestFinalSegmentDoesNotDependOnBytesThatRetentionRemoves(t *testing.T) {
	testenv.SkipSlowTest(t)
	setsOnce, _, err := publishInput(t, mediatest.Samples["h264-sets-once"].Encode(t), false)
	require.NoError(t, err)
	for _, log := range []*memoryLog{setsOnce, publishConnections(t, new(memoryLog), "regular", "video-only", "E")} {
		final := getFinalFiles(t, log)
		log.record.Trim(log.sealed[len(log.sealed)*2/3].Start)
		requireUnchangedFiles(t, log, final)
	}
}

func TestEverySegmentOfABroadcastHasItsTracks(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, names := range []string{
		"audio-only regular", "regular audio-only regular", "regular audio-only", "regular video-only video-only", "video-only video-only regular", "regular E video-only video-only",
	} {
		_, files := downloadReplay(t, publishConnections(t, new(memoryLog), strings.Fields(names+" E")...))
		for index, file := range files {
			frames := summarizeFile(file)
			require.True(t, frames.video.pesCount > 0 && frames.audio.pesCount > 0, "segment %d of %q", index, names)
		}
	}
}

const videoPID, audioPID = 0x100, 0x101

// delayTrack moves the packets of pid behind those of other tracks that are up to delayTicks later.
func delayTrack(input []byte, pid uint16, delayTicks int64) (output []byte) {
	type timedPacket struct {
		mpegts.Packet
		ticks int64
	}
	var packets []timedPacket
	ticksByPID := map[uint16]int64{}
	for packet := range slices.Chunk(mpegts.Packet(input), packetBytes) {
		header, _ := packet.SplitPES()
		if ticks, found := header.GetDecodeTicks(); found {
			ticksByPID[packet.GetPID()] = ticks
			if packet.GetPID() == pid {
				ticksByPID[pid] += delayTicks
			}
		}
		ticks, isTrack := ticksByPID[packet.GetPID()]
		if !isTrack {
			ticks = ticksByPID[videoPID] // The tables stay with the video.
		}
		packets = append(packets, timedPacket{packet, ticks})
	}
	slices.SortStableFunc(packets, func(a, b timedPacket) int { return cmp.Compare(a.ticks, b.ticks) })
	for _, packet := range packets {
		output = append(output, packet.Packet...)
	}
	return output
}

func TestFillerPrecedesADelayedTrack(t *testing.T) {
	regular := mediatest.Samples["regular"].Encode(t)
	for _, delayTicks := range []int64{3 * mpegts.ClockRate, 5 * mpegts.ClockRate} {
		for _, input := range [][]byte{delayTrack(regular, audioPID, delayTicks), delayTrack(regular, videoPID, delayTicks)} {
			log, _, err := publishInput(t, input, true)
			require.NoError(t, err)
			requireAscendingDecodeTimes(t, log)
		}
	}
}

// pauseAudio removes the audio from startSeconds to endSeconds. With holdsLastPES, the PES packet before
// the pause is stored at its end, as ffmpeg's muxer does.
func pauseAudio(input []byte, startSeconds, endSeconds float64, holdsLastPES bool) (output []byte) {
	var held []byte
	seconds, pausedCount := 0.0, 0
	for packet := range slices.Chunk(mpegts.Packet(input), packetBytes) {
		header, _ := packet.SplitPES()
		if ticks, found := header.GetDecodeTicks(); found && packet.GetPID() == audioPID {
			seconds = float64(ticks) / mpegts.ClockRate
			if seconds >= startSeconds {
				pausedCount++
			}
		}
		switch {
		case packet.GetPID() != audioPID || seconds < startSeconds:
			output = append(output, packet...)
		case seconds >= endSeconds:
			output, held = append(append(output, held...), packet...), nil
		case holdsLastPES && pausedCount == 1:
			held = append(held, packet...)
		}
	}
	return append(output, held...)
}

func TestAudioThatIsHeldDuringAPauseLeavesItsSilence(t *testing.T) {
	testenv.SkipSlowTest(t)
	const segmentFrameCount = 2 * 48000 / 1024
	for endSeconds := 6.0; endSeconds < 10; endSeconds += 0.3 {
		log, _, err := publishInput(t, pauseAudio(mediatest.Samples["regular"].Encode(t), 2.5, endSeconds, true), true)
		require.NoError(t, err)
		_, files := downloadReplay(t, log)
		require.Positive(t, summarizeFile(files[1]).audio.pesCount, "end_seconds=%.1f", endSeconds)
		require.GreaterOrEqual(t, len(hashFrames(t, files[1])["audio"]), segmentFrameCount, "end_seconds=%.1f", endSeconds)
	}
}

func TestSilenceOfConsecutiveSegmentsDoesNotOverlap(t *testing.T) {
	log, _, err := publishInput(t, pauseAudio(mediatest.Samples["regular"].Encode(t), 2.5, 8.5, false), true)
	require.NoError(t, err)
	requireAscendingDecodeTimes(t, log)
}

func requireAscendingDecodeTimes(t *testing.T, log Log) {
	segments, files := downloadReplay(t, log)
	lastTicks := map[uint16]int64{}
	for index, file := range files {
		if index > 0 && segments[index].Discontinuity > segments[index-1].Discontinuity {
			clear(lastTicks)
		}
		for packet := range slices.Chunk(mpegts.Packet(file), packetBytes) {
			header, _ := packet.SplitPES()
			if ticks, found := header.GetDecodeTicks(); found {
				if last, found := lastTicks[packet.GetPID()]; found {
					require.Positive(t, mpegts.WrapTicks(ticks-last), "segment %d, PID %d", index, packet.GetPID())
				}
				lastTicks[packet.GetPID()] = ticks
			}
		}
	}
}

// outageLog cannot read the bytes below localStart.
type outageLog struct {
	*memoryLog
	localStart protocol.Offset
}

var errOutage = protocol.Errorf(protocol.CodeUnavailable, "the archive is down")

func (l outageLog) FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error) {
	if source.From < l.localStart {
		return nil, errOutage
	}
	return l.memoryLog.FetchMarks(ctx, source)
}

func (l outageLog) ReadRange(ctx context.Context, stream string, from, end protocol.Offset) iter.Seq2[protocol.Chunk, error] {
	if from < l.localStart {
		return func(yield func(protocol.Chunk, error) bool) { yield(protocol.Chunk{}, errOutage) }
	}
	return l.memoryLog.ReadRange(ctx, stream, from, end)
}

func TestLiveHLSNeedsOnlyTheBytesOfItsWindow(t *testing.T) {
	log := new(memoryLog).apply("d" + strings.Repeat("K...K...K...K...K...|", 20) + "K")
	expected := buildPlaylist(t, NewService(log), Live)
	require.Equal(t, expected, buildPlaylist(t, NewService(outageLog{log, log.sealed[16].Start}), Live))
	_, err := requestPlaylist(t, NewService(outageLog{log, log.sealed[18].Start}), Selection{Kind: Live}, packetBytes)
	require.ErrorIs(t, err, errOutage)

	log = publishConnections(t, new(memoryLog), "video-only")
	segments, files := downloadReplay(t, log)
	last := len(segments) - 1
	file, err := downloadSegment(t, outageLog{log, log.sealed[0].End}, segments[last])
	require.NoError(t, err)
	require.Equal(t, files[last], file)
}

func TestKnownIssueArchiveOutageKeepsTheTargetDuration(t *testing.T) {
	knownissue.ExpectFailure(t, "K120", "the target duration depends on the archive")
	log := new(memoryLog).apply("dK" + strings.Repeat(".", 15) + "|" + strings.Repeat("K...K...K...K...K...|", 20) + "K")
	_, expected := parsePlaylist(t, buildPlaylist(t, NewService(log), Live))
	_, actual := parsePlaylist(t, buildPlaylist(t, NewService(outageLog{log, log.sealed[1].Start}), Live))
	require.Equal(t, expected, actual, "the target duration depends on the archive")
}

// distantLog takes one second for each listing.
type distantLog struct{ *memoryLog }

func (l distantLog) ListSealedSegments(ctx context.Context, snapshot read.Snapshot, before protocol.Offset, maxCount int) ([]record.Descriptor, error) {
	time.Sleep(time.Second)
	return l.memoryLog.ListSealedSegments(ctx, snapshot, before, maxCount)
}

func TestSearchForAnAbsentTrackTakesNoRoundTripPerConnection(t *testing.T) {
	testenv.SkipSlowTest(t)
	const connectionCount = 40
	log := publishConnections(t, new(memoryLog), slices.Repeat([]string{"video-only"}, connectionCount)...)
	segments, _ := downloadReplay(t, log)
	synctest.Test(t, func(t *testing.T) {
		service := NewService(distantLog{log})
		for index, maxRoundTrips := range []time.Duration{connectionCount, connectionCount / 4} {
			segment, startedAt := segments[len(segments)-2+index], time.Now()
			_, err := service.PrepareSegment(t.Context(), "news", segment.Start, segment.End)
			require.NoError(t, err)
			require.Less(t, time.Since(startedAt), maxRoundTrips*time.Second)
		}
	})
}
