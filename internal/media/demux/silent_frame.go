package demux

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// mpegSampleRates has the sample rate of each version and sampling_frequency of MP2 and MP3.
var mpegSampleRates = []int{11025, 12000, 8000, 0, 0, 0, 0, 0, 22050, 24000, 16000, 0, 44100, 48000, 32000}

// EncodeSilentFrame returns the Data and the only unit of an audio frame that decodes to sampleCount zeros. data is nil if the format has no such frame.
func (f *Format) EncodeSilentFrame() (data, unit []byte, sampleCount int) {
	switch {
	case f.ChannelCount == 0:
		return nil, nil, 0
	case f.Codec == mpegts.AAC && f.Record != "":
		if !mpegts.HasSilentAAC(f.AAC.ChannelConfig) {
			return nil, nil, 0
		}
		unit = mpegts.EncodeSilentAAC(f.AAC.ChannelConfig)
		data, _ = mpegts.EncodeLATM([]byte(f.Record), unit) // A failure gives no frame.
		return data, unit, parseLATMHeader(data).sampleCount
	case f.Codec == mpegts.AAC:
		unit = mpegts.EncodeSilentAAC(f.AAC.ChannelConfig)
		if f.ProgramConfig != "" {
			unit = f.ProgramConfig.EncodeSilence()
		}
		return mpegts.EncodeADTS(int(f.AAC.Type), f.getAACRateIndex(), int(f.AAC.ChannelConfig), []byte(f.ProgramConfig), unit), unit, mpeg4audio.SamplesPerAccessUnit
	case f.Codec == mpegts.Opus:
		// Each stream has one CELT frame of 20 ms with the silence flag, which a decoder outputs on any number of channels.
		// All but the last have their length (RFC 6716, appendix B).
		streamCount := int(mpegts.OpusMappingsByChannelCount[byte(f.ChannelCount)][0])
		unit = append(bytes.Repeat([]byte{0xf8, 2, 0xff, 0xfe}, streamCount-1), 0xf8, 0xff, 0xfe)
		data, _ = mpegts.EncodeOpusUnit(unit) // It fails for no packet.
		return data, unit, opusSampleRate / 50
	case f.Codec.IsMPEGAudio():
		return f.encodeSilentMPEGFrame()
	default:
		return nil, nil, 0
	}
}

// encodeSilentMPEGFrame has zeros after its header, which allocate no bits to any band.
func (f *Format) encodeSilentMPEGFrame() (data, unit []byte, sampleCount int) {
	// bitrateIndex is the lowest that MP2 allows for stereo.
	const layer2, layer3, noCRCFlag, bitrateIndex, monoMode = 0x04, 0x02, 1, 4, 0xc0
	index := byte(slices.Index(mpegSampleRates, f.SampleRate))
	start := []byte{mpegSyncByte, 0xe0 | index>>2<<3 | layer3 | noCRCFlag, bitrateIndex<<4 | index&3<<2, 0, 0}
	if f.Codec == mpegts.MP2 {
		start[1] ^= layer2 | layer3
	}
	if f.ChannelCount == 1 {
		start[3] = monoMode
	}
	header := parseMPEGAudioHeader(start)
	data = make([]byte, header.frameBytes)
	copy(data, start)
	return data, data, header.sampleCount
}
