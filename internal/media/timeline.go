package media

import (
	"bytes"
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// MinMarkInterval is the least time between two FlagKeyframe chunks of one timeline. Each
	// starts an HLS segment, and in audio or intra-only video every frame is a keyframe.
	MinMarkInterval = 750 * time.Millisecond
	// maxSegmentDuration is the least duration that rounds to more than the HLS target duration.
	maxSegmentDuration = 4500 * time.Millisecond
	// splitMargin is the least time that a frame is assumed to last when a split is decided.
	splitMargin = 250 * time.Millisecond
	// maxFrameInterval is the longest step in decode time that can continue a timeline.
	maxFrameInterval = 10 * time.Second
	// An encoder that drops frames resumes at a keyframe. A step to a keyframe is therefore a gap if
	// it exceeds the previous step by minGapDuration. A step to another frame is a variable frame rate.
	minGapDuration = time.Second
)

// timeline unwraps the decode times of one track, and chooses the flags of its frames.
type timeline struct {
	hasFrame      bool
	ticks         int64
	frameInterval time.Duration
	// nextMarkTime is the earliest timestamp of the next FlagKeyframe.
	nextMarkTime time.Duration
	// segmentStart is the timestamp of the last FlagKeyframe or FlagSplit. hasSegment is false from a
	// discontinuity to the next keyframe.
	segmentStart time.Duration
	hasSegment   bool

	videoFormat, audioFormat []byte
	// hasCodecChanged waits for a keyframe, since HLS omits the frames from a discontinuity to one.
	hasCodecChanged bool
}

func (t *timeline) getTimestamp() time.Duration { return convertTicks(t.ticks) }

func (t *timeline) addFrame(frame frameHeader) (flags protocol.ChunkFlags) {
	t.updateFormat(&t.videoFormat, frame.sequenceParameters)
	if isJump := t.advanceClock(frame); isJump || (frame.isKeyframe && t.hasCodecChanged) {
		flags, t.hasCodecChanged = protocol.FlagDiscontinuity, false
		t.endSegment()
		t.audioFormat = nil // A change of audio that follows belongs to this discontinuity.
	}
	if frame.isKeyframe && t.getTimestamp() >= t.nextMarkTime {
		flags |= protocol.FlagKeyframe
		t.nextMarkTime = t.getTimestamp() + MinMarkInterval
		t.segmentStart, t.hasSegment = t.getTimestamp(), true
	} else if t.hasSegment && t.getTimestamp()+max(t.frameInterval, splitMargin) >= t.segmentStart+maxSegmentDuration {
		flags |= protocol.FlagSplit
		t.segmentStart = t.getTimestamp()
	}
	return flags
}

// endSegment makes the next keyframe, and no earlier frame, start a segment.
func (t *timeline) endSegment() { t.nextMarkTime, t.hasSegment = 0, false }

func (t *timeline) advanceClock(frame frameHeader) (isJump bool) {
	const unusedBits = 64 - mpegts.TimestampBits
	stepTicks := (frame.decodeTicks - t.ticks) << unusedBits >> unusedBits
	step := convertTicks(stepTicks)
	isJump = t.hasFrame && (step < 0 || step > maxFrameInterval || (frame.isKeyframe && step > t.frameInterval+minGapDuration))
	if isJump || !t.hasFrame {
		t.hasFrame, t.ticks, t.frameInterval = true, frame.decodeTicks, maxFrameInterval
	} else {
		t.ticks, t.frameInterval = t.ticks+stepTicks, step
	}
	return isJump
}

// updateFormat records the latest format of a track, unless it is nil.
func (t *timeline) updateFormat(current *[]byte, latest []byte) {
	if latest != nil && !bytes.Equal(*current, latest) {
		t.hasCodecChanged = t.hasCodecChanged || *current != nil
		*current = bytes.Clone(latest)
	}
}

func convertTicks(ticks int64) time.Duration {
	return time.Duration(ticks/mpegts.ClockRate)*time.Second + time.Duration(ticks%mpegts.ClockRate)*time.Second/mpegts.ClockRate
}
