package hls

import (
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// The log does not check timestamps. These limits keep a playlist valid whatever they are, and
// three target durations in its live window.
const (
	minSegmentDuration = time.Millisecond
	maxSegmentDuration = MaxTargetDuration + maxRoundedExcess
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

// newSequence returns the numbers of a segment from the flags before its first chunk.
// The discontinuity of the stream's first chunk separates nothing, and so is not counted.
func newSequence(flags record.FlagCounts) Sequence {
	return Sequence{Media: flags.Keyframes + flags.Splits, Discontinuity: max(flags.Discontinuities, 1) - 1}
}

// splitSegments returns the complete segments that start in source, and the numbers of the next one.
// The chunks between a discontinuity and the next keyframe cannot be decoded, and are in no segment.
func splitSegments(source index, isLastSegmentComplete bool) (segments []Segment, next Sequence) {
	flags := source.flagsBefore
	// startIndex is the index of the mark that starts the incomplete segment, or -1.
	startIndex := -1
	completeSegment := func(end protocol.Offset, endTimestamp time.Duration) {
		first := source.marks[startIndex]
		duration := min(max(endTimestamp-first.Timestamp, minSegmentDuration), maxSegmentDuration)
		segments, startIndex = append(segments, Segment{first.Offset, end, duration, next}), -1
	}
	for markIndex, mark := range source.marks {
		if mark.Flags&protocol.FlagDiscontinuity != 0 {
			if startIndex >= 0 {
				completeSegment(mark.Offset, extrapolateTimestamp(source.marks[startIndex:markIndex]))
			}
			flags.Discontinuities++
		}
		if mark.Flags&(protocol.FlagKeyframe|protocol.FlagSplit) != 0 {
			if startIndex >= 0 {
				completeSegment(mark.Offset, mark.Timestamp)
			}
			startIndex, next = markIndex, newSequence(flags)
			flags.Include(mark.Flags &^ protocol.FlagDiscontinuity)
		}
	}
	if startIndex >= 0 && isLastSegmentComplete {
		completeSegment(source.getEnd(), extrapolateTimestamp(source.marks[startIndex:]))
	}
	if startIndex < 0 {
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
