package flv

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func TestEveryCodecDecodesFrameForFrame(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"H.264 10-bit 4:2:2":          h264Options + "-pix_fmt yuv422p10le",
		"H.264 interlaced":            h264Options + "-flags +ildct",
		"H.265":                       h265Options + aacOptions,
		"AAC at 8 kHz":                aacOptions + "-ar 8000",
		"AAC at 96 kHz":               aacOptions + "-ar 96000 -ac 2",
		"AAC 5.1":                     aacOptions + "-ch_layout 5.1",
		"AAC 7.1":                     aacOptions + "-ch_layout 7.1",
		"AAC 2.1 with program config": aacOptions + "-ch_layout 2.1",
		"AAC 4.1 with program config": aacOptions + "-ch_layout 4.1",
		"MP3":                         h264Options + "-map 1 -c:a libmp3lame -ar 44100",
		"MP3 at 11 kHz":               "-map 1 -c:a libmp3lame -ar 11025",
		"AC-3":                        h264Options + "-map 1 -c:a ac3 -ac 6",
		"E-AC-3":                      h264Options + "-map 1 -c:a eac3",
		"Opus mono":                   h264Options + "-map 1 -c:a libopus",
		"Opus with 2 to 8 channels":   "-map 1 -map 1 -map 1 -map 1 -map 1 -map 1 -map 1 -c:a libopus -mapping_family 1 -ac:0 2 -ac:1 3 -ch_layout:1 3.0 -ch_layout:2 quad -ac:3 5 -ac:4 6 -ac:5 7 -ac:6 8",
		"multitrack audio":            h264Options + "-map 1 -map 1 -map 1 -map 1 -c:a aac -ac:a:1 2 -c:a:2 libopus -c:a:3 ac3",
		"multitrack video":            h264Options + "-map 0 -s:v:1 80x48 " + aacOptions,
	} {
		runParallel(t, name, func(t *testing.T) {
			if name != "H.265" {
				testenv.SkipSlowTest(t)
			}
			tags := encodeTags(t, options)
			output := remuxTags(t, tags)
			requireEqualFrames(t, hashTags(t, tags), output)
			require.Len(t, listTrackCounts(t, output), 1)
		})
	}
}

// ffmpeg 9 cannot read the FLV that it writes for this codec, so the reference is another container.
func TestMPEG4Part2DecodesFrameForFrame(t *testing.T) {
	t.Parallel()
	const options = "-map 0 -c:v mpeg4 -bf 2 -strict unofficial"
	requireEqualFrames(t, mediatest.HashDecodedFrames(t, encodeFile(t, options+" -f nut")), remuxTags(t, encodeTags(t, options)))
}

// ffmpeg has no H.266 encoder of its own, so the source is a sample in the mp4ff module.
func TestH266DecodesFrameForFrame(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	moduleDirectory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/Eyevinn/mp4ff").Output()
	require.NoError(t, err)
	path := filepath.Join(strings.TrimSpace(string(moduleDirectory)), "mp4/testdata/vvc_400kbps_2s.mp4")
	file := mediatest.RunReference(t, "-i", path, "-frames", "20", "-c", "copy", "-f", "flv", "-")
	requireEqualFrames(t, mediatest.HashDecodedFrames(t, file), remuxTags(t, parseFile(t, file)))
}

// ffmpeg encodes only AAC-LC, so other configurations are written for frames that are valid in both.
func TestAACConfigurationsDecodeFrameForFrame(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for name, test := range map[string]struct{ options, record string }{
		"Main":                               {"-ac 2", "\x09\x90"},
		"LTP":                                {"-ac 2", "\x21\x90"},
		"explicit sample rate":               {"-ac 2", "\x17\x80\x5d\xc0\x10"},
		"HE-AAC, whose core is stored":       {"-ac 2 -ar 24000", "\x2b\x11\x88\x00"},
		"HE-AAC v2, whose core is stored":    {"-ar 24000", "\xeb\x09\x88\x00"},
		"channel configuration 12, for LATM": {"-ch_layout 7.1", "\x11\xe0"},
	} {
		runParallel(t, name, func(t *testing.T) {
			tags := encodeTags(t, aacOptions+test.options)
			expected := hashTags(t, tags)
			findHeader(tags, TypeAudio).Body = []byte("\xaf\x00" + test.record)
			requireEqualFrames(t, expected, remuxTags(t, tags))
		})
	}
}

func TestDecodingCanStartAtEveryRandomAccessPoint(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for name, options := range map[string]string{
		"H.264":                h264Options,
		"H.264 with open GOPs": h264Options + "-x264-params open-gop=1",
		"H.264 intra refresh":  h264Options + "-intra-refresh 1 -g 10 -bf 0",
		"H.265":                h265Options,
		"MPEG-4 Part 2":        "-map 0 -c:v mpeg4 -g 25 -strict unofficial",
	} {
		runParallel(t, name, func(t *testing.T) {
			tags := encodeTags(t, options+" "+aacOptions+"-ch_layout 2.1")
			for _, tag := range tags {
				if tag.Type == TypeVideo && tag.Body[0] == 0x17 {
					tag.Body[0] = 0x27 // Some encoders flag no keyframes.
				}
			}
			output := remuxTags(t, tags)
			packets, tableOffsets := listFramePackets(output, firstVideoPID)
			pointCount := 0
			for index, packet := range packets[:60] {
				if packet.IsRandomAccess() && index > 0 {
					pointCount++
					hashes, remainingCount := mediatest.HashDecodedFrames(t, output[tableOffsets[index]:]), len(packets)-index
					require.Greater(t, len(hashes[0]), remainingCount-12, "only leading or partly refreshed frames may be missing")
					require.Greater(t, len(hashes[1]), remainingCount)
				}
			}
			require.GreaterOrEqual(t, pointCount, 2)
		})
	}
}

func TestConfigurationChangesInMidStream(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for name, changeMilliseconds := range map[string]uint32{"after the start": 3000, "while the start is queued": 120} {
		runParallel(t, name, func(t *testing.T) {
			for _, options := range [][2]string{{h264Options + "-bf 0", h264Options + "-bf 0 -s 80x48"}, {aacOptions, aacOptions + "-ac 2"}} {
				tags := slices.DeleteFunc(encodeTags(t, options[0]), func(tag Tag) bool { return tag.Milliseconds >= changeMilliseconds })
				for _, tag := range encodeTags(t, options[1]) {
					tags = append(tags, Tag{tag.Type, tag.Milliseconds + changeMilliseconds, tag.Body})
				}
				requireEqualFrames(t, hashTags(t, tags), remuxTags(t, tags))
			}
		})
	}
}

func TestEachFrameIsListedWithItsOwnCodecAcrossAChange(t *testing.T) {
	tags := []Tag{{TypeAudio, 0, []byte("\x91ac-3\x0b\x77")}, {TypeAudio, 32, []byte("\x91ec-3\x0b\x77")}, {TypeAudio, 900, []byte("\x91ec-3\x0b\x77")}, {TypeAudio, 932, []byte("\x91Opus\xfc")}}
	var scanner mpegts.ProgramScanner
	var listedName string
	var frameCodecNames []string
	for packet := range slices.Chunk(mpegts.Packet(remuxTags(t, tags)), mpegts.PacketBytes) {
		if program := scanner.ScanPacket(packet); program != nil {
			listedName = program.Tracks[0].Codec.Name
		} else if packet.GetPID() == firstAudioPID {
			frameCodecNames = append(frameCodecNames, listedName)
		}
	}
	require.Equal(t, []string{"AC-3", "E-AC-3", "E-AC-3", "Opus"}, frameCodecNames)
}

func TestTagsWithManyTracksAndModifiers(t *testing.T) {
	t.Parallel()
	source := encodeTags(t, aacOptions)
	expected := slices.Repeat(hashTags(t, source), 2)
	for layout, codecFields := range map[byte][2]string{0x10: {"mp4a", ""}, 0x20: {"mp4a", "mp4a"}} {
		var tags []Tag
		for _, tag := range source[1:] {
			const nanosecondModifier = "\x97\x02\x00\x01\x02"
			body := append([]byte(nanosecondModifier), packetAudioMultitrack, layout|tag.Body[1])
			for trackID, codecField := range codecFields {
				body = slices.Concat(body, []byte(codecField), []byte{byte(trackID)}, prefixLengths(3, tag.Body[2:]))
			}
			tags = append(tags, Tag{TypeAudio, tag.Milliseconds, body})
		}
		requireEqualFrames(t, expected, remuxTags(t, tags))
	}
}

func requireRefusal(t *testing.T, tags []Tag, expected string) {
	output, _, err := tryRemuxTags(tags)
	require.ErrorContains(t, err, expected)
	require.Equal(t, protocol.CodeBadRequest, protocol.GetCode(err))
	require.Empty(t, output)
}

func TestCodecWithoutAMappingIsRefusedBeforeAnyOutput(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for expected, options := range map[string]string{
		"AV1":                            aacOptions + "-map 0 -c:v libaom-av1 -cpu-used 8 -usage realtime",
		"VP9":                            aacOptions + "-map 0 -c:v libvpx-vp9 -deadline realtime",
		"Sorenson H.263":                 aacOptions + "-map 0 -c:v flv1",
		"FLAC":                           h264Options + "-map 1 -c:a flac",
		"G.711 A-law":                    h264Options + "-map 1 -c:a pcm_alaw -ar 8000",
		"PCM":                            h264Options + "-map 1 -c:a pcm_s16le -ar 44100",
		"Opus channel mapping (family=2": h264Options + "-map 1 -c:a libopus -ac 2 -mapping_family 255",
	} {
		runParallel(t, expected, func(t *testing.T) { requireRefusal(t, encodeTags(t, options), expected) })
	}
	requireRefusal(t, []Tag{{TypeAudio, 0, []byte("\xaf\x00\xf8\x86\x40")}}, "audio object type 36")
	requireRefusal(t, []Tag{{TypeVideo, 0, []byte("\x90ab\ncdata")}}, `codec "ab\nc"`)
}

func TestTrackLimit(t *testing.T) {
	var headers, frames []Tag
	for trackID := range byte(maxTracksPerKind) {
		video, audio := "avc1"+string(trackID), "Opus"+string(trackID)
		headers = append(headers, Tag{TypeVideo, 0, []byte("\x96\x00" + video + shortAVCRecord)}, Tag{TypeAudio, 0, []byte("\x95\x00" + audio)})
		frames = append(frames, Tag{TypeVideo, 0, []byte("\x96\x03" + video + shortKeyframe)}, Tag{TypeAudio, 0, []byte("\x95\x01" + audio + "\xfc")})
	}
	require.Equal(t, []int{2 * maxTracksPerKind}, listTrackCounts(t, remuxTags(t, slices.Concat(headers, frames))))
	requireRefusal(t, append(headers, Tag{TypeAudio, 0, []byte("\x95\x00Opus\x08")}), "at most 8 of video and 8 of audio")
}

func TestMultichannelConfigDescribesOpusWithoutASequenceHeader(t *testing.T) {
	const surround, custom = "\x94Opus\x01\x06\x00\x00\x00\x3f", "\x94Opus\x02\x03\x02\x01\x00"
	const monoHeader, frame = "\x90OpusOpusHead\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00", "\x91Opus\xfc\xff\xfe"
	for expected, bodies := range map[byte][]string{6: {"\x90Opus", surround, frame}, 2: {"\x90Opus", frame}, 1: {custom, monoHeader, surround, frame}} {
		var output bytes.Buffer
		remuxer := NewRemuxer(&output, func(text string) { t.Error(text) })
		for _, body := range bodies {
			require.NoError(t, remuxer.WriteTag(Tag{Type: TypeAudio, Body: []byte(body)}))
		}
		require.NoError(t, remuxer.Close())
		require.Contains(t, output.String(), "Opus\x7f\x02\x80"+string(expected))
	}
	requireRefusal(t, []Tag{{TypeAudio, 0, []byte(custom)}, {TypeAudio, 0, []byte(frame)}}, "order=2, channel_count=3")
}
