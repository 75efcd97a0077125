package flv

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/asticode/go-astits"

	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	// maxAACFrameBytes is the limit of the length fields of ADTS and LATM.
	maxAACFrameBytes   = mpegts.MaxADTSFrameBytes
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
	sampleRate := slices.MinFunc(mpegts.AACSampleRates, func(first, second int) int {
		return cmp.Compare(math.Abs(float64(first)-measuredRate), math.Abs(float64(second)-measuredRate))
	})
	channelCount := 2
	if lastFrame.data[0]>>5 == elementSingleChannel {
		channelCount = 1
	}
	c.configuration = &aacConfiguration{objectType: objectTypeLC, rateIndex: slices.Index(mpegts.AACSampleRates, sampleRate), channelConfiguration: channelCount}
	return fmt.Sprintf("assuming AAC-LC with sample_rate=%d and channel_count=%d", sampleRate, channelCount)
}

func (c *aacConverter) convertFrame(frame packet) (converted accessUnit, err error) {
	switch {
	case hasADTSHeader(frame.data):
		return accessUnit{data: frame.data}, nil
	case c.configuration.latmRecord != nil:
		converted.data, err = mpegts.EncodeLATM(c.configuration.latmRecord, frame.data)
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
	var programConfig []byte
	if !mpegts.StartsWithProgramConfig(block) {
		programConfig = []byte(configuration.programConfig)
	}
	return mpegts.EncodeADTS(configuration.objectType, configuration.rateIndex, configuration.channelConfiguration, programConfig, block)
}
