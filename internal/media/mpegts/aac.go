package mpegts

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/covey-live/baton/internal/media/bitstream"
)

// AudioFormat holds the profile, sample rate and channel bits of an ADTS header. The zero value is no format.
type AudioFormat [2]byte

// ParseAudioFormat returns the format of the ADTS header that starts data, if there is one.
func ParseAudioFormat(data []byte) AudioFormat {
	if len(data) < 4 || data[0] != 0xff || data[1]&0xf6 != 0xf0 {
		return AudioFormat{}
	}
	return AudioFormat{data[2] &^ 0x02, data[3] & 0xc0}
}

// HasSameRate reports whether both formats have the same profile and sample rate.
func (f AudioFormat) HasSameRate(other AudioFormat) bool { return f[0]>>2 == other[0]>>2 }

// IsWidelySupported reports whether the format is AAC-LC with a standard channel configuration.
func (f AudioFormat) IsWidelySupported() bool {
	return mpeg4audio.ObjectType(f[0]>>6+1) == mpeg4audio.ObjectTypeAACLC && f[0]&1|f[1] != 0
}

// GetFrameTicks returns the duration of one frame, or 0 if the format is not valid.
func (f AudioFormat) GetFrameTicks() int64 {
	return MeasureADTS(f.encodeMinimalFrame())
}

func (f AudioFormat) encodeMinimalFrame() []byte {
	return []byte{0xff, 0xf1, f[0], f[1], 0x01, 0x1f, 0xfc, 0}
}

// MeasureADTS returns the duration of data in ticks, or 0 unless it consists of whole ADTS frames.
func MeasureADTS(data []byte) int64 {
	var frames mpeg4audio.ADTSPackets
	err := frames.Unmarshal(data)
	if err != nil {
		return 0
	}
	return int64(len(frames)) * mpeg4audio.SamplesPerAccessUnit * ClockRate / int64(frames[0].SampleRate)
}

// The syntactic elements of a raw_data_block (ISO/IEC 14496-3).
const singleChannelElement, channelPairElement, lowFrequencyElement, programConfigElement, endElement = 0, 1, 3, 5, 7

// Each element starts with its ID and an instance tag.
const elementBits, tagBits = 3, 4

var elementsByChannelConfiguration = map[uint8][]int{
	1: {singleChannelElement},
	2: {channelPairElement},
	3: {singleChannelElement, channelPairElement},
	4: {singleChannelElement, channelPairElement, singleChannelElement},
	5: {singleChannelElement, channelPairElement, channelPairElement},
	6: {singleChannelElement, channelPairElement, channelPairElement, lowFrequencyElement},
	7: {singleChannelElement, channelPairElement, channelPairElement, channelPairElement, lowFrequencyElement},
	// ADTS cannot express these.
	11: {singleChannelElement, channelPairElement, channelPairElement, singleChannelElement, lowFrequencyElement},
	12: {singleChannelElement, channelPairElement, channelPairElement, channelPairElement, lowFrequencyElement},
	14: {singleChannelElement, channelPairElement, channelPairElement, lowFrequencyElement, channelPairElement},
}

// EncodeSilence returns packets with the silent frames that start in [startTicks, endTicks). Frames
// start at multiples of their duration, so those of adjacent intervals are contiguous. It returns
// nil for a format without a standard channel configuration.
func (f AudioFormat) EncodeSilence(pid uint16, startTicks, endTicks int64) (packets []byte) {
	// Two frames have the bytes that EncodePES needs.
	const minFrameCount, maxFrameCount, scaledFrameTicks = 2, 256, mpeg4audio.SamplesPerAccessUnit * ClockRate
	frame, rate := f.encodeSilentFrame()
	if frame == nil {
		return nil
	}
	index, end := (startTicks*rate+scaledFrameTicks-1)/scaledFrameTicks, (endTicks*rate+scaledFrameTicks-1)/scaledFrameTicks
	for end = max(end, index+minFrameCount); index < end; {
		count := end - index
		if count > maxFrameCount {
			count = maxFrameCount - minFrameCount
		}
		packets = append(packets, EncodePES(Track{pid, AAC}, index*scaledFrameTicks/rate, bytes.Repeat(frame, int(count)))...)
		index += count
	}
	return packets
}

// EncodeFinalSilence returns one PES packet with frameCount silent frames from startTicks, or nil as
// EncodeSilence does. Its last continuity counter is arbitrary, so a join must follow it.
func (f AudioFormat) EncodeFinalSilence(pid uint16, startTicks int64, frameCount int) []byte {
	frame, _ := f.encodeSilentFrame()
	if frame == nil {
		return nil
	}
	run := newPESRun(Track{pid, AAC}, startTicks, bytes.Repeat(frame, frameCount))
	return run.encodePackets(run.countPackets())
}

func (f AudioFormat) encodeSilentFrame() (frame []byte, sampleRate int64) {
	var frames mpeg4audio.ADTSPackets
	err := frames.Unmarshal(f.encodeMinimalFrame())
	if err != nil || frames[0].ChannelConfig == 0 {
		return nil, 0
	}
	frames[0].AU = EncodeSilentAAC(frames[0].ChannelConfig)
	frame, err = frames.Marshal()
	if err != nil {
		return nil, 0
	}
	return frame, int64(frames[0].SampleRate)
}

// HasSilentAAC reports whether EncodeSilentAAC knows the channels.
func HasSilentAAC(channelConfiguration uint8) bool {
	return elementsByChannelConfiguration[channelConfiguration] != nil
}

// EncodeSilentAAC returns a raw_data_block that gives each channel no scale factor band. All its fields are then zero.
func EncodeSilentAAC(channelConfiguration uint8) []byte {
	var elements []channelElement
	var tags [endElement]int
	for _, id := range elementsByChannelConfiguration[channelConfiguration] {
		elements = append(elements, channelElement{id, tags[id]})
		tags[id]++
	}
	return encodeSilentElements(elements)
}

func encodeSilentElements(elements []channelElement) []byte {
	const channelBits = 22
	var block bitstream.Writer
	for _, element := range elements {
		block.WriteBits(element.id<<tagBits|element.tag, elementBits+tagBits)
		block.WriteBits(0, channelBits)
		if element.id == channelPairElement {
			block.WriteBits(0, 1+channelBits) // common_window and the second channel
		}
	}
	block.WriteBits(endElement, elementBits)
	return block.Data
}
