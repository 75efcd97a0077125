package hls

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// storeChunk appends chunk as the owner does, and seals a log segment every 37 chunks.
func (l *memoryLog) storeChunk(chunk media.Chunk) error {
	if len(l.chunks) == 0 {
		chunk.Flags |= protocol.FlagDiscontinuity
	}
	l.appendChunk(chunk.Flags, chunk.Payload)
	stored := &l.chunks[len(l.chunks)-1]
	stored.Timestamp, stored.Time = chunk.Timestamp, 1
	if len(l.chunks)%37 == 0 {
		l.apply("|")
	}
	return nil
}

// publishInput returns an ended stream. It runs on a fake clock, so the chunker's hold timeout never expires.
func publishInput(t *testing.T, input []byte, isStrict bool) (log *memoryLog, warnings []string, err error) {
	log, newChunker := new(memoryLog), media.NewChunker
	if isStrict {
		newChunker = media.NewStrictChunker
	}
	synctest.Test(t, func(*testing.T) {
		chunker := newChunker(log.storeChunk, func(text string) { warnings = append(warnings, text) })
		for part := range slices.Chunk(input, 1316) {
			_, _ = chunker.Write(part) // Close returns the same error.
			if !isStrict {
				_ = chunker.Flush()
			}
		}
		err = chunker.Close()
	})
	return log.apply("E"), warnings, err
}

// downloadSegment uses a service without a cache.
func downloadSegment(t *testing.T, log Log, segment Segment) (data []byte, err error) {
	service := NewService(log)
	content, err := service.PrepareSegment(t.Context(), "news", segment.Start, segment.End)
	if err != nil {
		return nil, err
	}
	require.NoError(t, service.WriteSegment(t.Context(), content, func(part []byte) error { data = append(data, part...); return nil }))
	require.Equal(t, content.ByteCount, len(data))
	for packet := range slices.Chunk(data, packetBytes) {
		require.True(t, len(packet) == packetBytes && packet[0] == mpegts.SyncByte)
	}
	return data, nil
}

func downloadReplay(t *testing.T, log Log) (segments []Segment, files [][]byte) {
	text, err := requestPlaylist(t, NewService(log), Selection{Kind: Replay}, 1)
	require.NoError(t, err)
	segments, _ = parsePlaylist(t, text)
	for _, segment := range segments {
		data, err := downloadSegment(t, log, segment)
		require.NoError(t, err)
		files = append(files, data)
	}
	return segments, files
}

// hashFrames returns, for "video" and "audio", the MD5 of each frame of each track in turn. Audio
// is not decoded, because the noise substitution of AAC depends on the decoder's history.
func hashFrames(t *testing.T, data []byte) map[string][]string {
	path := filepath.Join(t.TempDir(), "input.ts")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	arguments := "-v error -filter_threads 1 -threads 1 -f mpegts -i " + path + " -map 0:v? -map 0:a? -threads 1 -fps_mode passthrough -autoscale 0 -c:a copy -f framemd5 -"
	var diagnostics bytes.Buffer
	command := exec.Command(testenv.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "%s", &diagnostics)
	lines := slices.Collect(strings.Lines(string(output)))
	slices.SortStableFunc(lines, func(a, b string) int { return cmp.Compare(a[0], b[0]) })
	kinds, hashes := map[byte]string{}, map[string][]string{}
	for _, line := range lines {
		if fields := strings.Fields(line); fields[0] == "#media_type" {
			kinds[fields[1][0]] = fields[2]
		} else if line[0] != '#' {
			hashes[kinds[line[0]]] = append(hashes[kinds[line[0]]], strings.TrimSuffix(fields[5], ","))
		}
	}
	return hashes
}

func isSubsequence(part, whole []string) bool {
	for _, element := range whole {
		if len(part) > 0 && part[0] == element {
			part = part[1:]
		}
	}
	return len(part) == 0
}

// requireJoinPoint checks that file starts with its tables, and its video with a whole keyframe and its parameter sets.
func requireJoinPoint(t *testing.T, file []byte, expected map[string][]string) {
	source := newChunkSource(protocol.NewChunk(0, file))
	tables, _ := summarizeTables(source)
	require.True(t, tables.program != nil && !tables.isLate && tables.program.IsFirstEntry)
	frames, _ := summarizeFrames(source, tables.program)
	require.Equal(t, len(expected["audio"]) > 0, frames.audio.pesCount > 0)
	if first := frames.firstFrame; len(expected["video"]) > 0 {
		require.True(t, first.IsKeyframe && first.ParameterSets.IsComplete(frames.video.Codec))
		require.Empty(t, first.EncodePreviousEnd())
	}
}

// requireContinuousTimestamps allows the pauses of the samples, but none of their jumps.
func requireContinuousTimestamps(t *testing.T, file []byte, lastTicks map[uint16]int64) {
	for packet := range slices.Chunk(mpegts.Packet(file), packetBytes) {
		header, _ := packet.SplitPES()
		if ticks, found := header.GetDecodeTicks(); found {
			if last, found := lastTicks[packet.GetPID()]; found {
				require.Less(t, (ticks-last+mpegts.ClockRate/2)&(1<<mpegts.TimestampBits-1), int64(13*mpegts.ClockRate), "ticks=%d, last=%d", ticks, last)
			}
			lastTicks[packet.GetPID()] = ticks
		}
	}
}

func TestEverySampleIsServedFrameForFrame(t *testing.T) {
	for name, sample := range mediatest.Samples {
		t.Run(name, func(t *testing.T) {
			if name != "regular" {
				testenv.SkipSlowTest(t)
			}
			t.Parallel()
			input := sample.Encode(t)
			expected, checked := hashFrames(t, input), [][]byte{input}
			requireFrames := func(data []byte, filledTrack string) {
				if slices.ContainsFunc(checked, func(other []byte) bool { return bytes.Equal(other, data) }) {
					return
				}
				actual := hashFrames(t, data)
				for kind, hashes := range expected {
					require.True(t, isSubsequence(hashes, actual[kind]) && (kind == filledTrack) == (len(actual[kind]) > len(hashes)), "%s has %d frames, expected %d", kind, len(actual[kind]), len(hashes))
				}
				require.Subset(t, expected["video"], actual["video"], "filler must repeat pictures of the input")
				if filledTrack != "" && sample.FillerFrameCount > 0 {
					require.Len(t, actual[filledTrack], len(expected[filledTrack])+sample.FillerFrameCount)
				}
				checked = append(checked, data)
			}
			for _, isStrict := range []bool{false, true} {
				log, warnings, err := publishInput(t, input, isStrict)
				require.NoError(t, err)
				var stored []byte
				for _, chunk := range log.chunks {
					stored = append(stored, chunk.Payload...)
				}
				if isStrict && sample.HasProgramConfig { // Ingest has added the element to some frames.
					require.Equal(t, mediatest.HashDecodedFrames(t, input), mediatest.HashDecodedFrames(t, stored))
					expected["audio"] = hashFrames(t, stored)["audio"]
				}
				requireFrames(stored, "")
				if !isStrict {
					require.True(t, bytes.Equal(input, stored))
					require.Len(t, warnings, len(sample.Warnings))
					for index, text := range sample.Warnings {
						require.Contains(t, warnings[index], text)
					}
				}
				segments, files := downloadReplay(t, log)
				require.Len(t, segments, sample.SegmentCount)
				require.InDelta(t, sample.Seconds, sumDurations(segments).Seconds(), 0.4)
				requireFrames(slices.Concat(removePadding(t, log, segments, files)...), sample.FilledTrack)
				lastTicks := map[uint16]int64{}
				for index, file := range files {
					if index > 0 && segments[index].Discontinuity > segments[index-1].Discontinuity {
						clear(lastTicks)
					}
					// The segment before a split may be too short to have audio.
					if sample.SplitIndex == 0 || (index != sample.SplitIndex && index != sample.SplitIndex-1) {
						requireJoinPoint(t, file, expected)
					}
					requireContinuousTimestamps(t, file, lastTicks)
				}
				if isStrict == sample.HasProgramConfig && len(expected["video"]) > 0 {
					// Intra refresh takes one segment to complete a picture.
					joined := hashFrames(t, slices.Concat(files[max(1, len(files)-2):]...))["video"]
					require.GreaterOrEqual(t, len(joined), 50)
					require.Subset(t, expected["video"], joined)
				}
			}
		})
	}
}

func TestRegularSegmentsAreTheStoredBytes(t *testing.T) {
	input := mediatest.Samples["regular"].Encode(t)
	log, _, err := publishInput(t, input, false)
	require.NoError(t, err)
	_, files := downloadReplay(t, log)
	require.True(t, bytes.Equal(input, slices.Concat(files...)))
}

func TestSegmentsThatRelease3StoredKeepTheirBytes(t *testing.T) {
	input := pauseAudio(mediatest.Samples["regular"].Encode(t), 2.5, 8.5, true)
	input = slices.Concat(input, input[:len(input)/packetBytes/5*packetBytes])
	log, _, err := publishInput(t, input, false)
	require.NoError(t, err)
	_, revised := downloadReplay(t, log)
	for index := range log.chunks {
		log.chunks[index].Time = 0
	}
	segments, files := downloadReplay(t, log)
	// The first has the held audio, and the second is a whole timeline with short audio.
	for _, index := range []int{len(files) - 2, len(files) - 1} {
		expected := input[segments[index].Start:segments[index].End]
		require.False(t, isPacketSubsequence(expected, revised[index]), "segment %d", index)
		require.True(t, isPacketSubsequence(expected, files[index]), "segment %d", index)
	}
	require.True(t, bytes.Equal(input[segments[len(files)-1].Start:], files[len(files)-1]))
}

func isPacketSubsequence(part, whole []byte) bool {
	listPackets := func(data []byte) (packets []string) {
		for packet := range slices.Chunk(data, packetBytes) {
			packets = append(packets, string(packet))
		}
		return packets
	}
	return isSubsequence(listPackets(part), listPackets(whole))
}

func TestParameterSetsOfAnEncoderOutlastRetention(t *testing.T) {
	log, _, err := publishInput(t, mediatest.Samples["h264-sets-once"].Encode(t), true)
	require.NoError(t, err)
	log.record.Trim(log.sealed[1].End)
	_, files := downloadReplay(t, log)
	require.Len(t, hashFrames(t, slices.Concat(files...))["video"], 100)
}

func TestSegmentWithOneTrackIsProvisionalUntilItsTimelineEnds(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, expected := range map[string]bool{"regular": false, "video-only": true, "audio-only": true, "late-undeclared-audio": false} {
		log, _, err := publishInput(t, mediatest.Samples[name].Encode(t), true)
		require.NoError(t, err)
		segments, _ := downloadReplay(t, log)
		for _, log.record.Ended = range []bool{false, true} {
			content, err := NewService(log).PrepareSegment(t.Context(), "news", segments[0].Start, segments[0].End)
			require.NoError(t, err)
			require.Equal(t, expected && !log.record.Ended, content.IsProvisional, name)
		}
	}
}

func TestSegmentThatIsNotMPEGTSIsAnError(t *testing.T) {
	_, err := downloadSegment(t, new(memoryLog).apply("FD...E"), Segment{End: 4 * packetBytes})
	require.ErrorContains(t, err, `bad_request: stream "news" is not MPEG-TS at offset 0`)
}

// Earlier versions split a GOP every 4.28 s, at any PES packet, and took random_access_indicator for a keyframe.
func TestFlagsOfEarlierPublishersLoseNoFrame(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, name := range []string{"regular", "unaligned-pes", "frame-in-three-pes", "h264-sets-once"} {
		input := mediatest.Samples[name].Encode(t)
		expected := hashFrames(t, input)
		for _, flag := range []protocol.ChunkFlags{protocol.FlagSplit, protocol.FlagKeyframe} {
			log, chunk, pesCount := new(memoryLog), media.Chunk{Flags: protocol.FlagKeyframe}, 0
			for packet := range slices.Chunk(mpegts.Packet(input), packetBytes) {
				if packet.GetPID() == 0x100 && packet.IsUnitStart() {
					pesCount++
					if pesCount%31 == 0 {
						_ = log.storeChunk(chunk)
						chunk = media.Chunk{Flags: flag}
					}
				}
				chunk.Payload = append(chunk.Payload, packet...)
			}
			_ = log.storeChunk(chunk)
			_, files := downloadReplay(t, log.apply("E"))
			require.Len(t, files, len(log.chunks))
			require.Equal(t, expected, hashFrames(t, slices.Concat(files...)), "%s with flag %d", name, flag)
		}
	}
}

// listShortSamples keeps only the packets that follow each video keyframe, and a few others.
func listShortSamples(t testing.TB) (samples [][]byte) {
	for _, name := range []string{"late-undeclared-audio", "late-undeclared-video", "h265-sets-once", "new-pps-once", "unaligned-pes"} {
		count := 0
		samples = append(samples, mediatest.DeletePackets(mediatest.Samples[name].Encode(t), func(_ int, packet mpegts.Packet) bool {
			count++
			if packet.IsRandomAccess() && packet.GetPID() == 0x100 {
				count = 0
			}
			return count%200 > 14 && (!packet.IsUnitStart() || count > 80)
		}))
	}
	return samples
}

// requireWellFormedSegments takes the flags from a chunker if chunkBytes is below packetBytes, and
// otherwise from the payload, as a foreign client might.
func requireWellFormedSegments(t *testing.T, input []byte, chunkBytes uint16) {
	log, _, _ := publishInput(t, input, chunkBytes%2 == 0)
	if chunkBytes >= packetBytes {
		log = new(memoryLog)
		for payload := range slices.Chunk(input, int(chunkBytes)) {
			_ = log.storeChunk(media.Chunk{Payload: payload, Flags: protocol.ChunkFlags(payload[len(payload)-1] % 8)})
		}
		log.apply("E")
	}
	text, err := requestPlaylist(t, NewService(log), Selection{Kind: Replay}, 1)
	if err != nil {
		require.Equal(t, protocol.CodeBadRequest, protocol.GetCode(err))
		return
	}
	segments, _ := parsePlaylist(t, text)
	for _, segment := range segments {
		_, err := downloadSegment(t, log, segment)
		if err != nil {
			require.ErrorContains(t, err, "is not MPEG-TS")
		}
	}
}

func TestDamagedHeadersYieldWellFormedSegments(t *testing.T) {
	testenv.SkipSlowTest(t)
	samples := listShortSamples(t)
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		input := slices.Clone(samples[random.IntN(len(samples))])
		for range random.IntN(100) {
			input[random.IntN(len(input)/packetBytes)*packetBytes+random.IntN(48)] = []byte{0, 1, 0xff, byte(random.Uint32())}[random.IntN(4)]
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { requireWellFormedSegments(t, input, []uint16{0, 1, 5000}[seed%3]) })
	}
}

func FuzzSegments(f *testing.F) {
	testenv.SkipSlowTest(f)
	for index, sample := range listShortSamples(f) {
		f.Add(sample, uint16(index*index*index*11))
	}
	f.Fuzz(requireWellFormedSegments)
}
