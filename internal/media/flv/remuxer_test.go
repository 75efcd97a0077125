package flv

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

const (
	shortAVCRecord = "\x01\x42\x00\x1e\xff\xe1\x00\x05\x67\x42\x00\x1e\x80\x01\x00\x02\x68\xc0"
	shortKeyframe  = "\x00\x00\x00\x02\x65\x88"
)

func newReframing(convert func(units [][]byte) []byte) func([]Tag) []Tag {
	return func(tags []Tag) []Tag {
		return reframeVideo(tags, func(units [][]byte) [][]byte { return [][]byte{convert(units)} })
	}
}

func newLengthChange(declaredBytes, actualBytes int) func([]Tag) []Tag {
	return func(tags []Tag) []Tag {
		findHeader(tags, TypeVideo).Body[legacyHeaderBytes+4] = 0xfc | byte(declaredBytes-1)
		return newReframing(func(units [][]byte) []byte { return prefixLengths(actualBytes, units...) })(tags)
	}
}

func newHeaderChange(convert func(record []byte, units [][]byte) []byte) func([]Tag) []Tag {
	return func(tags []Tag) []Tag {
		header := findHeader(tags, TypeVideo)
		*header = replacePayload(*header, convert(header.Body[legacyHeaderBytes:], listParameterSets(tags)))
		return tags
	}
}

func moveParameterSetsInBand(tags []Tag) []Tag {
	frame := &tags[listFrameIndexes(tags, TypeVideo)[0]]
	*frame = replacePayload(*frame, append(prefixLengths(4, listParameterSets(tags)...), frame.Body[legacyHeaderBytes:]...))
	return removeHeader(tags, TypeVideo)
}

// encoderVariantsByName change the tags of a stream, but not its frames.
var encoderVariantsByName = map[string]func([]Tag) []Tag{
	"NAL lengths of 1 byte":       newLengthChange(1, 1),
	"NAL lengths of 2 bytes":      newLengthChange(2, 2),
	"NAL lengths of 3 bytes":      newLengthChange(3, 3),
	"wrong declared length size":  newLengthChange(1, 4),
	"Annex B":                     newReframing(func(units [][]byte) []byte { return prefixStartCodes(longStartCode, units) }),
	"Annex B with short codes":    newReframing(func(units [][]byte) []byte { return prefixStartCodes(longStartCode[1:], units) }),
	"Annex B behind a length":     newReframing(func(units [][]byte) []byte { return prefixLengths(4, prefixStartCodes(longStartCode, units)) }),
	"start codes in one NAL unit": newReframing(func(units [][]byte) []byte { return prefixLengths(4, bytes.Join(units, []byte(longStartCode))) }),
	"empty NAL units": newReframing(func(units [][]byte) []byte {
		return prefixLengths(4, slices.Concat([][]byte{{}}, units, [][]byte{{}})...)
	}),
	"zero padding": newReframing(func(units [][]byte) []byte { return append(prefixLengths(4, units...), make([]byte, 7)...) }),
	"delimiters":   newReframing(func(units [][]byte) []byte { return prefixLengths(4, append([][]byte{{0x09, 0x30}}, units...)...) }),

	"Annex B sequence header":      newHeaderChange(func(_ []byte, units [][]byte) []byte { return prefixStartCodes(longStartCode, units) }),
	"truncated record trailer":     newHeaderChange(func(record []byte, _ [][]byte) []byte { return record[:len(record)-2] }),
	"invalid record trailer":       newHeaderChange(func(record []byte, _ [][]byte) []byte { return append(record[:len(record)-4], 0, 0, 0, 9, 9) }),
	"record without reserved bits": newHeaderChange(func(record []byte, _ [][]byte) []byte { return slices.Replace(record, 4, 6, 0x03, 0x01) }),
	"start codes in the record": newHeaderChange(func(record []byte, units [][]byte) []byte {
		return slices.Concat(record[:6], prefixLengths(2, prefixStartCodes(longStartCode, units[:1])), []byte{1}, prefixLengths(2, prefixStartCodes(longStartCode, units[1:])))
	}),
	"parameter sets only in band": moveParameterSetsInBand,
	"one NAL unit per tag": func(tags []Tag) []Tag {
		return reframeVideo(moveParameterSetsInBand(tags), func(units [][]byte) (payloads [][]byte) {
			for _, unit := range units {
				payloads = append(payloads, prefixLengths(4, unit))
			}
			return payloads
		})
	},

	"late audio header": func(tags []Tag) []Tag { return delayHeader(tags, TypeAudio, 30) },
	"late video header": func(tags []Tag) []Tag { return delayHeader(tags, TypeVideo, 20) },
	"repeated headers": func(tags []Tag) []Tag {
		return slices.Insert(tags, len(tags)/2, *findHeader(tags, TypeVideo), *findHeader(tags, TypeAudio))
	},
	"tags without media": func(tags []Tag) []Tag {
		empty := []Tag{{TypeVideo, 0, []byte("\x17\x00\x00\x00\x00")}, {TypeAudio, 0, []byte("\xaf\x00")}, {TypeAudio, 0, nil}, {TypeAudio, 0, []byte("\xaf\x01")},
			{TypeVideo, 0, []byte("\x57\x00")}, {TypeVideo, 0, []byte("\x90hvc1")}, {TypeVideo, 0, []byte("\x17\x02")}, {TypeVideo, 0, []byte("\x27\x01\x00\x00\x00\x00\x00\x00\x00")}}
		return slices.Concat(empty, tags[:100], empty, tags[100:])
	},
	"no metadata": func(tags []Tag) []Tag { return tags[1:] },
	"metadata that announces Speex": func(tags []Tag) []Tag {
		tags[0].Body[bytes.Index(tags[0].Body, []byte("audiocodecid\x00\x40\x24"))+14] = 0x26
		return tags
	},
	"ADTS without a sequence header": func(tags []Tag) []Tag {
		for _, index := range listFrameIndexes(tags, TypeAudio) {
			frame, _ := mpeg4audio.ADTSPackets{{Type: objectTypeLC, SampleRate: 48000, ChannelConfig: 1, AU: tags[index].Body[2:]}}.Marshal()
			tags[index].Body = append([]byte("\xaf\x01"), frame...)
		}
		return removeHeader(tags, TypeAudio)
	},
}

func TestEncoderVariantsDecodeFrameForFrame(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	// Every frame has an SEI and several slices, each with a length that fits in 1 byte.
	const options = h264Options + aacOptions + "-x264-params slice-max-size=200:qpmin=30:nal-hrd=vbr -b:v 200k -maxrate 200k -bufsize 200k"
	encodeSource := func(t *testing.T) []Tag {
		return newReframing(func(units [][]byte) []byte {
			return prefixLengths(4, slices.DeleteFunc(units, func(unit []byte) bool { return bytes.Contains(unit, []byte("x264 - core")) })...)
		})(encodeTags(t, options))
	}
	expected, expectedTimes := hashTags(t, encodeTags(t, options)), listDecodeTimes(remuxTags(t, encodeSource(t)), firstVideoPID)
	for name, applyVariant := range encoderVariantsByName {
		runParallel(t, name, func(t *testing.T) {
			output := remuxTags(t, applyVariant(encodeSource(t)))
			requireEqualFrames(t, expected, output)
			require.Equal(t, []int{2}, listTrackCounts(t, output))
			require.Equal(t, expectedTimes, slices.Compact(listDecodeTimes(output, firstVideoPID)))
		})
	}
}

func TestH265UnderALegacyCodecID(t *testing.T) {
	t.Parallel()
	source := encodeTags(t, h265Options+"-x265-params repeat-headers=1:pools=none:log-level=error")
	expected := hashTags(t, source)
	for _, codecID := range []byte{7, 12} {
		var tags []Tag
		for _, tag := range source[1:] {
			packetType, payload := tag.Body[0]&0x0f, tag.Body[1+fourCCBytes:]
			if packetType != packetFrame {
				payload = append(make([]byte, 3), payload...)
			}
			if packetType != packetMetadata {
				tags = append(tags, Tag{TypeVideo, tag.Milliseconds, append([]byte{tag.Body[0]&0x70 | codecID, packetType & 1}, payload...)})
			}
		}
		requireEqualFrames(t, expected, remuxTags(t, tags))
		if codecID == 7 { // The sequence header may also claim H.264.
			tags[0] = replacePayload(tags[0], []byte(shortAVCRecord))
			requireEqualFrames(t, expected, remuxTags(t, tags))
		}
	}
}

func TestAggregateMessagesEqualTheirTags(t *testing.T) {
	t.Parallel()
	tags := encodeTags(t, h264Options+aacOptions)
	expected := remuxTags(t, tags)
	var aggregates []Tag
	for group := range slices.Chunk(tags, 10) {
		milliseconds := group[0].Milliseconds
		for index := range group {
			group[index].Milliseconds += 1 << 25
		}
		aggregates = append(aggregates, Tag{TypeAggregate, milliseconds, marshalTags(group)})
	}
	require.Equal(t, expected, remuxTags(t, aggregates))
}

func TestAACWithoutASequenceHeaderIsInferred(t *testing.T) {
	t.Parallel()
	for options, expectedWarning := range map[string]string{"": "sample_rate=48000 and channel_count=1", "-ar 44100 -ac 2": "sample_rate=44100 and channel_count=2"} {
		tags := encodeTags(t, h264Options+aacOptions+options)
		requireEqualFrames(t, hashTags(t, tags), remuxTags(t, removeHeader(tags, TypeAudio), expectedWarning))
	}
}

func TestDamagedTagCostsOnlyItselfAndIsReported(t *testing.T) {
	t.Parallel()
	tags := encodeTags(t, h264Options+aacOptions)
	expected := remuxTags(t, tags)
	for expectedWarning, damaged := range map[string]Tag{
		"H.264: dropped the last 5 of a frame's 5 bytes":  {TypeVideo, 1500, []byte("\x27\x01\x00\x00\x00\x00\x00\x00\x09\x41")},
		"H.264: ignored a sequence header without an SPS": {TypeVideo, 1500, []byte("\x17\x00\x00\x00\x00\x01\x42")},
		"AAC: ignored an invalid sequence header":         {TypeAudio, 1500, []byte("\xaf\x00\x00\x00")},
		"AAC: dropped a frame of 9007 bytes":              {TypeAudio, 1500, append([]byte("\xaf\x01"), make([]byte, 9000)...)},
		"AAC: dropped a message of the unknown packet":    {TypeAudio, 1500, []byte("\xaf\x09\x01")},
		"dropped an RTMP media message of 3 bytes":        {TypeVideo, 1500, []byte("\x91hv")},
		"dropped the end of an aggregate message":         {TypeAggregate, 1500, []byte("\x09\x00")},
		"dropped an onTextData message of 70013 bytes":    {TypeData, 1500, append([]byte("\x02\x00\x0aonTextData"), make([]byte, 70000)...)},
	} {
		require.True(t, bytes.Equal(expected, remuxTags(t, slices.Insert(slices.Clone(tags), len(tags)/2, damaged), expectedWarning)), expectedWarning)
	}
}

// A length from 256 to 511 starts with the bytes of a start code.
func TestTruncatedFrameDoesNotChangeTheFraming(t *testing.T) {
	t.Parallel()
	tags := encodeTags(t, h264Options+"-x264-params slice-max-size=500")
	truncated := Tag{TypeVideo, 1500, []byte("\x27\x01\x00\x00\x00\x00\x00\x01\x41\x41\x9a")}
	require.True(t, bytes.Equal(remuxTags(t, tags), remuxTags(t, slices.Insert(tags, len(tags)/2, truncated), "dropped the last 6")))
}

func TestWarningsGrowLogarithmically(t *testing.T) {
	_, warnings, err := tryRemuxTags(slices.Repeat([]Tag{{TypeVideo, 0, []byte("\x91hv")}}, 1024))
	require.NoError(t, err)
	require.Len(t, warnings, 15)
	require.Contains(t, warnings[14], "warning_count=1024")
}

func TestProgramListsATrackFromItsFirstFrame(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for name, test := range map[string]struct {
		edit                func([]Tag) []Tag
		expectedTrackCounts []int
	}{
		"audio 200 ms late": {func(tags []Tag) []Tag { return delayTrack(tags, TypeAudio, 200) }, []int{2}},
		"video 25 ms late":  {func(tags []Tag) []Tag { return delayTrack(delayTrack(tags, TypeAudio, 960), TypeVideo, 1000) }, []int{2}},
		"audio 2 s late":    {func(tags []Tag) []Tag { return delayTrack(tags, TypeAudio, 1900) }, []int{1, 2}},
		"video 2 s late":    {func(tags []Tag) []Tag { return delayTrack(tags, TypeVideo, 2000) }, []int{1, 2}},
		"announced audio 800 ms late": {func(tags []Tag) []Tag {
			return slices.DeleteFunc(tags, func(tag Tag) bool { return isFrame(tag, TypeAudio) && tag.Milliseconds < 800 })
		}, []int{2}},
	} {
		runParallel(t, name, func(t *testing.T) {
			tags := test.edit(encodeTags(t, h264Options+aacOptions))
			output := remuxTags(t, tags)
			require.Equal(t, test.expectedTrackCounts, listTrackCounts(t, output))
			requireEqualFrames(t, hashTags(t, tags), output)
		})
	}
	withoutAudioFrames := slices.DeleteFunc(encodeTags(t, h264Options+aacOptions), func(tag Tag) bool { return isFrame(tag, TypeAudio) })
	require.Equal(t, []int{1}, listTrackCounts(t, remuxTags(t, withoutAudioFrames)))
}

// listDecodeTimes returns the milliseconds of each PES packet of pid.
func listDecodeTimes(output []byte, pid uint16) (times []int64) {
	packets, _ := listFramePackets(output, pid)
	for _, packet := range packets {
		header, _ := packet.SplitPES()
		ticks, _ := header.GetDecodeTicks()
		times = append(times, ticks*1000/mpegts.ClockRate-decodeDelay.Milliseconds())
	}
	return times
}

func generateVideoTags(timestamps ...uint32) []Tag {
	tags := []Tag{{TypeVideo, 0, []byte("\x17\x00\x00\x00\x00" + shortAVCRecord)}}
	for _, milliseconds := range timestamps {
		tags = append(tags, Tag{TypeVideo, milliseconds, []byte("\x17\x01\x00\x00\x00" + shortKeyframe)})
	}
	return tags
}

func TestPictureOfAnySizeShowsItsEnd(t *testing.T) {
	for paddingBytes := range 2 * mpegts.PacketBytes {
		tags := generateVideoTags(0)
		tags[1].Body[legacyHeaderBytes-1] = byte(paddingBytes / mpegts.PacketBytes) // The second half has a DTS.
		slice := append([]byte{0x65, 0x88}, bytes.Repeat([]byte{0x55}, paddingBytes)...)
		tags[1] = replacePayload(tags[1], prefixLengths(4, slice))
		output := remuxTags(t, tags)
		require.True(t, mpegts.Packet(output[len(output)-mpegts.PacketBytes:]).IsStuffed(), "padding_bytes=%d", paddingBytes)
	}
}

func TestDecodeTimesIncreaseUnlessTheClockRestarts(t *testing.T) {
	output := remuxTags(t, generateVideoTags(9000, 9040, 9039, 9120, 9120, 9280, 9200, 9240, 9400, 0, 40))
	require.Equal(t, []int64{9000, 9040, 9041, 9120, 9121, 9280, 9281, 9282, 9400, 0, 40}, listDecodeTimes(output, firstVideoPID))
}

func TestTrackWithAnUnrelatedClockIsAligned(t *testing.T) {
	tags := append(generateVideoTags(1000), Tag{TypeAudio, 3_601_000, []byte("\x2f\xff\xfb")}, Tag{TypeAudio, 3_601_026, []byte("\x2f\xff\xfb")})
	require.Equal(t, []int64{1000, 1026}, listDecodeTimes(remuxTags(t, tags, "by 1h0m0s"), firstAudioPID))
}

func TestAlignmentEndsWhenTheClocksAgree(t *testing.T) {
	video := generateVideoTags(0, 3_600_040)
	tags := []Tag{video[0], video[1], {TypeAudio, 3_600_000, []byte("\x2f\xff\xfb")}, video[2], {TypeAudio, 3_600_026, []byte("\x2f\xff\xfb")}}
	require.Equal(t, []int64{0, 3_600_026}, listDecodeTimes(remuxTags(t, tags, "by 1h0m0s"), firstAudioPID))
}

func TestQueueIsBoundedIfTimestampsStandStill(t *testing.T) {
	var output bytes.Buffer
	remuxer := NewRemuxer(&output, func(string) {})
	for _, tag := range generateVideoTags(make([]uint32, maxQueuedPackets)...) {
		require.Zero(t, output.Len())
		require.NoError(t, remuxer.WriteTag(tag))
	}
	require.Len(t, listDecodeTimes(output.Bytes(), firstVideoPID), maxQueuedPackets)
}

func FuzzRemuxer(f *testing.F) {
	f.Add(marshalTags(generateVideoTags(0, 40, 2000)))
	for tagType, bodies := range map[byte][][2]string{
		TypeVideo: {
			{"\x90hvc1\x01\x01\x60\x00\x00\x00\x90\x00\x00\x00\x00\x00\x3c\xf0\x00\xfc\xfd\xf8\xf8\x00\x00\x0f\x01\xa1\x00\x01\x00\x02\x42\x01", "\x93hvc1\x00\x00\x00\x03\x26\x01\x81"},
			{"\x96\x20avc1\x01\x00\x00\x01\x01", "\x97\x00\x00\x06\x11avc1\x01\x00\x00\x08\x00\x00\x00\x00\x00\x01\x65\x88"},
			{"\x90vvc1\xfe\x01\x8f\x00\x01\x00\x03\x00\x79\x01", "\x93vvc1\x00\x00\x00\x03\x00\x41\x01"},
			{"\x19\x00\x00\x00\x00\x01", "\x19\x01\x00\x00\x00\x01"},
		},
		TypeAudio: {
			{"\xaf\x00\x11\x80\x04\xc4\x01\x00\x20\x00\x00", "\xaf\x01\x21\x10"},
			{"\x90mp4a\xf8\xe8\x50\x00", "\x91mp4a\x21"},
			{"\x90OpusOpusHead\x01\x02\x00\x00\x00\x00\x00\x00\x00\x00\x00", "\x91Opus\xfc"},
		},
	} {
		for _, pair := range bodies {
			f.Add(marshalTags([]Tag{{tagType, 0, []byte(pair[0])}, {tagType, 0, []byte(pair[1])}, {tagType, 2000, []byte(pair[1])}}))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		output, _, err := tryRemuxTags([]Tag{{TypeAggregate, 0, input}})
		if err != nil {
			require.Equal(t, protocol.CodeBadRequest, protocol.GetCode(err), "%v", err)
		}
		require.Zero(t, len(output)%mpegts.PacketBytes)
		listTrackCounts(t, output)
	})
}

func BenchmarkRemuxer(b *testing.B) {
	tags := encodeTags(b, h264Options+aacOptions+"-s 1280x720 -vf noise=alls=30:allf=t -b:v 6M")
	b.SetBytes(int64(len(marshalTags(tags))))
	for b.Loop() {
		remuxer := NewRemuxer(io.Discard, func(text string) { b.Fatal(text) })
		for _, tag := range tags {
			_ = remuxer.WriteTag(tag) // Close returns the same error.
		}
		require.NoError(b, remuxer.Close())
	}
}
