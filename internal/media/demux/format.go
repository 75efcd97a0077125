package demux

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/covey-live/baton/internal/media/bitstream"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// Format is what a decoder needs besides the frames. It is immutable, and a track keeps its
// pointer until it changes.
type Format struct {
	// Codec is mpegts.MP2 or mpegts.MP3 for the stream types that these share.
	Codec mpegts.Codec
	// VPS, SPS and PPS are the parameter sets of H.264 and H.265, as of the last keyframe or complete collection.
	VPS, SPS, PPS [][]byte
	// Picture has the fields of the first valid SPS of the base layer, or is nil.
	Picture *mpegts.SPS
	// SampleRate and ChannelCount are set for audio that is split into frames. AAC has no channels until its ProgramConfig, if it needs one.
	SampleRate, ChannelCount int
	AAC                      mpeg4audio.AudioSpecificConfig
	ProgramConfig            mpegts.ProgramConfig
	// Record is the result of EncodeRecord for AC-3, E-AC-3, and AAC in LATM, whose Codec is mpegts.AAC.
	Record string
	// setBytes is the memory of the parameter sets.
	setBytes int
}

// IsDescribed reports whether the format has the fields that the header of a container needs.
func (f *Format) IsDescribed() bool { return f.Picture != nil || f.ChannelCount > 0 }

// IsRefused reports whether an output that does not carry the frame must fail. That is so for the main track,
// unless a later header may describe it.
func (f Frame) IsRefused() bool { return f.IsMainTrack() && (f.Units == nil || f.Format.IsDescribed()) }

// EncodeRecord returns the decoder configuration, which MP4 and FLV share, or nil for a codec without one. It requires IsDescribed.
func (f *Format) EncodeRecord() []byte {
	if f.Record != "" {
		return []byte(f.Record)
	}
	switch f.Codec {
	case mpegts.H264:
		return f.encodeAVCRecord()
	case mpegts.H265:
		return f.encodeHEVCRecord()
	case mpegts.AAC:
		return f.encodeAudioSpecificConfig()
	case mpegts.Opus:
		return f.encodeOpusHeader()
	default:
		return nil
	}
}

// In both video records (ISO/IEC 14496-15), reserved bits are set, and each NAL unit of a sample has a length of 4 bytes.
const recordVersion, lengthBytesMinusOne = 1, 3

// encodeAVCRecord omits the sets that exceed its counters. A keyframe has them too.
func (f *Format) encodeAVCRecord() []byte {
	const maxSPSCount, baselineProfile, mainProfile, extendedProfile = 31, 66, 77, 88
	sps, pps := f.SPS[:min(len(f.SPS), maxSPSCount)], f.PPS[:min(len(f.PPS), math.MaxUint8)]
	record := slices.Concat([]byte{recordVersion}, f.Picture.Profile, []byte{0xfc | lengthBytesMinusOne, 0xe0 | byte(len(sps))})
	record = appendSets(append(appendSets(record, sps), byte(len(pps))), pps)
	if profile := f.Picture.Profile[0]; profile != baselineProfile && profile != mainProfile && profile != extendedProfile {
		record = append(f.appendSampleFormat(record), 0) // No SPS extension.
	}
	return record
}

// encodeHEVCRecord describes the base layer. Its arrays are marked complete, as an hvc1 sample entry requires.
func (f *Format) encodeHEVCRecord() []byte {
	const completeFlag, vpsType, maxSubLayerCount = 0x80, 32, 7
	layers := byte(min(f.Picture.SubLayerCount, maxSubLayerCount))<<3 | lengthBytesMinusOne
	if f.Picture.IsTemporalIDNested {
		layers |= 1 << 2
	}
	// The spatial segmentation, the kind of parallelism and the frame rate are unspecified.
	record := f.appendSampleFormat(slices.Concat([]byte{recordVersion}, f.Picture.Profile, []byte{0xf0, 0, 0xfc}))
	arrays := [...][][]byte{f.VPS, f.SPS, f.PPS}
	record = append(record, 0, 0, layers, byte(len(arrays)))
	for index, sets := range arrays {
		sets = slices.DeleteFunc(slices.Clone(sets), func(unit []byte) bool { return len(unit) < 2 || unit[0]&1|unit[1]>>3 != 0 }) // nuh_layer_id
		record = appendSets(binary.BigEndian.AppendUint16(append(record, byte(completeFlag|vpsType+index)), uint16(len(sets))), sets)
	}
	return record
}

func (f *Format) appendSampleFormat(record []byte) []byte {
	return append(record, 0xfc|byte(f.Picture.ChromaFormat), 0xf8|byte(f.Picture.LumaBitDepth-8), 0xf8|byte(f.Picture.ChromaBitDepth-8))
}

func appendSets(record []byte, sets [][]byte) []byte {
	for _, unit := range sets {
		record = append(binary.BigEndian.AppendUint16(record, uint16(len(unit))), unit...)
	}
	return record
}

func (f *Format) encodeAudioSpecificConfig() []byte {
	var record bitstream.Writer
	record.WriteBits(int(f.AAC.Type), 5)
	record.WriteBits(f.getAACRateIndex(), 4)
	record.WriteBits(int(f.AAC.ChannelConfig), 4)
	record.WriteBits(0, 3) // The flags of GASpecificConfig.
	f.ProgramConfig.WriteFields(&record)
	return record.Data
}

func (f *Format) getAACRateIndex() int { return slices.Index(mpegts.AACSampleRates, f.SampleRate) }

// encodeOpusHeader follows RFC 7845, section 5.1. mediacommon writes its fields in the wrong byte order.
func (f *Format) encodeOpusHeader() []byte {
	header := binary.LittleEndian.AppendUint32(append([]byte("OpusHead\x01"), byte(f.ChannelCount), 0, 0), opusSampleRate)
	return append(append(header, 0, 0), f.EncodeOpusMapping()...) // No pre-skip precedes the rate, and no gain follows it.
}

// EncodeOpusMapping returns the channel mapping family and its table.
func (f *Format) EncodeOpusMapping() []byte {
	if f.ChannelCount <= 2 {
		return []byte{0}
	}
	return append([]byte{1}, mpegts.OpusMappingsByChannelCount[byte(f.ChannelCount)]...)
}
