package hls

import (
	"time"

	"github.com/covey-live/baton/internal/record"
	"github.com/covey-live/baton/protocol"
)

// The log does not check timestamps. These limits keep a playlist valid whatever they are.
const (
	minSegmentDuration = time.Millisecond
	maxSegmentDuration = time.Hour
)

// Segment is a media segment: the payload bytes [Start, End) of the stream.
type Segment struct {
	Start, End protocol.Offset
	Duration   time.Duration
	Sequence
}

// Sequence holds the numbers of a media segment.
type Sequence struct {
	Media, Discontinuity uint64
}

// newSequence returns the numbers of a segment from the flags before its keyframe.
// The discontinuity of the stream's first chunk separates nothing, and so is not counted.
func newSequence(flags record.FlagCounts) Sequence {
	return Sequence{Media: flags.Keyframes, Discontinuity: max(flags.Discontinuities, 1) - 1}
}

// splitSegments returns the complete segments that start in source, and the numbers of the next one.
// The chunks between a discontinuity and the next keyframe cannot be decoded, and are in no segment.
func splitSegments(source index, isLastSegmentComplete bool) (segments []Segment, next Sequence) {
	flags := source.flagsBefore
	// keyframeIndex is the index of the mark that starts the incomplete segment, or -1.
	keyframeIndex := -1
	completeSegment := func(end protocol.Offset, endTimestamp time.Duration) {
		keyframe := source.marks[keyframeIndex]
		duration := min(max(endTimestamp-keyframe.Timestamp, minSegmentDuration), maxSegmentDuration)
		segments, keyframeIndex = append(segments, Segment{keyframe.Offset, end, duration, next}), -1
	}
	for markIndex, mark := range source.marks {
		if mark.Flags&protocol.FlagDiscontinuity != 0 {
			if keyframeIndex >= 0 {
				completeSegment(mark.Offset, extrapolateTimestamp(source.marks[keyframeIndex:markIndex]))
			}
			flags.Discontinuities++
		}
		if mark.Flags&protocol.FlagKeyframe != 0 {
			if keyframeIndex >= 0 {
				completeSegment(mark.Offset, mark.Timestamp)
			}
			keyframeIndex, next = markIndex, newSequence(flags)
			flags.Keyframes++
		}
	}
	if keyframeIndex >= 0 && isLastSegmentComplete {
		completeSegment(source.getEnd(), extrapolateTimestamp(source.marks[keyframeIndex:]))
	}
	if keyframeIndex < 0 {
		next = newSequence(flags)
	}
	return segments, next
}

// extrapolateTimestamp returns the time at which the last chunk ends, assuming that it lasts as
// long as the one before it.
func extrapolateTimestamp(marks []protocol.ChunkHeader) time.Duration {
	last, previous := marks[len(marks)-1].Timestamp, marks[max(0, len(marks)-2)].Timestamp
	return max(previous, last+(last-previous))
}
