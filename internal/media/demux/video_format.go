package demux

import (
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// deleteInvalidSets removes each SPS that no decoder accepts, so that its frame gets the previous one like a frame without any.
// Without a valid previous one the set stays, and only outputs of MPEG-TS carry its frames.
func (t *track) deleteInvalidSets(units [][]byte) [][]byte {
	codec := t.entry.Codec
	if t.format == nil || !t.format.IsDescribed() {
		return units
	}
	return slices.DeleteFunc(units, func(unit []byte) bool {
		if mpegts.ClassifyNAL(codec, unit[0]) != mpegts.NALSequenceParameters {
			return false
		}
		_, isValid := mpegts.ParseSPS(codec, unit)
		return !isValid
	})
}

// updateSets forgets the earlier sets once a frame has a complete new collection, so that the format does not
// depend on where the Demuxer started.
func (t *track) updateSets(sets mpegts.ParameterSets) {
	isComplete := sets.IsComplete(t.entry.Codec)
	if t.sets.Includes(sets) && (!isComplete || len(sets) == len(t.sets)) {
		return
	}
	t.isFormatStale = true
	if isComplete || t.sets == nil {
		t.sets, t.setBytes = sets, sets.CountBytes()
		return
	}
	for key, unit := range sets {
		if replaced, found := t.sets[key]; found {
			t.setBytes += len(unit) - len(replaced)
		} else {
			t.setBytes += mpegts.ParameterSets{key: unit}.CountBytes()
		}
		t.sets[key] = unit
	}
}

// updateFormat copies all sets. A change of some between two keyframes needs no copy, because its frame carries it.
func (t *track) updateFormat(setCopies *mpegts.SetCopyLimiter) error {
	codec, sets := t.entry.Codec, t.sets
	if !setCopies.AdmitCopy(sets) {
		return errSetCopies
	}
	wasDescribed := t.format != nil && t.format.IsDescribed()
	t.format, t.isFormatStale = &Format{Codec: codec, setBytes: t.setBytes}, false
	lists := [...]*[][]byte{mpegts.NALVideoParameters: &t.format.VPS, mpegts.NALSequenceParameters: &t.format.SPS, mpegts.NALPictureParameters: &t.format.PPS}
	for _, unit := range splitUnits(codec, sets.EncodeUnits()) {
		list := lists[mpegts.ClassifyNAL(codec, unit[0])]
		*list = append(*list, unit)
	}
	for _, unit := range t.format.SPS {
		if sps, isValid := mpegts.ParseSPS(codec, unit); isValid && !sps.IsEnhancement {
			t.format.Picture = &sps
			break
		}
	}
	t.hasKeyframe = t.hasKeyframe && wasDescribed == t.format.IsDescribed() // The outputs that waited for a valid SPS start at a keyframe.
	return nil
}
