package flv

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	adtsHeaderBytes = 7
	// maxAACFrameBytes is the limit of the length fields of ADTS and LATM.
	maxAACFrameBytes   = 1<<13 - 1
	samplesPerAACFrame = 1024
)

// aacConverter frames AAC as ADTS, which HLS players expect, or else as LATM. Every frame has its
// whole configuration, so a decoder can start at any of them.
type aacConverter struct{ configuration *aacConfiguration }

func (c *aacConverter) setConfiguration(record []byte) error {
	configuration, err := parseAACConfiguration(record)
	c.configuration = cmp.Or(configuration, c.configuration)
	return err
}

// hasADTSHeader is false for a raw data block, which would start with its end marker.
func hasADTSHeader(data []byte) bool {
	return mpegts.ParseAudioFormat(data) != mpegts.AudioFormat{}
}

func (c *aacConverter) canConvert(frame packet) bool {
	return c.configuration != nil || hasADTSHeader(frame.data)
}

// inferConfiguration takes the sample rate from the timestamps, because an AAC tag always says 44.1 kHz.
func (c *aacConverter) inferConfiguration(frames []packet) string {
	lastFrame, measuredRate := frames[len(frames)-1], 44100.0
	if duration := subtractTimestamps(lastFrame.milliseconds, frames[0].milliseconds); duration > 0 {
		measuredRate = float64((len(frames)-1)*samplesPerAACFrame) / duration.Seconds()
	}
	sampleRate := slices.MinFunc(sampleRatesByIndex, func(first, second int) int {
		return cmp.Compare(math.Abs(float64(first)-measuredRate), math.Abs(float64(second)-measuredRate))
	})
	channelCount := 2
	if lastFrame.data[0]>>5 == elementSingleChannel {
		channelCount = 1
	}
	c.configuration = &aacConfiguration{objectType: objectTypeLC, rateIndex: slices.Index(sampleRatesByIndex, sampleRate), channelConfiguration: channelCount}
	return fmt.Sprintf("assuming AAC-LC with sample_rate=%d and channel_count=%d", sampleRate, channelCount)
}

func (c *aacConverter) convertFrame(frame packet) (converted accessUnit, err error) {
	switch {
	case hasADTSHeader(frame.data):
		return accessUnit{data: frame.data}, nil
	case c.configuration.latmRecord != nil:
		converted.data, err = encodeLATM(c.configuration.latmRecord, frame.data)
	default:
		converted.data = encodeADTS(c.configuration, frame.data)
	}
	if len(converted.data) > maxAACFrameBytes {
		return accessUnit{}, fmt.Errorf("dropped a frame of %d bytes, above the limit of %d", len(converted.data), maxAACFrameBytes)
	}
	return converted, err
}

func (c *aacConverter) getFormat() streamFormat {
	if c.configuration != nil && c.configuration.latmRecord != nil {
		return streamFormat{streamType: astits.StreamTypeAACLATMAudio}
	}
	return streamFormat{streamType: astits.StreamTypeAACAudio}
}

func encodeADTS(configuration *aacConfiguration, block []byte) []byte {
	const syncWordWithoutCRC, variableBitrate = 0xfff1, 0x7ff
	programConfig := configuration.programConfig
	if block[0]>>5 == elementProgramConfig {
		programConfig = nil
	}
	frameBytes := adtsHeaderBytes + len(programConfig) + len(block)
	header := bitWriter{data: make([]byte, 0, frameBytes)}
	header.writeBits(syncWordWithoutCRC, 16)
	header.writeBits(configuration.objectType-1, 2)
	header.writeBits(configuration.rateIndex, 4)
	header.writeBits(configuration.channelConfiguration, 4) // The private bit precedes it.
	header.writeBits(0, 4)                                  // The copyright flags.
	header.writeBits(min(frameBytes, maxAACFrameBytes), 13)
	header.writeBits(variableBitrate, 11)
	header.writeBits(0, 2) // One raw data block.
	return append(append(header.data, programConfig...), block...)
}

// encodeLATM uses audioMuxVersion 1, which gives the length of record and so needs no parsing of it.
func encodeLATM(record, block []byte) ([]byte, error) {
	const variableBitrate, lengthContinuation = 0xff, 0xff
	var element bitWriter
	element.writeBits(0b010, 3)            // useSameStreamMux, audioMuxVersion and audioMuxVersionA.
	element.writeBits(variableBitrate, 10) // taraBufferFullness, as a value of 1 byte.
	element.writeBits(1, 1)                // allStreamsSameTimeFraming.
	element.writeBits(0, 13)               // One subframe, program and layer.
	element.writeBits(1, 2)                // ascLen is a value of 2 bytes.
	element.writeBits(len(record)*8, 16)
	element.writeBytes(record)
	element.writeBits(variableBitrate, 11) // frameLengthType 0 and latmBufferFullness.
	element.writeBits(0, 2)                // No other data and no CRC.
	for range len(block) / lengthContinuation {
		element.writeBits(lengthContinuation, 8)
	}
	element.writeBits(len(block)%lengthContinuation, 8)
	element.writeBytes(block)
	return mpeg4audio.AudioSyncStream{AudioMuxElements: [][]byte{element.data}}.Marshal()
}
