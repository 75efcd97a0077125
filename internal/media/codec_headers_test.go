package media_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/bits"
	mp4ff "github.com/Eyevinn/mp4ff/mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/flv"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

const (
	x264Options = "-c:v libx264 -preset veryfast -g 25 -sc_threshold 0 "
	x265Options = "-c:v libx265 -preset ultrafast -x265-params keyint=25:min-keyint=25:open-gop=0:pools=none:log-level=error"
)

// encodeClip returns 3 s of MPEG-TS, with a keyframe each second. It has audio if options select a codec for it.
func encodeClip(t *testing.T, options string) []byte {
	if !strings.Contains(options, "-c:a") {
		options += " -an"
	}
	return mediatest.RunReference(t, strings.Fields("-filter_threads 1 -f lavfi -i testsrc2=size=100x60:rate=25 -f lavfi -i sine=r=48000 -t 3 -threads 1 "+options+" -f mpegts -")...)
}

// containers convert chunks as the outputs do.
var containers = map[string]func(t *testing.T, chunks []protocol.Chunk) []byte{
	"mp4": convertToMP4, "fragments": convertToFragments, "flv": convertToFLV, "mpegts": convertToMPEGTS,
}

func convertToMP4(t *testing.T, chunks []protocol.Chunk) []byte {
	listChunks := func(yield func(protocol.Chunk, error) bool) {
		for index := 0; index < len(chunks) && yield(chunks[index], nil); index++ {
		}
	}
	readNoChunk := func(protocol.Offset) mp4.Chunks { return func(func(protocol.Chunk, error) bool) {} }
	file, err := mp4.ScanFile(listChunks, readNoChunk, nil, false, func(int) error { return nil })
	require.NoError(t, err)
	defer file.Close()
	var output bytes.Buffer
	require.NoError(t, file.Write(&output, listChunks))
	return output.Bytes()
}

func convertToFragments(t *testing.T, chunks []protocol.Chunk) []byte {
	var formats mp4.Formats
	fragment := mp4.Fragment{SequenceNumber: 1}
	for _, frame := range mediatest.Demultiplex(t, chunks...) {
		isCarried, err := mp4.CheckFrame(&frame)
		require.NoError(t, err)
		if isCarried && formats[frame.TrackIndex] == nil {
			formats[frame.TrackIndex] = frame.Format
		}
		if isCarried {
			fragment.Frames, fragment.EndTicks = append(fragment.Frames, &frame), max(fragment.EndTicks, frame.DecodeTicks+mpegts.ClockRate/25)
		}
	}
	header, err := formats.EncodeInit()
	require.NoError(t, err)
	data, err := formats.EncodeFragment(fragment)
	require.NoError(t, err)
	return append(header, data...)
}

func convertToFLV(t *testing.T, chunks []protocol.Chunk) []byte {
	var muxer flv.Muxer
	file := []byte("FLV\x01\x00\x00\x00\x00\x09\x00\x00\x00\x00")
	for _, frame := range mediatest.Demultiplex(t, chunks...) {
		require.NoError(t, muxer.WriteFrame(&frame, func(tag flv.Tag, sample *demux.Frame) error {
			body := bytes.NewBuffer(slices.Clone(tag.Body))
			if sample != nil {
				require.NoError(t, sample.WriteSample(body))
			}
			header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(tag.Type)<<24|uint32(body.Len())), tag.Milliseconds<<8)
			file = binary.BigEndian.AppendUint32(slices.Concat(file, header, []byte{0, 0, 0}, body.Bytes()), uint32(len(header)+3+body.Len()))
			return nil
		}))
	}
	return file
}

func convertToMPEGTS(t *testing.T, chunks []protocol.Chunk) (output []byte) {
	var muxer mpegts.Muxer
	for _, frame := range mediatest.Demultiplex(t, chunks...) {
		output = muxer.AppendPayload(output, frame.Payload)
	}
	return output
}

// decodedTrack has the size and aspect ratio, or the sample rate and layout, and the hash of each frame.
type decodedTrack struct{ fields, hashes []string }

func writeInput(t *testing.T, data []byte) (path string) {
	path = filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

// decodeTracks returns the video, if there is any, and then the audio.
func decodeTracks(t *testing.T, data []byte) (tracks []decodedTrack) {
	path := writeInput(t, data)
	for _, hashes := range mediatest.HashDecodedInput(t, path) {
		tracks = append(tracks, decodedTrack{hashes: hashes})
	}
	for line := range strings.Lines(string(mediatest.RunReference(t, append([]string{"-i", path}, strings.Fields("-map 0:v? -map 0:a? -c copy -t 0.1 -f framemd5 -")...)...))) {
		var name string
		var index int
		_, err := fmt.Sscanf(line, "%s %d:", &name, &index)
		if err == nil && slices.Contains([]string{"#dimensions", "#sar", "#sample_rate", "#channel_layout_name"}, name) {
			tracks[index].fields = append(tracks[index].fields, line)
		}
	}
	return tracks
}

func copyToMP4(t *testing.T, data []byte, options ...string) []byte {
	return mediatest.RunReference(t, slices.Concat([]string{"-i", writeInput(t, data)}, options, strings.Fields("-c copy -strict -1 -movflags frag_keyframe -f mp4 -"))...)
}

// describeVideoHeader returns the fields that a browser takes from the header of an MP4 file, and ffmpeg from the frames.
func describeVideoHeader(t *testing.T, data []byte) string {
	file, err := mp4ff.DecodeFile(bytes.NewReader(data))
	require.NoError(t, err)
	trak := file.Moov.Trak
	entry := trak.Mdia.Minf.Stbl.Stsd.Children[0].(*mp4ff.VisualSampleEntryBox)
	text := fmt.Sprint(entry.Width, entry.Height, trak.Tkhd.Width>>16, trak.Tkhd.Height>>16, entry.Pasp)
	if entry.AvcC != nil {
		return text + fmt.Sprintf("%+v", entry.AvcC.DecConfRec)
	}
	record := entry.HvcC.DecConfRec
	record.ParallellismType = 0 // ffmpeg derives this optional field from the PPS.
	for _, array := range record.NaluArrays[:3] {
		text += fmt.Sprint(array.NaluType(), array.Complete(), array.Nalus)
	}
	record.NaluArrays = nil
	return text + fmt.Sprintf("%+v", record)
}

// requireEqualOutputs compares each container with expected. Those in videoOnly omit the audio.
func requireEqualOutputs(t *testing.T, expected []decodedTrack, chunks []protocol.Chunk, videoOnly ...string) {
	for name, convert := range containers {
		trackCount := len(expected)
		if slices.Contains(videoOnly, name) {
			trackCount = 1
		}
		require.Equal(t, expected[:trackCount], decodeTracks(t, convert(t, chunks)), name)
	}
}

// replaceUnits passes each NAL unit of a kind, and the index of its picture, to replace.
func replaceUnits(t *testing.T, input []byte, kind mpegts.NALKind, replace func(pictureIndex int, unit []byte) []byte) []byte {
	return mediatest.EditFrames(t, input, demux.VideoTrack, func(index int, payload *mpegts.Payload) {
		units := bytes.Split(payload.Data, mpegts.StartCode)
		for position, unit := range units {
			unit = bytes.TrimRight(unit, "\x00")
			if len(unit) > 0 && mpegts.ClassifyNAL(payload.Entries[demux.VideoTrack].Codec, unit[0]) == kind {
				units[position] = replace(index, slices.Clone(unit))
			}
		}
		payload.Data = bytes.Join(units, mpegts.StartCode)
	})
}

// addSubLayerLevel gives the first sub-layer of an H.265 SPS the general level.
func addSubLayerLevel(unit []byte) []byte {
	const flagIndex, flagBytes, levelFlag = 15, 2, 0x40
	fields := h264.EmulationPreventionRemove(unit)
	fields[flagIndex] |= levelFlag
	var output bytes.Buffer
	writer := bits.NewEBSPWriter(&output)
	for _, value := range slices.Insert(fields, flagIndex+flagBytes, fields[flagIndex-1]) {
		writer.Write(uint(value), 8)
	}
	return output.Bytes()
}

func TestEveryOutputHasTheVideoFormatOfItsInput(t *testing.T) {
	testenv.SkipSlowTest(t)
	type testCase struct {
		options string
		editSPS func(unit []byte) []byte
	}
	truncate := func(unit []byte) []byte { return unit[:len(unit)-2] }
	for name, input := range map[string]testCase{
		"baseline":                      {options: x264Options + "-profile:v baseline -vf setsar=0"},
		"anamorphic":                    {options: x264Options + "-vf setsar=64/45"},
		"interlaced with a named ratio": {options: x264Options + "-flags +ildct+ilme -vf setsar=10/11"},
		"4:2:2 in 10 bits":              {options: x264Options + "-pix_fmt yuv422p10le"},
		"4:4:4 with scaling lists":      {options: x264Options + "-pix_fmt yuv444p -x264-params cqm4iy=" + strings.Repeat("9,", 15) + "30 -vf setsar=2"},
		"gray":                          {options: x264Options + "-pix_fmt gray"},
		"truncated VUI":                 {x264Options + "-vf setsar=64/45", truncate},
		"H.265 anamorphic":              {options: x265Options + " -vf setsar=64/45"},
		"H.265 4:2:2 in 10 bits":        {options: x265Options + ":scaling-list=default -pix_fmt yuv422p10le"},
		"H.265 with sub-layers":         {options: x265Options + ":temporal-layers=1 -vf setsar=4/3"},
		"H.265 with a sub-layer level":  {x265Options + ":temporal-layers=1 -vf setsar=4/3", addSubLayerLevel},
		"H.265 with a surplus byte":     {x265Options, func(unit []byte) []byte { return append(unit, 0x80) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := encodeClip(t, input.options)
			if input.editSPS != nil {
				data = replaceUnits(t, data, mpegts.NALSequenceParameters, func(_ int, unit []byte) []byte { return input.editSPS(unit) })
			}
			expected, chunks := decodeTracks(t, data), mediatest.SplitLog(t, data)
			require.Len(t, expected[0].hashes, 75)
			requireEqualOutputs(t, expected, chunks)
			tag := map[bool]string{false: "avc1", true: "hvc1"}[strings.Contains(name, "H.265")]
			header := describeVideoHeader(t, copyToMP4(t, data, "-tag:v", tag))
			require.Equal(t, header, describeVideoHeader(t, convertToMP4(t, chunks)))
			require.Equal(t, header, describeVideoHeader(t, convertToFragments(t, chunks)))
		})
	}
}

func TestUnreadableSPSCostsAtMostItsGroup(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, options := range map[string]string{"H.264": x264Options, "H.265": x265Options} {
		// Without an earlier set, the video starts at the next keyframe.
		for damagedIndex, firstIndex := range map[int]int{0: 25, 25: 0} {
			t.Run(fmt.Sprint(name, " ", damagedIndex), func(t *testing.T) {
				t.Parallel()
				data := encodeClip(t, options)
				expected := decodeTracks(t, data)
				expected[0].hashes = expected[0].hashes[firstIndex:]
				requireEqualOutputs(t, expected, mediatest.SplitLog(t, replaceUnits(t, data, mpegts.NALSequenceParameters, func(index int, unit []byte) []byte {
					if index == damagedIndex {
						return unit[:6]
					}
					return unit
				})))
			})
		}
	}
}

func TestNoDamageToAParameterSetEndsAnOutput(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, options := range []string{x264Options, x265Options} {
		data := encodeClip(t, options+" -t 1.1 -crf 50")
		original := mediatest.Demultiplex(t, mediatest.SplitLog(t, data)...)
		for bitIndex := 16; bitIndex < 8*len(original[0].Format.SPS[0]); bitIndex++ {
			chunks := mediatest.SplitLog(t, replaceUnits(t, data, mpegts.NALSequenceParameters, func(index int, unit []byte) []byte {
				if index == 0 {
					unit[bitIndex/8] ^= 1 << (bitIndex % 8)
				}
				return unit
			}))
			for name, convert := range containers {
				require.True(t, bytes.Contains(convert(t, chunks), original[25].Format.SPS[0]), "%s with bit_index=%d lacks the intact SPS", name, bitIndex)
			}
		}
	}
}

// audioEncodings has the containers that omit each.
var audioEncodings = map[string][]string{
	"aac -ar 96000":                nil,
	"aac -ch_layout 5.1":           nil,
	"aac -ch_layout 2.1":           {"fragments"},
	"aac -ch_layout 5.1(side)":     {"fragments"},
	"libopus":                      nil,
	"libopus -ch_layout 5.1":       nil,
	"mp2 -ac 2":                    {"flv", "fragments"},
	"mp2 -ar 24000 -b:a 64k":       {"flv", "fragments"},
	"libmp3lame -ac 2 -ar 44100":   {"fragments"},
	"libmp3lame -ar 8000 -b:a 16k": {"fragments"},
}

func TestEveryOutputHasTheAudioFormatOfItsInput(t *testing.T) {
	testenv.SkipSlowTest(t)
	encodings := maps.Clone(audioEncodings)
	for _, options := range []string{"ac3 -ch_layout 5.1(side)", "ac3 -ar 44100", "eac3 -ac 2 -ar 44100", "eac3 -ch_layout 5.1(side) -b:a 640k"} {
		encodings[options] = []string{"flv", "fragments"}
	}
	for options, videoOnly := range encodings {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			data := encodeClip(t, x264Options+"-t 1 -c:a "+options)
			chunks, copied := mediatest.SplitLog(t, data), decodeTracks(t, copyToMP4(t, data))
			for name, convert := range containers {
				expected := copied // ffmpeg has another decoder for MP2 in MP4.
				if name == "mpegts" {
					expected = decodeTracks(t, data)
				} else if slices.Contains(videoOnly, name) {
					expected = expected[:1]
				}
				require.Equal(t, expected, decodeTracks(t, convert(t, chunks)), name)
			}
		})
	}
}

func TestSilentFrameDecodesInTheFormatOfItsTrack(t *testing.T) {
	testenv.SkipSlowTest(t)
	for options := range audioEncodings {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			data := encodeClip(t, "-vn -t 0.5 -c:a "+options)
			first := mediatest.Demultiplex(t, mediatest.SplitLog(t, data)...)[0]
			frame, unit, sampleCount := first.Format.EncodeSilentFrame()
			frameCount := 0
			silence := mediatest.EditFrames(t, data, demux.FirstAudioTrack, func(_ int, payload *mpegts.Payload) { payload.Data, frameCount = frame, frameCount+1 })
			parsed := mediatest.Demultiplex(t, mediatest.SplitLog(t, silence)...)[0]
			require.Equal(t, []any{first.Format, [][]byte{unit}}, []any{parsed.Format, parsed.Units})
			samples := mediatest.RunReference(t, "-xerror", "-flags2", "skip_manual", "-i", writeInput(t, silence), "-f", "s16le", "-")
			require.Equal(t, make([]byte, 2*frameCount*sampleCount*first.Format.ChannelCount), samples)
		})
	}
}

func TestAACThatRTMPIngestStoresAsLATMIsCarried(t *testing.T) {
	testenv.SkipSlowTest(t)
	const record = "\x11\xe0" // AAC-LC at 48 kHz with the channel configuration 12, which is 7.1.
	encodeLATM := func(block []byte) []byte {
		data, err := mpegts.EncodeLATM([]byte(record), block)
		require.NoError(t, err)
		return data
	}
	var muxer mpegts.Muxer
	var data []byte
	for _, frame := range mediatest.Demultiplex(t, mediatest.SplitLog(t, encodeClip(t, x264Options+"-t 1 -c:a aac -ch_layout 7.1(wide)"))...) {
		frame.Entries = []mpegts.Entry{frame.Entries[0], {Track: mpegts.Track{PID: 0x101, Codec: mpegts.LATM}, StreamType: 0x11}}
		if !frame.IsMainTrack() {
			frame.Data = encodeLATM(frame.Units[0])
		}
		data = muxer.AppendPayload(data, frame.Payload)
	}
	expected, chunks := decodeTracks(t, data), mediatest.SplitLog(t, data)
	require.Contains(t, expected[1].fields, "#channel_layout_name 1: 7.1\n")
	requireEqualOutputs(t, expected, chunks, "fragments")
	frames := mediatest.Demultiplex(t, chunks...)
	silence, _, sampleCount := frames[slices.IndexFunc(frames, func(frame demux.Frame) bool { return !frame.IsMainTrack() })].Format.EncodeSilentFrame()
	require.Equal(t, []any{encodeLATM(mpegts.EncodeSilentAAC(7)), 1024}, []any{silence, sampleCount})
}

func TestNoDamageToAnAudioHeaderChangesTheFormat(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, options := range []string{"mp2 -b:a 64k", "libmp3lame -b:a 64k", "aac", "aac -ch_layout 2.1 -b:a 64k"} {
		data := encodeClip(t, "-vn -t 2 -c:a "+options)
		original := mediatest.Demultiplex(t, mediatest.SplitLog(t, data)...)
		// The headers that no transport packet splits include the first, the last and others of a PES packet.
		for index := 1; index < 30; index++ {
			frame := original[index]
			offset := bytes.Index(data, frame.Units[0][:24]) - map[bool]int{true: mpegts.ADTSHeaderBytes}[frame.Format.Codec == mpegts.AAC]
			for bitIndex := 8; bitIndex < 32 && offset > 0 && data[offset] == 0xff; bitIndex++ {
				damaged := slices.Clone(data)
				damaged[offset+bitIndex/8] ^= 0x80 >> (bitIndex % 8)
				frames := mediatest.Demultiplex(t, protocol.NewChunk(0, damaged))
				require.Equal(t, original[len(original)-1].Units, frames[len(frames)-1].Units)
				require.False(t, slices.ContainsFunc(frames, func(next demux.Frame) bool { return next.Format != frames[0].Format }), "%s with frame_index=%d and bit_index=%d", options, index, bitIndex)
			}
		}
	}
}

func TestAudioPacketOfAnUnknownFormStaysWhole(t *testing.T) {
	var damaged []byte
	data := mediatest.EditFrames(t, encodeClip(t, x264Options+"-t 1 -c:a eac3"), demux.FirstAudioTrack, func(index int, payload *mpegts.Payload) {
		if index == 5 {
			damaged = slices.Concat(payload.Data, payload.Data)
			damaged[len(payload.Data)+2] |= 0x40 // The second frame becomes a dependent substream.
			payload.Data = damaged
		}
	})
	frames := slices.DeleteFunc(mediatest.Demultiplex(t, mediatest.SplitLog(t, data)...), demux.Frame.IsMainTrack)
	require.Equal(t, damaged, frames[5].Data)
	require.Equal(t, []bool{true, false, true}, []bool{frames[4].Format.IsDescribed(), frames[5].Format.IsDescribed(), frames[6].Format.IsDescribed()})
}

func TestOutputThatJoinsLateHasAACWithAProgramConfigElement(t *testing.T) {
	testenv.SkipSlowTest(t)
	data := encodeClip(t, x264Options+"-c:a aac -aac_pns 0 -ch_layout 5.1(side)") // Noise substitution depends on earlier frames.
	var chunks []protocol.Chunk
	var stored []byte
	chunker := media.NewStrictChunker(func(written media.Chunk) error {
		chunk := protocol.NewChunk(protocol.Offset(len(stored)), written.Payload)
		chunk.Timestamp, chunk.Flags = written.Timestamp, written.Flags
		chunks, stored = append(chunks, chunk), append(stored, written.Payload...)
		return nil
	}, func(string) {})
	_, err := chunker.Write(data)
	require.NoError(t, err)
	require.NoError(t, chunker.Close())
	require.Equal(t, decodeTracks(t, data), decodeTracks(t, stored))
	require.Empty(t, mediatest.ListCounterJumps(stored, true))

	late := chunks[slices.IndexFunc(chunks, func(chunk protocol.Chunk) bool { return chunk.Flags == protocol.FlagKeyframe }):]
	expected := decodeTracks(t, stored[late[0].Offset:])
	require.Greater(t, len(expected[1].hashes), 80)
	requireEqualOutputs(t, expected, late, "fragments")
	for _, frame := range mediatest.Demultiplex(t, late...) {
		require.True(t, frame.IsMainTrack() || mpegts.StartsWithProgramConfig(mpegts.ADTSFrame(frame.Data).GetBlocks()), "an SRT reader may start at any frame")
	}
}

func TestKnownIssueClientThatJoinsAPipeLateHasAACWithAProgramConfigElement(t *testing.T) {
	const message = "the count of tracks"
	knownissue.ExpectFailure(t, "K1611", message)
	chunks := mediatest.SplitLog(t, mediatest.Samples["aac-program-config"].Encode(t))
	late := chunks[slices.IndexFunc(chunks, func(chunk protocol.Chunk) bool { return chunk.Flags == protocol.FlagKeyframe }):]
	require.Equal(t, 2, len(mediatest.HashDecodedFrames(t, convertToMP4(t, late))), message)
}

func TestOpusHeaderIsLittleEndian(t *testing.T) {
	require.Equal(t, "OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00", string(demux.NewOpusFormat(2).EncodeRecord()))
}
