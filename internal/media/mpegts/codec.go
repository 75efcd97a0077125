package mpegts

import "bytes"

// Codec is a video or audio format.
type Codec struct {
	Name    string
	IsVideo bool
}

// The codecs that HLS players decode.
var (
	H264 = Codec{"H.264", true}
	H265 = Codec{"H.265", true}
	AAC  = Codec{"AAC", false}
)

// Opus is the audio codec of browsers.
var Opus = Codec{"Opus", false}

// MP2 and MP3 share their stream types, so only the header of a frame shows them.
var MP2, MP3 = Codec{"MP2", false}, Codec{"MP3", false}

// AC3, EAC3 and LATM are the other audio codecs that RTMP ingest stores.
var AC3, EAC3, LATM = Codec{"AC-3", false}, Codec{"E-AC-3", false}, Codec{"AAC in LATM", false}

// IsMPEGAudio reports whether the codec is MP2 or MP3.
func (c Codec) IsMPEGAudio() bool {
	return c == MP2 || c == MP3 || c == codecsByStreamType[0x03] || c == codecsByStreamType[0x04]
}

// HasNALUnits reports whether the codec is H264 or H265.
func (c Codec) HasNALUnits() bool { return c == H264 || c == H265 }

const (
	privateStreamType         = 0x06
	registrationDescriptorTag = 0x05
)

var (
	dts = Codec{"DTS", false}

	codecsByStreamType = map[byte]Codec{
		0x01: {"MPEG-1 video", true}, 0x02: {"MPEG-2 video", true}, 0x10: {"MPEG-4 Part 2", true},
		0x1b: H264, 0x21: {"JPEG 2000", true}, 0x24: H265, 0x33: {"H.266", true}, 0xd1: {"Dirac", true}, 0xea: {"VC-1", true},
		0x03: {"MPEG-1 audio (MP2 or MP3)", false}, 0x04: {"MPEG-2 audio (MP2 or MP3)", false},
		0x0f: AAC, 0x11: LATM, 0x81: AC3, 0x82: dts, 0x87: EAC3,
	}
	codecsByDescriptorTag = map[byte]Codec{0x6a: AC3, 0x7a: EAC3, 0x7b: dts}
	codecsByRegistration  = map[string]Codec{"AV01": {"AV1", true}, "Opus": Opus, "BSSD": {"SMPTE 302M", false}, "AC-3": AC3}
)

// identifyCodec finds no codec for a data track, such as subtitles or SCTE-35.
func identifyCodec(streamType byte, descriptors []byte) (codec Codec, found bool) {
	codec, found = codecsByStreamType[streamType]
	for streamType == privateStreamType && !found && len(descriptors) >= 2 {
		if tag := descriptors[0]; tag == registrationDescriptorTag {
			codec, found = codecsByRegistration[string(descriptors[2:min(6, len(descriptors))])]
		} else {
			codec, found = codecsByDescriptorTag[tag]
		}
		descriptors = skipCountedBytes(descriptors[1:])
	}
	return codec, found
}

// GuessCodec identifies H.264, H.265 and AAC by the start of a PES packet that precedes its PMT.
func GuessCodec(packet Packet) (codec Codec, found bool) {
	header, data := packet.SplitPES()
	if header == nil {
		return Codec{}, false
	}
	if !header.isVideo() {
		return AAC, ParseAudioFormat(data) != AudioFormat{}
	}
	if _, unit, _ := bytes.Cut(data, StartCode); len(unit) >= 2 {
		// The second header byte of these H.265 units is 1: layer 0, temporal ID 0.
		if unit[0]&1 == 0 && unit[1] == 1 && ClassifyNAL(H265, unit[0]) <= NALDelimiter {
			return H265, true
		}
		return H264, ClassifyNAL(H264, unit[0]) <= NALDelimiter
	}
	return Codec{}, false
}
