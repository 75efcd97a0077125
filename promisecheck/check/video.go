package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/promisecheck/history"
)

const (
	// skipLag is how far a live reader must be behind before it skips.
	skipLag = 3 * time.Second
	// roundingTicks covers the milliseconds of RTMP, at both ends of a difference.
	roundingTicks = 2 * history.TicksPerSecond / 1000
	// maxJoinTicks bounds the step between two sessions, and the distance between a keyframe and its audio.
	maxJoinTicks = history.TicksPerSecond / 4
)

// video indexes the records of a stream with a Video.
type video struct {
	*stream
	// sessionIndexes has the position in Video.Sessions of each content seed.
	sessionIndexes map[uint32]int
	recorded       map[history.FrameID]history.Frame
	// wholeCounts has the number of whole frames in the recording, by the ID of a track's first frame.
	wholeCounts map[history.FrameID]int
	checksums   map[history.FrameID]uint32
}

type output struct{ *history.Output }

func (o output) String() string {
	return fmt.Sprintf("%s{nodes=%v interval=%v frame_count=%d offset=%d end_offset=%d complete=%t code=%q message=%q}",
		o.Kind, o.Nodes, o.Interval, len(o.Frames), o.Offset, o.EndOffset, o.IsComplete, o.Code, o.Message)
}

func (o output) listFrames(isAudio bool) []history.Frame {
	return slices.DeleteFunc(slices.Clone(o.Frames), func(frame history.Frame) bool { return frame.IsAudio != isAudio })
}

// canSkip is false for the outputs that stay in order.
func (o output) canSkip() bool { return o.Kind != history.HLS && o.Kind != history.MP4 }

// joinsSessions is false for the outputs that keep the timestamps of each session, or mark a discontinuity.
func (o output) joinsSessions() bool { return o.Kind != history.HLS && o.Kind != history.LiveRead }

// checkVideo checks the promises of docs/outputs.md and docs/live-first.md.
func (s *stream) checkVideo(checksTiming bool) {
	v := &video{s, map[uint32]int{}, map[history.FrameID]history.Frame{}, map[history.FrameID]int{}, map[history.FrameID]uint32{}}
	for index, session := range s.Video.Sessions {
		v.sessionIndexes[session.ContentSeed] = index
	}
	s.expect("agent_succeeds", s.Video.PublishError == "", "%s", s.Video.PublishError)
	s.expect("forward_succeeds", s.Video.ForwardError == "", "%s", s.Video.ForwardError)
	if !v.checkRecording() {
		return
	}
	for _, recorded := range s.Video.Outputs {
		o := output{recorded}
		s.report.Coverage[fmt.Sprintf("%s/complete=%t/%s", o.Kind, o.IsComplete, o.Code)]++
		s.report.Coverage[fmt.Sprint(o.Kind, "/frames")] += len(o.Frames)
		if !v.checkFrames(o) {
			continue
		}
		v.checkSequence(o)
		v.checkOutcome(o)
		if checksTiming {
			v.checkClose(o)
			v.checkDelay(o)
		}
	}
	v.checkFiles()
}

// checkRecording reports whether the stream has a prefix of each session, and all of the last.
func (v *video) checkRecording() (isValid bool) {
	recording := v.Video.Recording
	isValid = recording != nil && recording.IsComplete && recording.FormatError == ""
	v.expect("stream_is_readable", isValid, "the recording is incomplete or malformed")
	if !isValid {
		return false
	}
	for _, frame := range recording.Frames {
		v.recorded[frame.FrameID] = frame
	}
	sessionIndex := 0
	for _, frame := range recording.Frames {
		track := getFirstID(frame.FrameID)
		isNext := v.matchesInput(frame) && frame.Index == v.wholeCounts[track] && v.sessionIndexes[frame.ContentSeed] >= sessionIndex
		v.expect("recording_matches_input", isNext, "%+v follows %d frames of its track", frame, v.wholeCounts[track])
		if !isNext {
			return false
		}
		sessionIndex = v.sessionIndexes[frame.ContentSeed]
		if frame.Length == frame.GetLength() {
			v.wholeCounts[track]++
		}
	}
	last := v.getLastPicture()
	v.expect("recording_matches_input", v.Video.PublishError != "" || v.wholeCounts[getFirstID(last)] == last.Index+1, "it lacks the last picture %+v", last)
	return true
}

func getFirstID(id history.FrameID) history.FrameID {
	id.Index = 0
	return id
}

func (v *video) getLastPicture() history.FrameID {
	last := v.Video.Sessions[len(v.Video.Sessions)-1]
	return history.FrameID{ContentSeed: last.ContentSeed, Index: len(last.WriteTimes) - 1}
}

// getWriteTime returns never for a frame that no session wrote.
func (v *video) getWriteTime(id history.FrameID) history.Time {
	sessionIndex, isKnown := v.sessionIndexes[id.ContentSeed]
	pictureIndex := int(id.GetTicks() / history.VideoFrameTicks)
	if !isKnown || pictureIndex >= len(v.Video.Sessions[sessionIndex].WriteTimes) {
		return never
	}
	return v.Video.Sessions[sessionIndex].WriteTimes[pictureIndex]
}

func (v *video) wasKilled(id history.FrameID) bool {
	return id.ContentSeed != v.getLastPicture().ContentSeed
}

// matchesInput accepts a truncated frame only if a killed session committed just that much of it.
func (v *video) matchesInput(frame history.Frame) bool {
	if v.getWriteTime(frame.FrameID) > frame.At || frame.Length > frame.GetLength() {
		return false
	}
	if frame.Length < frame.GetLength() {
		return v.wasKilled(frame.FrameID) && v.recorded[frame.FrameID].Length == frame.Length &&
			frame.Checksum == history.ComputeChecksum(frame.GenerateFrame()[:frame.Length])
	}
	if _, isKnown := v.checksums[frame.FrameID]; !isKnown {
		v.checksums[frame.FrameID] = history.ComputeChecksum(frame.GenerateFrame())
	}
	return frame.Checksum == v.checksums[frame.FrameID]
}

// checkFrames reports whether every frame of o is one that a session wrote.
func (v *video) checkFrames(o output) bool {
	v.expect("reply_is_well_formed", o.FormatError == "", "%v: %s", o, o.FormatError)
	for index, frame := range o.Frames {
		matches := v.matchesInput(frame) && frame.Length == frame.GetLength()
		v.expect("output_matches_input", matches, "%v has %+v at position %d, expected %d bytes", o, frame, index, frame.GetLength())
		if !matches {
			return false
		}
		mayBeRemainder := v.Video.IsLiveFirst && o.canSkip() && v.wasKilled(frame.FrameID)
		v.expect("output_is_committed", mayBeRemainder || v.recorded[frame.FrameID].Length == frame.Length, "%v has %+v, which the recording lacks", o, frame)
	}
	return true
}

// followsDirectly reports whether the recording has no whole frame of that track between previous and next.
func (v *video) followsDirectly(previous, next history.FrameID) bool {
	if previous.ContentSeed == next.ContentSeed {
		return next.Index == previous.Index+1
	}
	return v.precedes(previous, next) && next.Index == 0 && v.findSuccessor(previous).ContentSeed == next.ContentSeed
}

// findSuccessor returns the first frame of the recording after id in its track that is known to be whole, or else one of the last session.
func (v *video) findSuccessor(id history.FrameID) history.FrameID {
	id.Index++
	for _, session := range v.Video.Sessions[v.sessionIndexes[id.ContentSeed]+1:] {
		remainingCount := v.wholeCounts[getFirstID(id)] - id.Index
		if remainingCount > 1 || remainingCount == 1 && (id.IsAudio || !v.recorded[id].FillsLastPacket) {
			break
		}
		id.ContentSeed, id.Index = session.ContentSeed, 0
	}
	return id
}

func (v *video) precedes(a, b history.FrameID) bool {
	return a.ContentSeed == b.ContentSeed && a.Index < b.Index || v.sessionIndexes[a.ContentSeed] < v.sessionIndexes[b.ContentSeed]
}

// checkSequence checks the order and the timestamps of both tracks.
func (v *video) checkSequence(o output) {
	pictures, audio := o.listFrames(false), o.listFrames(true)
	if len(pictures) == 0 {
		return
	}
	v.expect("output_starts_at_keyframe", pictures[0].IsKeyframe(), "%v starts with %+v", o, pictures[0])
	// entryPoints are the pictures after which the audio may lack a few frames.
	entryPoints := []history.Frame{pictures[0]}
	for index, next := range pictures[1:] {
		previous := pictures[index]
		if !v.followsDirectly(previous.FrameID, next.FrameID) {
			v.report.Coverage[fmt.Sprint(o.Kind, "/skips")]++
			hasCause := v.Video.IsLiveFirst || next.At-v.getWriteTime(v.findSuccessor(previous.FrameID)) >= skipLag
			v.expect("output_has_no_gap", o.canSkip() && hasCause && next.IsKeyframe() && v.precedes(previous.FrameID, next.FrameID), "%v has %+v after %+v", o, next, previous)
		}
		if next.FrameID != (history.FrameID{ContentSeed: previous.ContentSeed, Index: previous.Index + 1}) {
			entryPoints = append(entryPoints, next)
		}
		v.checkTimeStep(o, previous, next, false)
	}
	for index := 1; index < len(audio); index++ {
		previous, next := audio[index-1], audio[index]
		isAtJoin := isNearPicture(next, entryPoints[1:])
		isNext := v.followsDirectly(previous.FrameID, next.FrameID) || o.canSkip() && isAtJoin && v.precedes(previous.FrameID, next.FrameID)
		v.expect("output_has_no_gap", isNext, "%v has %+v after %+v", o, next, previous)
		v.checkTimeStep(o, previous, next, isAtJoin)
	}
	missingTicks := int64(len(pictures))*history.VideoFrameTicks - int64(len(audio))*history.AudioFrameTicks
	v.expect("output_has_its_audio", missingTicks <= maxJoinTicks*int64(len(entryPoints)), "%v has %d pictures and %d audio frames", o, len(pictures), len(audio))
	v.checkSynchronization(o, pictures, slices.DeleteFunc(audio, func(frame history.Frame) bool { return isNearPicture(frame, entryPoints[1:]) }))
}

func isNearPicture(frame history.Frame, pictures []history.Frame) bool {
	return slices.ContainsFunc(pictures, func(picture history.Frame) bool {
		return picture.ContentSeed == frame.ContentSeed && isWithin(frame.GetTicks()-picture.GetTicks(), maxJoinTicks)
	})
}

func isWithin(value, limit int64) bool { return -limit <= value && value <= limit }

// subtractTicks returns a - b across a wraparound.
func subtractTicks(a, b int64) int64 {
	return (a-b+history.TickModulus/2)&(history.TickModulus-1) - history.TickModulus/2
}

// checkTimeStep allows the jump of a skip only if the reader itself may have been slow. isAtJoin is set for the first
// audio after a skip or of a session, which an output moves by a few ms once it has the first picture.
func (v *video) checkTimeStep(o output, previous, next history.Frame, isAtJoin bool) {
	step := subtractTicks(next.DecodeTicks, previous.DecodeTicks)
	isContinuous := true
	switch isDirect := v.followsDirectly(previous.FrameID, next.FrameID); {
	case isDirect && !isAtJoin && previous.ContentSeed == next.ContentSeed:
		isContinuous = isWithin(step-(next.GetTicks()-previous.GetTicks()), roundingTicks)
	case o.joinsSessions():
		isContinuous = step > 0 && (step <= maxJoinTicks || !isDirect && v.mayBeSlow(o, history.Interval{Start: previous.At - skipLag, End: next.At}))
	}
	v.expect("output_times_are_continuous", isContinuous, "%v has %+v after %+v", o, next, previous)
}

// mayBeSlow reports a stall of the checker, or a fault of a node that may have served o.
func (v *video) mayBeSlow(o output, interval history.Interval) bool {
	return slices.ContainsFunc(v.record.Stalls, interval.Overlaps) || slices.ContainsFunc(v.record.Faults, func(fault history.Fault) bool {
		return fault.Overlaps(interval) && (len(o.Nodes) == 0 || slices.Contains(fault.Nodes, o.Nodes[0]))
	})
}

func (v *video) checkSynchronization(o output, pictures, audio []history.Frame) {
	maxErrorTicks := int64(roundingTicks)
	if o.Kind == history.HLS { // Its audio frames are at multiples of their duration.
		maxErrorTicks += history.AudioFrameTicks / 2
	}
	shifts := map[history.FrameID]int64{}
	for _, picture := range pictures {
		shifts[picture.FrameID] = picture.PresentationTicks - picture.GetTicks()
	}
	for _, frame := range audio {
		shift, hasPicture := shifts[history.FrameID{ContentSeed: frame.ContentSeed, Index: int(frame.GetTicks() / history.VideoFrameTicks)}]
		if hasPicture {
			errorTicks := subtractTicks(frame.PresentationTicks-frame.GetTicks(), shift)
			v.expect("output_tracks_are_in_sync", isWithin(errorTicks, maxErrorTicks), "%v has %+v, which is %d ticks after its picture", o, frame, errorTicks)
		}
	}
}

func (v *video) checkFiles() {
	firstFiles := map[string]history.File{}
	for _, file := range v.Video.Files {
		first, isRepeated := firstFiles[file.Name]
		if isRepeated {
			v.expect("file_never_changes", file.Checksum == first.Checksum, "%+v after %+v", file, first)
		} else {
			firstFiles[file.Name] = file
		}
	}
}
