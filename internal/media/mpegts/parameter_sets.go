package mpegts

import (
	"bytes"
	"maps"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// maxParameterSetBytes exceeds a set with every scaling list, and bounds ParameterSets to 3 MiB.
const maxParameterSetBytes = 4 << 10

// parameterSetKey is a NALKind in the high byte and an ID in the low byte.
type parameterSetKey uint16

func (k parameterSetKey) getKind() NALKind { return NALKind(k >> 8) }

// ParameterSets holds one VPS, SPS or PPS for each ID. Only AddUnit changes it.
type ParameterSets map[parameterSetKey]string

func newParameterSetKey(codec Codec, kind NALKind, unit []byte) parameterSetKey {
	const profileAndLevelBytes = 3
	// A malformed set gets ID 0.
	body, position, id := skipBytes(unit, getNALHeaderBytes(codec)), 0, uint32(0)
	switch {
	case kind == NALPictureParameters:
		id, _ = bits.ReadGolombUnsigned(body, &position)
	case kind == NALSequenceParameters && codec == H264:
		id, _ = bits.ReadGolombUnsigned(skipBytes(body, profileAndLevelBytes), &position)
	case kind == NALSequenceParameters:
		sps, _ := ParseSPS(codec, unit)
		id = uint32(sps.ID)
	case len(body) > 0:
		id = uint32(body[0] >> 4)
	}
	return parameterSetKey(kind)<<8 | parameterSetKey(id&0xff)
}

// AddUnit stores unit if it is a parameter set. Like append, it returns s or its replacement.
func (s ParameterSets) AddUnit(codec Codec, unit []byte) ParameterSets {
	if kind := ClassifyNAL(codec, unit[0]); kind <= NALPictureParameters && len(unit) <= maxParameterSetBytes {
		if s == nil {
			s = ParameterSets{}
		}
		s[newParameterSetKey(codec, kind, unit)] = string(unit)
	}
	return s
}

func (s ParameterSets) hasKind(kind NALKind) bool {
	for key := range s {
		if key.getKind() == kind {
			return true
		}
	}
	return false
}

// IsComplete reports whether s has every kind of set that a decoder of codec needs.
func (s ParameterSets) IsComplete(codec Codec) bool {
	return !codec.HasNALUnits() || (s.hasKind(NALSequenceParameters) && s.hasKind(NALPictureParameters) && (codec == H264 || s.hasKind(NALVideoParameters)))
}

// CountBytes returns the memory of one copy of the sets.
func (s ParameterSets) CountBytes() (byteCount int) {
	const overheadBytes = 32
	for _, unit := range s {
		byteCount += len(unit) + overheadBytes
	}
	return byteCount
}

// Includes reports whether s has every set of other.
func (s ParameterSets) Includes(other ParameterSets) bool {
	for key, unit := range other {
		if s[key] != unit {
			return false
		}
	}
	return true
}

// Merge returns the sets that a decoder holds after s and then later.
func (s ParameterSets) Merge(later ParameterSets) ParameterSets {
	if s.Includes(later) {
		return s
	}
	merged := make(ParameterSets, len(s)+len(later))
	maps.Copy(merged, s)
	maps.Copy(merged, later)
	return merged
}

// IsSequenceChangedBy reports whether later has an SPS that differs from those of s, if s has any.
func (s ParameterSets) IsSequenceChangedBy(later ParameterSets) bool {
	for key, unit := range later {
		if key.getKind() == NALSequenceParameters && s[key] != unit {
			return s.hasKind(NALSequenceParameters)
		}
	}
	return false
}

// EncodeUnits returns the sets with start codes, in the order that a decoder needs them.
func (s ParameterSets) EncodeUnits() []byte {
	var output bytes.Buffer
	for _, key := range slices.Sorted(maps.Keys(s)) {
		output.WriteString("\x00\x00\x00\x01" + s[key])
	}
	return output.Bytes()
}
