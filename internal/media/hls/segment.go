package hls

import (
	"iter"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// The log does not check timestamps. These limits keep a playlist valid whatever they are.
const (
	minSegmentDuration = time.Millisecond
	maxSegmentDuration = 10 * time.Minute
)

// Segment is a media segment: the payload bytes [Start, End) of the stream.
type Segment struct {
	Start, End protocol.Offset
	Duration   time.Duration
	// Time is the wall-clock time of the first chunk in Unix milliseconds, or 0 if it is unknown.
	Time int64
	Sequence
	// continuesPictures reports a discontinuity without a keyframe.
	continuesPictures bool
	// omitsDate is set if the date overlaps an earlier one of the playlist.
	omitsDate bool
	// burstMilliseconds is the result of measureBurst for the first segment of a timeline.
	burstMilliseconds int32
}

func (s Segment) getDate() int64 { return s.Time - int64(s.burstMilliseconds) }

func (s Segment) getListedTime() int64 {
	if s.omitsDate {
		return 0
	}
	return s.getDate()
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

func startsSegment(header protocol.ChunkHeader) bool {
	return header.Flags&(protocol.FlagKeyframe|protocol.FlagSplit) != 0
}

func isDiscontinuity(header protocol.ChunkHeader) bool {
	return header.Flags&protocol.FlagDiscontinuity != 0
}

// splitSegments yields the complete segments that start in the contiguous parts. The chunks between
// a discontinuity and the next keyframe cannot be decoded, and are in no segment.
func splitSegments(parts []index, isLastSegmentComplete bool) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		// first starts the incomplete segment, if it has a length. last is the latest mark, and previous
		// the chunk before its frame. If that is unknown, previous has the timestamp of last.
		var first, previous, last protocol.ChunkHeader
		var sequence Sequence
		// pause is the time without media before first, if that starts a timeline. lastTime is that of last.
		var startTime, lastTime, pause int64
		// endTime is that of the next segment on the same timeline, or 0.
		completeSegment := func(end protocol.Offset, endTimestamp time.Duration, endTime int64) bool {
			duration := min(max(endTimestamp-first.Timestamp, minSegmentDuration), maxSegmentDuration)
			return first.Length == 0 || yield(Segment{
				Start: first.Offset, End: end, Duration: duration, Time: startTime, Sequence: sequence,
				continuesPictures: isDiscontinuity(first) && first.Flags&protocol.FlagKeyframe == 0,
				burstMilliseconds: measureBurst(startTime, endTime, duration, pause),
			})
		}
		flags := parts[0].flagsBefore
		for _, part := range parts {
			times := part.timeline.ComputeTimes(part.marks)
			lastTime = part.preceding.Time
			for markIndex, mark := range part.marks {
				if isDiscontinuity(mark) {
					shouldContinue := completeSegment(mark.Offset, extrapolateTimestamp(previous, last), 0)
					if !shouldContinue {
						return
					}
					first, previous, last = protocol.ChunkHeader{}, mark, mark
					flags.Discontinuities++
				}
				if startsSegment(mark) {
					shouldContinue := completeSegment(mark.Offset, mark.Timestamp, mark.Time)
					if !shouldContinue {
						return
					}
					first, sequence, startTime = mark, newSequence(flags), times[markIndex]
					pause = 0
					if isDiscontinuity(mark) {
						pause = mark.Time - lastTime - read.MaxChunkMilliseconds - 1
					}
					flags.Include(mark.Flags &^ protocol.FlagDiscontinuity)
				}
				if mark.Timestamp != last.Timestamp {
					// A replica of an earlier release omits the chunk before a frame that has several chunks.
					previous = last
					if last.End() != mark.Offset {
						previous = mark
					}
				}
				// A duration must not depend on an earlier log segment, which retention may remove.
				if startsSegment(mark) && (mark.Offset == part.start || previous.End() <= part.start) {
					previous = mark
					if mark.Offset == part.start && part.preceding.Time != 0 && !isDiscontinuity(mark) {
						previous.Timestamp = part.preceding.Timestamp
					}
				}
				if startsSegment(mark) && previous.Timestamp > mark.Timestamp {
					previous = mark
				}
				last, lastTime = mark, times[markIndex]
			}
		}
		if isLastSegmentComplete {
			completeSegment(last.End(), extrapolateTimestamp(previous, last), 0)
		}
	}
}

// extrapolateTimestamp returns the time at which last ends, assuming that it lasts as long as previous.
func extrapolateTimestamp(previous, last protocol.ChunkHeader) time.Duration {
	return max(previous.Timestamp, last.Timestamp+(last.Timestamp-previous.Timestamp))
}
