package demux

import (
	"bytes"
	"maps"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
)

var (
	mpegSequenceHeader = []byte{0, 0, 1, 0xb3}
	// delimiters start an access unit with slices of any type, as MPEG-TS requires.
	delimiters = map[mpegts.Codec][]byte{mpegts.H264: {0, 0, 0, 1, 0x09, 0xf0}, mpegts.H265: {0, 0, 0, 1, 0x46, 0x01, 0x50}}
)

// parseVideo returns frame with its remaining fields, unless it has no picture that a decoder can decode.
func (t *track) parseVideo(frame Frame) []Frame {
	t.remainder = nil
	codec := t.entry.Codec
	if codec.HasNALUnits() {
		frame.Units = splitUnits(codec, frame.Data)
		hasSlice := t.inspectUnits(&frame)
		if !hasSlice {
			t.remainder = frame.Data
			return nil
		}
	} else {
		frame.IsKeyframe = t.pes.isRandomAccess || bytes.HasPrefix(frame.Data, mpegSequenceHeader)
		if t.format == nil {
			t.format = &Format{Codec: codec}
		}
	}
	t.hasKeyframe = t.hasKeyframe || frame.IsKeyframe
	if !t.hasKeyframe {
		return nil
	}
	frame.Format = t.format
	return []Frame{frame}
}

// inspectUnits finds the same keyframes as mpegts.FrameScanner, and adds the parameter sets that one lacks.
func (t *track) inspectUnits(frame *Frame) (hasSlice bool) {
	codec := t.entry.Codec
	var sets mpegts.ParameterSets
	var hasSPS, isIntra bool
	for _, unit := range frame.Units {
		kind := mpegts.ClassifyNAL(codec, unit[0])
		sets, hasSPS = sets.AddUnit(codec, unit), hasSPS || kind == mpegts.NALSequenceParameters
		frame.IsKeyframe = frame.IsKeyframe || kind == mpegts.NALKeyframeSlice || (kind == mpegts.NALSEI && mpegts.HasRecoveryPoint(codec, unit))
		if kind == mpegts.NALSlice || kind == mpegts.NALKeyframeSlice {
			hasSlice, isIntra = true, codec == mpegts.H264 && mpegts.IsIntraSlice(codec, unit[1:])
			break
		}
	}
	t.updateSets(sets)
	frame.IsKeyframe = frame.IsKeyframe || (isIntra && hasSPS) || (t.pes.isRandomAccess && (isIntra || hasSPS))
	frame.IsKeyframe = frame.IsKeyframe && t.sets.IsComplete(codec)
	if hasSlice && frame.IsKeyframe && !sets.IsComplete(codec) {
		data := slices.Concat(delimiters[codec], t.sets.EncodeUnits())
		for _, unit := range frame.Units {
			data = append(append(data, mpegts.StartCode...), unit...)
		}
		frame.Data, frame.Units = data, splitUnits(codec, data)
	}
	return hasSlice
}

// updateSets forgets the earlier sets once a frame has a complete new collection, so that the format does not
// depend on where the Demuxer started.
func (t *track) updateSets(sets mpegts.ParameterSets) {
	codec := t.entry.Codec
	if len(sets) == 0 {
		return
	}
	if !sets.IsComplete(codec) {
		sets = t.sets.Merge(sets)
	}
	if maps.Equal(sets, t.sets) {
		return
	}
	t.sets, t.format = sets, &Format{Codec: codec}
	lists := [...]*[][]byte{mpegts.NALVideoParameters: &t.format.VPS, mpegts.NALSequenceParameters: &t.format.SPS, mpegts.NALPictureParameters: &t.format.PPS}
	for _, unit := range splitUnits(codec, sets.EncodeUnits()) {
		list := lists[mpegts.ClassifyNAL(codec, unit[0])]
		*list = append(*list, unit)
	}
}

// splitUnits returns the NAL units of an Annex B byte stream, except delimiters.
func splitUnits(codec mpegts.Codec, data []byte) (units [][]byte) {
	_, data, _ = bytes.Cut(data, mpegts.StartCode)
	for unit := range bytes.SplitSeq(data, mpegts.StartCode) {
		unit = bytes.TrimRight(unit, "\x00")
		if len(unit) > 0 && mpegts.ClassifyNAL(codec, unit[0]) != mpegts.NALDelimiter {
			units = append(units, unit)
		}
	}
	return units
}
