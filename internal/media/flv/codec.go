package flv

import (
	"fmt"

	"github.com/asticode/go-astits"
)

// carriedCodecs names the codecs that have a converter.
const carriedCodecs = "H.264, H.265, H.266, MPEG-4 Part 2, AAC, MP3, Opus, AC-3 or E-AC-3"

// converter turns the packets of one track into an elementary stream of MPEG-TS. An error is a
// warning for the publisher, and the track continues after it.
type converter interface {
	// setConfiguration applies a sequence header.
	setConfiguration(record []byte) error
	// convertFrame returns the payload of a PES packet, which may be empty.
	convertFrame(frame packet) (accessUnit, error)
	getFormat() streamFormat
}

// configurableConverter is a converter whose frames are undecodable without a sequence header.
type configurableConverter interface {
	// canConvert reports whether the configuration is known, or frame holds it.
	canConvert(frame packet) bool
	// inferConfiguration ends the wait for the sequence header of frames, and describes the result.
	inferConfiguration(frames []packet) string
}

// layoutConverter is the converter of a codec with needsChannelLayout.
type layoutConverter interface {
	// setChannelLayout applies a MultichannelConfig.
	setChannelLayout(config []byte) error
}

// accessUnit is a frame in the framing of MPEG-TS.
type accessUnit struct {
	data           []byte
	isRandomAccess bool
	// isContinuation is set for further slices of the previous frame.
	isContinuation bool
}

type codec struct {
	name string
	// newConverter is nil for a codec that cannot be stored.
	newConverter func() converter
	// hasLegacyPacketType and hasCompositionOffset describe its legacy and its enhanced tags.
	hasLegacyPacketType, hasCompositionOffset bool
	// needsChannelLayout is set if neither the frames nor an empty sequence header give the channels.
	needsChannelLayout bool
}

var (
	h264Codec = codec{name: "H.264", newConverter: newH264Converter, hasLegacyPacketType: true, hasCompositionOffset: true}
	h265Codec = codec{name: "H.265", newConverter: newH265Converter, hasLegacyPacketType: true, hasCompositionOffset: true}
	aacCodec  = codec{name: "AAC", newConverter: func() converter { return &aacConverter{} }, hasLegacyPacketType: true}
	mp3Codec  = newCopiedCodec("MP3", streamFormat{streamType: astits.StreamTypeMPEG1Audio})

	// IDs 8, 9 and 12 are common unofficial extensions.
	videoCodecsByID = map[int]codec{
		2: {name: "Sorenson H.263 (FLV1)"}, 3: {name: "Screen Video"}, 4: {name: "VP6"}, 5: {name: "VP6"}, 6: {name: "Screen Video 2"},
		7: h264Codec, 8: {name: "H.263"}, 12: h265Codec,
		9: {name: "MPEG-4 Part 2", newConverter: func() converter { return &mpeg4VideoConverter{} }, hasLegacyPacketType: true},
	}
	audioCodecsByID = map[int]codec{
		0: {name: "PCM"}, 1: {name: "ADPCM"}, 2: mp3Codec, 3: {name: "PCM"}, 4: {name: "Nellymoser"}, 5: {name: "Nellymoser"}, 6: {name: "Nellymoser"},
		7: {name: "G.711 A-law"}, 8: {name: "G.711 mu-law"}, 10: aacCodec, 11: {name: "Speex"}, 14: mp3Codec,
	}
	codecsByFourCC = map[string]codec{
		"avc1": h264Codec, "hvc1": h265Codec, "av01": {name: "AV1"}, "vp08": {name: "VP8"}, "vp09": {name: "VP9"},
		"vvc1": {name: "H.266", newConverter: newH266Converter, hasCompositionOffset: true},
		"mp4a": aacCodec, ".mp3": mp3Codec, "fLaC": {name: "FLAC"},
		"Opus": {name: "Opus", newConverter: newOpusConverter, needsChannelLayout: true},
		"ac-3": newCopiedCodec("AC-3", streamFormat{streamType: astits.StreamTypeAC3Audio, registration: "AC-3"}),
		"ec-3": newCopiedCodec("E-AC-3", streamFormat{streamType: astits.StreamTypeEAC3Audio, registration: "EAC3"}),
	}
)

func findLegacyCodec(codecsByID map[int]codec, codecID int) codec {
	if known, found := codecsByID[codecID]; found {
		return known
	}
	return codec{name: fmt.Sprintf("with FLV ID %d", codecID)}
}

func findEnhancedCodec(fourCC []byte) codec {
	if known, found := codecsByFourCC[string(fourCC)]; found {
		return known
	}
	return codec{name: fmt.Sprintf("%q", fourCC)}
}

func newCopiedCodec(name string, format streamFormat) codec {
	return codec{name: name, newConverter: func() converter { return copyConverter{format} }}
}

// copyConverter serves a codec whose frames describe themselves, and are equal in FLV and MPEG-TS.
type copyConverter struct{ format streamFormat }

func (copyConverter) setConfiguration([]byte) error { return nil }

func (copyConverter) convertFrame(frame packet) (accessUnit, error) {
	return accessUnit{data: frame.data}, nil
}

func (c copyConverter) getFormat() streamFormat { return c.format }
