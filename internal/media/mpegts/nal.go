package mpegts

import (
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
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
	NALSEI
	NALOther
)

// ClassifyNAL returns the kind of the NAL unit that starts with firstByte.
func ClassifyNAL(codec Codec, firstByte byte) NALKind {
	if codec == H264 {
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
	case h264.NALUTypeNonIDR, h264.NALUTypeDataPartitionA:
		return NALSlice
	case h264.NALUTypeSEI:
		return NALSEI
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
	case unitType == h265.NALUType_PREFIX_SEI_NUT:
		return NALSEI
	default:
		return NALOther
	}
}

func getNALHeaderBytes(codec Codec) int {
	if codec == H264 {
		return 1
	}
	return 2
}

// UnitRole is the position of a NAL unit in its picture.
type UnitRole int

const (
	// RoleIncomplete means that more bytes of the unit must decide.
	RoleIncomplete UnitRole = iota
	RoleDelimiter
	// RolePrefix is that of parameter sets and SEI, which precede a slice.
	RolePrefix
	RoleFirstSlice
	// RoleLaterSlice includes the slices of further layers and views.
	RoleLaterSlice
	RoleOther
)

// StartsPicture reports whether a unit with the role may be the first of a picture.
func (r UnitRole) StartsPicture() bool {
	return r == RoleDelimiter || r == RolePrefix || r == RoleFirstSlice
}

// FindUnitRole returns the role of the NAL unit at the start of data.
func FindUnitRole(codec Codec, data []byte) UnitRole {
	const firstSliceFlag = 0x80
	headerBytes := getNALHeaderBytes(codec)
	if len(data) <= headerBytes {
		return RoleIncomplete
	}
	kind, isBaseLayer := ClassifyNAL(codec, data[0]), codec == H264 || data[0]&1|data[1]>>3 == 0
	isSlice := kind == NALSlice || kind == NALKeyframeSlice
	switch {
	case isSlice && isBaseLayer && data[headerBytes]&firstSliceFlag != 0:
		return RoleFirstSlice
	case isSlice || (codec == H264 && h264.NALUType(data[0]&0x1f) == h264.NALUTypeSliceExtension):
		return RoleLaterSlice
	case kind == NALDelimiter && isBaseLayer:
		return RoleDelimiter
	case kind == NALOther:
		return RoleOther
	default:
		return RolePrefix
	}
}

// IsIntraSlice reads slice_type from the header of the first slice of a picture that is not IDR or IRAP.
// For H.265 it assumes no extra slice header bits, which only multi-layer streams use.
func IsIntraSlice(codec Codec, header []byte) bool {
	const intraType = 2
	return readSliceType(codec, header) == intraType
}

// IsBidirectionalSlice reports whether unit, the first slice of a picture, is a B slice.
func IsBidirectionalSlice(codec Codec, unit []byte) bool {
	bidirectionalType := 1
	if codec == H265 {
		bidirectionalType = 0
	}
	return len(unit) > 0 && ClassifyNAL(codec, unit[0]) == NALSlice && readSliceType(codec, skipBytes(unit, getNALHeaderBytes(codec))) == bidirectionalType
}

// readSliceType returns -1 for a truncated header.
func readSliceType(codec Codec, header []byte) int {
	const typeCount = 5
	position := 0
	if codec == H265 {
		position = 1 // This skips first_slice_segment_in_pic_flag.
	}
	_, _ = bits.ReadGolombUnsigned(header, &position) // The next read fails too.
	sliceType, err := bits.ReadGolombUnsigned(header, &position)
	if err != nil {
		return -1
	}
	return int(sliceType % typeCount)
}

// HasRecoveryPoint searches the messages of an SEI unit. Open GOPs and intra refresh begin with one.
func HasRecoveryPoint(codec Codec, unit []byte) bool {
	const recoveryPointType = 6
	messages := h264.EmulationPreventionRemove(skipBytes(unit, getNALHeaderBytes(codec)))
	readValue := func() (value int) {
		for isContinued := true; isContinued && len(messages) > 0; messages = messages[1:] {
			value, isContinued = value+int(messages[0]), messages[0] == 0xff
		}
		return value
	}
	for len(messages) > 1 {
		payloadType := readValue()
		if payloadType == recoveryPointType {
			return true
		}
		size := readValue()
		messages = skipBytes(messages, size)
	}
	return false
}
