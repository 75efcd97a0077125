package demux

import (
	"cmp"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg1audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	opusSampleRate = 48_000
	// adtsHeaderBytes also exceeds the header of MP2 and MP3.
	adtsHeaderBytes, adtsCRCBytes = 7, 2
	// maxPESFrames of the smallest size, 4 bytes, fill the longest PES packet that has a length.
	maxPESFrames               = 1 << 14
	opusSyncByte, mpegSyncByte = 0x7f, 0xff
)

var errTooManyFrames = protocol.Errorf(protocol.CodeBadRequest, "an audio PES packet of the stream has more than %d frames", maxPESFrames)

var aacSampleRates = [16]int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// NewAACFormat returns the format of the frames whose ADTS header has config.
func NewAACFormat(config mpeg4audio.AudioSpecificConfig) *Format {
	return &Format{Codec: mpegts.AAC, SampleRate: config.SampleRate, ChannelCount: int(config.ChannelConfig + config.ChannelConfig/7), AAC: config}
}

// NewOpusFormat returns the format of an Opus track.
func NewOpusFormat(channelCount int) *Format {
	return &Format{Codec: mpegts.Opus, SampleRate: opusSampleRate, ChannelCount: channelCount}
}

// audioHeader describes the frame at the start of some bytes. frameBytes is 0 if none starts there,
// and may exceed them.
type audioHeader struct {
	headerBytes, frameBytes, sampleCount int
	format                               Format
}

// parseAudio queues the frames of the PES packet that whole describes. It skips bytes that start no frame.
// Each frame has its own copy, so that a small one does not keep the packet in memory.
func (d *Demuxer) parseAudio(t *track, whole Frame) error {
	whole.IsKeyframe, whole.Data = true, slices.Concat(t.remainder, t.pes.data)
	parseHeader := t.selectAudioParser()
	if parseHeader == nil {
		t.format = cmp.Or(t.format, &Format{Codec: t.entry.Codec})
		whole.Format = t.format
		d.queueFrame(t, whole)
		return nil
	}
	// The timestamp belongs to the first frame that starts in the PES packet.
	startsEarlier, data, sampleCount, frameCount := len(t.remainder) > 0, whole.Data, 0, 0
	for t.remainder = nil; len(data) > 0; {
		header := parseHeader(data)
		if header.frameBytes > len(data) {
			t.remainder = slices.Clone(data)
			break
		}
		if header.frameBytes <= header.headerBytes {
			data, startsEarlier = data[1:], false
			continue
		}
		if startsEarlier {
			sampleCount, startsEarlier = -header.sampleCount, false
		}
		frameCount++
		if frameCount > maxPESFrames {
			return errTooManyFrames
		}
		t.setAudioFormat(header.format)
		frame, rate := whole, int64(header.format.SampleRate)
		frame.Format, frame.Data = t.format, slices.Clone(data[:header.frameBytes])
		frame.Units = [][]byte{frame.Data[header.headerBytes:]}
		frame.DecodeTicks += int64(sampleCount) * mpegts.ClockRate / rate
		frame.PresentationTicks, frame.DurationTicks = frame.DecodeTicks, int64(header.sampleCount)*mpegts.ClockRate/rate
		d.queueFrame(t, frame)
		data, sampleCount = data[header.frameBytes:], sampleCount+header.sampleCount
		t.pes.decodeTicks = frame.DecodeTicks + frame.DurationTicks
	}
	return nil
}

func (t *track) setAudioFormat(format Format) {
	if t.format == nil || t.format.SampleRate != format.SampleRate || t.format.ChannelCount != format.ChannelCount || t.format.AAC.Type != format.AAC.Type {
		format.Codec = t.entry.Codec
		t.format = new(format)
	}
}

func (t *track) selectAudioParser() func([]byte) audioHeader {
	switch codec := t.entry.Codec; {
	case codec == mpegts.AAC:
		return parseADTSHeader
	case codec == mpegts.Opus && t.entry.GetOpusChannelCount() > 0:
		return t.parseOpusHeader
	case codec.IsMPEGAudio():
		return parseMPEGAudioHeader
	default:
		return nil
	}
}

func parseADTSHeader(data []byte) (header audioHeader) {
	if len(data) < adtsHeaderBytes && data[0] == mpegSyncByte {
		return audioHeader{frameBytes: adtsHeaderBytes}
	}
	if mpegts.ParseAudioFormat(data) == (mpegts.AudioFormat{}) || aacSampleRates[data[2]>>2&15] == 0 {
		return audioHeader{}
	}
	config := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectType(data[2]>>6 + 1), SampleRate: aacSampleRates[data[2]>>2&15], ChannelConfig: data[2]&1<<2 | data[3]>>6}
	header.format = *NewAACFormat(config)
	header.headerBytes, header.sampleCount = adtsHeaderBytes, mpeg4audio.SamplesPerAccessUnit
	header.frameBytes = int(data[3]&3)<<11 | int(data[4])<<3 | int(data[5]>>5)
	if hasCRC := data[1]&1 == 0; hasCRC {
		header.headerBytes += adtsCRCBytes
	}
	return header
}

func (t *track) parseOpusHeader(data []byte) audioHeader {
	if data[0] != opusSyncByte { // The library allocates an error, which would happen for each skipped byte.
		return audioHeader{}
	}
	var unit substructs.OpusAccessUnit
	frameBytes, err := unit.Unmarshal(data)
	if err != nil {
		return audioHeader{}
	}
	return audioHeader{frameBytes - len(unit.Packet), frameBytes, int(opus.PacketDuration2(unit.Packet)), *NewOpusFormat(t.entry.GetOpusChannelCount())}
}

func parseMPEGAudioHeader(data []byte) audioHeader {
	// mediacommon lacks MPEG-2.5, which is MPEG-2 with a cleared syncBit and half the sample rate.
	const syncBit, minBytes = 0x10, 5
	if data[0] != mpegSyncByte {
		return audioHeader{}
	}
	if len(data) < minBytes {
		return audioHeader{frameBytes: minBytes}
	}
	var fields [minBytes]byte
	copy(fields[:], data)
	isVersion25 := fields[1]&syncBit == 0
	fields[1] |= syncBit
	var header mpeg1audio.FrameHeader
	err := header.Unmarshal(fields[:])
	if err != nil || (isVersion25 && !header.MPEG2) {
		return audioHeader{}
	}
	if isVersion25 {
		header.SampleRate /= 2
	}
	format := Format{SampleRate: header.SampleRate, ChannelCount: 2}
	if header.ChannelMode == mpeg1audio.ChannelModeMono {
		format.ChannelCount = 1
	}
	frameBytes := header.SampleCount() / 8 * header.Bitrate / header.SampleRate
	if header.Padding {
		frameBytes++
	}
	return audioHeader{0, frameBytes, header.SampleCount(), format}
}
