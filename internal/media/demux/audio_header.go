package demux

import (
	"cmp"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg1audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	opusSampleRate             = 48_000
	opusSyncByte, mpegSyncByte = 0x7f, 0xff
)

// NewAACFormat returns the format of the frames whose ADTS header has config.
func NewAACFormat(config mpeg4audio.AudioSpecificConfig) *Format {
	return &Format{Codec: mpegts.AAC, SampleRate: config.SampleRate, ChannelCount: int(config.ChannelConfig + config.ChannelConfig/7), AAC: config}
}

// WithProgramConfig returns a copy of an AAC format with the channel configuration 0, whose channels config gives.
func (f Format) WithProgramConfig(config mpegts.ProgramConfig) *Format {
	f.ProgramConfig, f.ChannelCount = config, config.CountChannels()
	return &f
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
	// unit, if not nil, is a copy of the content, which the frame does not have at a byte boundary.
	unit []byte
}

// matchesHeader reports whether f is the format of an audioHeader, which lacks a ProgramConfig and its channels.
func (f *Format) matchesHeader(other *Format) bool {
	return f.Codec == other.Codec && f.SampleRate == other.SampleRate && f.AAC.Type == other.AAC.Type && f.AAC.ChannelConfig == other.AAC.ChannelConfig &&
		f.Record == other.Record && (f.ChannelCount == other.ChannelCount || other.ChannelCount == 0)
}

// confirmHeader returns header unless it is likely to be damaged, or to be other data after a loss: it has a new format, which the
// next frame lacks. A PES packet of one frame needs no confirmation, nor does the first frame of a track if it starts or ends one.
func (t *track) confirmHeader(data []byte, parseHeader func([]byte) audioHeader) audioHeader {
	header := parseHeader(data)
	if header.frameBytes == 0 || header.frameBytes > len(data) || (t.format != nil && t.format.matchesHeader(&header.format)) {
		return header
	}
	rest, startsPacket := data[header.frameBytes:], len(data) >= len(t.pes.data)
	isConfirmed := t.format == nil && startsPacket
	if len(rest) == 0 {
		isConfirmed = t.format == nil || startsPacket
	} else if next := parseHeader(rest); next.format.matchesHeader(&header.format) || (next.frameBytes > 0 && next.sampleCount == 0) {
		isConfirmed = true // The packet may end within that header.
	}
	if !isConfirmed {
		return audioHeader{}
	}
	return header
}

// setAudioContent gives frame its Format, Units and a copy of data, which header describes.
func (t *track) setAudioContent(frame *Frame, header audioHeader, data []byte) {
	format := &header.format
	if t.format == nil || !t.format.matchesHeader(format) {
		t.format = new(*format)
	}
	unitBytes := len(data) - header.headerBytes
	if format.ChannelCount == 0 {
		data, unitBytes = t.normalizeProgramConfig(data)
	}
	if header.unit != nil {
		unitBytes = len(header.unit)
	}
	// The capacity of Data includes header.unit, so that it is counted.
	content := slices.Concat(data, header.unit)
	frame.Format, frame.Data, frame.Units = t.format, content[:len(data)], [][]byte{content[len(content)-unitBytes:]}
}

// normalizeProgramConfig returns frame with the track's element, so that a receiver of MPEG-TS can start at any frame.
// The last unitBytes follow the element, which the other containers have in their headers.
func (t *track) normalizeProgramConfig(frame mpegts.ADTSFrame) (data []byte, unitBytes int) {
	blocks, config := frame.GetBlocks(), t.format.ProgramConfig
	if !mpegts.StartsWithProgramConfig(blocks) {
		return frame.InsertProgramConfig(config), len(blocks)
	}
	if config == "" || string(blocks[:min(len(config), len(blocks))]) != string(config) {
		config = mpegts.ParseProgramConfig(blocks)
		if config != "" {
			t.format = t.format.WithProgramConfig(config)
		}
	}
	return frame, cmp.Or(len(blocks)-len(config), len(blocks))
}

// adoptEarlierProgramConfig reports whether the format of t, which lacked its element, has one now.
func (d *Demuxer) adoptEarlierProgramConfig(t *track) bool {
	if d.FindSets == nil || d.markCount == 0 || t.hasSearchedSets || t.index != FirstAudioTrack {
		return false
	}
	sets, err := d.FindSets(mpegts.AAC, d.markOffset)
	d.setError(err)
	t.hasSearchedSets, t.format = true, t.format.WithProgramConfig(sets.GetProgramConfig())
	return t.format.IsDescribed()
}

func (t *track) selectAudioParser() func([]byte) audioHeader {
	switch codec := t.entry.Codec; {
	case codec == mpegts.AAC:
		return func(data []byte) audioHeader { return t.confirmHeader(data, parseADTSHeader) }
	case codec == mpegts.Opus && t.entry.GetOpusChannelCount() > 0:
		return t.parseOpusHeader
	case codec.IsMPEGAudio():
		return func(data []byte) audioHeader { return t.confirmHeader(data, parseMPEGAudioHeader) }
	case codec == mpegts.LATM:
		return t.selectAlignedParser(parseLATMHeader)
	case codec == mpegts.AC3:
		return t.selectAlignedParser(parseAC3Header)
	case codec == mpegts.EAC3:
		return t.selectAlignedParser(parseEAC3Header)
	default:
		return nil
	}
}

func parseADTSHeader(data []byte) audioHeader {
	if len(data) < mpegts.ADTSHeaderBytes && data[0] == mpegSyncByte {
		return audioHeader{frameBytes: mpegts.ADTSHeaderBytes}
	}
	if mpegts.ParseAudioFormat(data) == (mpegts.AudioFormat{}) || int(data[2]>>2&15) >= len(mpegts.AACSampleRates) {
		return audioHeader{}
	}
	frame := mpegts.ADTSFrame(data)
	config := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectType(data[2]>>6 + 1), SampleRate: mpegts.AACSampleRates[data[2]>>2&15], ChannelConfig: frame.GetChannelConfiguration()}
	return audioHeader{frame.CountHeaderBytes(), frame.GetLength(), frame.CountBlocks() * mpeg4audio.SamplesPerAccessUnit, *NewAACFormat(config), nil}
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
	return audioHeader{frameBytes - len(unit.Packet), frameBytes, int(opus.PacketDuration2(unit.Packet)), *NewOpusFormat(t.entry.GetOpusChannelCount()), nil}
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
	format := Format{Codec: mpegts.MP3, SampleRate: header.SampleRate, ChannelCount: 2}
	if header.Layer == 2 {
		format.Codec = mpegts.MP2
	}
	if header.ChannelMode == mpeg1audio.ChannelModeMono {
		format.ChannelCount = 1
	}
	frameBytes := header.SampleCount() / 8 * header.Bitrate / header.SampleRate
	if header.Padding {
		frameBytes++
	}
	return audioHeader{0, frameBytes, header.SampleCount(), format, nil}
}
