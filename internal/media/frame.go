package media

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// NALKind classifies the NAL units of H.264 and H.265 alike.
type NALKind int

// The parameter sets come first, in the order that a decoder needs them.
const (
	NALVideoParameters NALKind = iota
	NALSequenceParameters
	NALPictureParameters
	NALDelimiter
	NALKeyframeSlice
	NALSlice
	NALOther
)

// ClassifyNAL returns the kind of the NAL unit that starts with firstByte.
func ClassifyNAL(codec mpegts.Codec, firstByte byte) NALKind {
	if codec == mpegts.H264 {
		return classifyH264(h264.NALUType(firstByte & 0x1f))
	}
	return classifyH265(h265.NALUType(firstByte >> 1 & 0x3f))
}

func classifyH264(unitType h264.NALUType) NALKind {
	switch unitType {
	case h264.NALUTypeSPS:
		return NALSequenceParameters
	case h264.NALUTypePPS:
		return NALPictureParameters
	case h264.NALUTypeAccessUnitDelimiter:
		return NALDelimiter
	case h264.NALUTypeIDR:
		return NALKeyframeSlice
	case h264.NALUTypeNonIDR:
		return NALSlice
	default:
		return NALOther
	}
}

func classifyH265(unitType h265.NALUType) NALKind {
	switch {
	case unitType < h265.NALUType_BLA_W_LP:
		return NALSlice
	case unitType <= h265.NALUType_CRA_NUT:
		return NALKeyframeSlice
	case unitType >= h265.NALUType_VPS_NUT && unitType <= h265.NALUType_AUD_NUT:
		return NALVideoParameters + NALKind(unitType-h265.NALUType_VPS_NUT)
	default:
		return NALOther
	}
}

// frameHeader is what the first bytes of a PES packet say about its frame.
type frameHeader struct {
	hasTimestamp bool
	decodeTicks  int64
	isKeyframe   bool
	// sequenceParameters is the frame's SPS, if it has one.
	sequenceParameters []byte
	// isComplete reports that further bytes cannot change the other fields.
	isComplete bool
}

// parseFrameHeader reads up to the first slice, because not every muxer sets random_access_indicator.
func parseFrameHeader(codec mpegts.Codec, pesPrefix []byte) frameHeader {
	decodeTicks, data, hasTimestamp := mpegts.ParsePES(pesPrefix)
	header := frameHeader{hasTimestamp: hasTimestamp, decodeTicks: decodeTicks, isKeyframe: !codec.IsVideo}
	if codec != mpegts.H264 && codec != mpegts.H265 {
		header.isComplete = hasTimestamp
		return header
	}
	_, data, _ = bytes.Cut(data, mpegts.StartCode)
	for len(data) > 0 && !header.isComplete {
		unit, rest, isTerminated := bytes.Cut(data, mpegts.StartCode)
		switch kind := ClassifyNAL(codec, data[0]); {
		case kind == NALSequenceParameters && isTerminated:
			header.sequenceParameters = bytes.TrimRight(unit, "\x00")
		case kind == NALKeyframeSlice || kind == NALSlice:
			header.isKeyframe, header.isComplete = kind == NALKeyframeSlice, true
		}
		data = rest
	}
	return header
}

// parseAudioFormat returns the profile, sample rate and channel bits of the ADTS header that starts
// a PES packet, or nil.
func parseAudioFormat(pesPrefix []byte) []byte {
	_, data, _ := mpegts.ParsePES(pesPrefix)
	if len(data) < 4 || data[0] != 0xff || data[1]&0xf6 != 0xf0 {
		return nil
	}
	return []byte{data[2] &^ 0x02, data[3] & 0xc0}
}
