package demux

import (
	"bytes"
	"maps"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// maxFrameUnits allows one slice for each macroblock of 4K video.
const maxFrameUnits = 1 << 16

var (
	errTooManyUnits = protocol.Errorf(protocol.CodeBadRequest, "a picture of the stream has more than %d NAL units", maxFrameUnits)
	errSetCopies    = protocol.Errorf(protocol.CodeBadRequest, "the parameter sets of the stream, with their copies for keyframes, exceed %d bytes plus %d times its size",
		mpegts.MaxCopiedSetBytes, mpegts.MaxSetCopyRatio)
)

var (
	mpegSequenceHeader = []byte{0, 0, 1, 0xb3}
	// delimiters start an access unit with slices of any type, as MPEG-TS requires.
	delimiters = map[mpegts.Codec][]byte{mpegts.H264: {0, 0, 0, 1, 0x09, 0xf0}, mpegts.H265: {0, 0, 0, 1, 0x46, 0x01, 0x50}}
)

// parseVideo queues frame with its remaining fields, unless it has no picture that a decoder can decode.
func (d *Demuxer) parseVideo(t *track, frame Frame, data []byte, isRandomAccess bool) error {
	codec := t.entry.Codec
	frame.Data = data
	if codec.HasNALUnits() {
		hasSlice, err := d.inspectUnits(t, &frame, isRandomAccess)
		if err != nil || !hasSlice {
			return err
		}
	} else {
		frame.IsKeyframe = isRandomAccess || bytes.HasPrefix(frame.Data, mpegSequenceHeader)
		if t.format == nil {
			t.format = &Format{Codec: codec}
		}
	}
	t.hasKeyframe = t.hasKeyframe || frame.IsKeyframe
	if t.hasKeyframe && t.pes.isOpen && t.times.last.isPresent {
		frame.Format = t.format
		d.queueFrame(t, frame)
	}
	return nil
}

// inspectUnits finds the same keyframes as mpegts.FrameScanner, and adds the parameter sets that one lacks.
func (d *Demuxer) inspectUnits(t *track, frame *Frame, isRandomAccess bool) (hasSlice bool, err error) {
	codec, setCopies := t.entry.Codec, &d.setCopies
	frame.Units = splitUnits(codec, frame.Data)
	if len(frame.Units) > maxFrameUnits {
		return false, errTooManyUnits
	}
	frame.Units = t.deleteInvalidSets(frame.Units)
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
	frame.IsKeyframe = frame.IsKeyframe || (isIntra && hasSPS) || (isRandomAccess && (isIntra || hasSPS))
	if frame.IsKeyframe && !t.sets.IsComplete(codec) {
		err = d.adoptEarlierSets(t)
		if err != nil {
			return false, err
		}
	}
	frame.IsKeyframe = frame.IsKeyframe && t.sets.IsComplete(codec)
	if t.isFormatStale && (frame.IsKeyframe || sets.IsComplete(codec)) {
		err = t.updateFormat(setCopies)
		if err != nil {
			return false, err
		}
	}
	if hasSlice && frame.IsKeyframe && !sets.IsComplete(codec) {
		if !setCopies.AdmitCopy(t.sets) {
			return false, errSetCopies
		}
		data := slices.Grow(slices.Concat(delimiters[codec], t.sets.EncodeUnits()), len(frame.Data))
		for _, unit := range frame.Units {
			data = append(append(data, mpegts.StartCode...), unit...)
		}
		frame.Data, frame.Units = data, splitUnits(codec, data)
	}
	return hasSlice, nil
}

func (d *Demuxer) adoptEarlierSets(t *track) error {
	if d.FindSets == nil || d.markCount == 0 || t.hasSearchedSets {
		return nil
	}
	t.hasSearchedSets = true
	sets, err := d.FindSets(t.entry.Codec, d.markOffset)
	t.updateSets(maps.Clone(sets.Merge(t.sets)))
	return err
}

// splitUnits returns the NAL units of an Annex B byte stream, except delimiters. It stops at twice
// maxFrameUnits, which leaves room for added parameter sets.
func splitUnits(codec mpegts.Codec, data []byte) (units [][]byte) {
	_, data, _ = bytes.Cut(data, mpegts.StartCode)
	for unit := range bytes.SplitSeq(data, mpegts.StartCode) {
		unit = bytes.TrimRight(unit, "\x00")
		if len(unit) > 0 && mpegts.ClassifyNAL(codec, unit[0]) != mpegts.NALDelimiter {
			units = append(units, unit)
		}
		if len(units) == 2*maxFrameUnits {
			break
		}
	}
	return units
}
