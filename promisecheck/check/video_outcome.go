package check

import (
	"cmp"
	"slices"
	"strings"

	"github.com/covey-live/baton/promisecheck/history"
)

// checkOutcome checks that an output fails for a cause, and otherwise is not short.
func (v *video) checkOutcome(o output) {
	switch {
	case o.Code != "":
		v.expect("output_error_has_cause", slices.Contains(retryableCodes, o.Code) || v.hasFinalCause(o), "%v", o)
	case !o.IsComplete:
	case o.Kind == history.MP4:
		v.checkFileRange(o)
	case o.Kind != history.SRT && o.Kind != history.RTMP: // These have no mark for the end.
		v.expect("output_reaches_the_end", o.End > v.getInputEnd() && (len(o.Frames) == 0 || v.hasLastPicture(o)), "%v lacks %+v", o, v.getLastPicture())
	}
}

func (v *video) getInputEnd() history.Time { return v.Video.Sessions[len(v.Video.Sessions)-1].End }

func (v *video) hasLastPicture(o output) bool {
	last := v.getLastPicture()
	return slices.ContainsFunc(o.Frames, func(frame history.Frame) bool { return frame.FrameID == last })
}

func (v *video) hasFinalCause(o output) bool {
	switch {
	case o.Code == "not_found" && len(o.Frames) == 0 && o.Start < v.findFirstArrival(0):
		return true
	case o.Kind == history.HLS && o.Code == "not_found":
		return strings.Contains(o.Message, "live window")
	case o.Kind == history.HLS && o.Code == "bad_request": // The previous node was ahead of this one.
		return strings.Contains(o.Message, "_HLS_msn") && len(o.Nodes) > 1
	case o.Kind == history.MP4 && o.Code == "bad_request":
		return len(v.listRequiredPictures(o)) == 0
	}
	return false
}

// findFirstArrival returns when an output first had a frame of the session with sessionIndex, or of a later one.
func (v *video) findFirstArrival(sessionIndex int) history.Time {
	arrival := never
	for _, o := range v.Video.Outputs {
		index := slices.IndexFunc(o.Frames, func(frame history.Frame) bool { return v.sessionIndexes[frame.ContentSeed] >= sessionIndex })
		if index >= 0 {
			arrival = min(arrival, o.Frames[index].At)
		}
	}
	return arrival
}

// listRequiredPictures returns the whole pictures in the range of an MP4 request, from its first keyframe.
// A range that is open, or marked as incomplete, ends at the offset that was known to be committed.
func (v *video) listRequiredPictures(o output) (pictures []history.Frame) {
	endOffset := o.EndOffset
	if o.EndOffset == 0 || o.IsMarkedIncomplete || !o.IsComplete {
		endOffset = min(cmp.Or(o.EndOffset, o.CommittedOffset), o.CommittedOffset)
	}
	for _, frame := range v.Video.Recording.Frames {
		isInRange := !frame.IsAudio && frame.Offset >= o.Offset && frame.EndOffset <= endOffset && frame.Length == frame.GetLength()
		if isInRange && (len(pictures) > 0 || frame.IsKeyframe()) {
			pictures = append(pictures, frame)
		}
	}
	if len(pictures) > 0 && pictures[len(pictures)-1].FillsLastPacket { // It may have been the end of the live stream.
		return pictures[:len(pictures)-1]
	}
	return pictures
}

// checkFileRange checks the ends of an MP4 file, whose range is rounded to whole chunks. checkSequence covers the rest.
func (v *video) checkFileRange(o output) {
	pictures, required := o.listFrames(false), v.listRequiredPictures(o)
	if len(pictures) == 0 {
		v.expect("file_covers_its_range", len(required) == 0, "%v has no picture", o)
		return
	}
	first, last := v.recorded[pictures[0].FrameID], v.recorded[pictures[len(pictures)-1].FrameID]
	if len(required) > 0 {
		v.expect("file_covers_its_range", first.Offset <= required[0].Offset && last.Offset >= required[len(required)-1].Offset,
			"%v has %+v to %+v, expected %+v to %+v", o, first, last, required[0], required[len(required)-1])
	}
	for _, r := range v.Reads {
		for _, chunk := range r.Ranges {
			isBefore := chunk.Offset+chunk.Length <= o.Offset && first.Offset < chunk.Offset+chunk.Length
			isAfter := o.EndOffset != 0 && chunk.Offset >= o.EndOffset && last.Offset >= chunk.Offset
			if isBefore || isAfter {
				v.expect("file_stays_in_its_range", false, "%v has %+v to %+v, beyond chunk %+v", o, first, last, chunk)
				return
			}
		}
	}
	v.report.CaseCounts["file_stays_in_its_range"]++
}
