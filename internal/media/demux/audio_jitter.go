package demux

import "github.com/covey-live/baton/internal/media/mpegts"

const (
	// minJitterFlicks, or half a frame if that is shorter, exceeds the rounding of timestamps and the drift during one PES packet.
	minJitterFlicks = flicksPerSecond * 12 / 1000
	maxJitterFlicks = mpegts.MaxJitterTicks * flicksPerTick
)

// jitterDetector tells the jitter of an audio track's timestamps from its gaps: only jitter steps back.
type jitterDetector struct {
	// inputEndFlicks is the end of the last frame by its timestamp, or 0.
	inputEndFlicks int64
	// remainingFlicks is the duration of the audio for which the last step back still counts.
	remainingFlicks int64
}

// addFrame returns the distance of the frame at flicks from the end of the previous one, and whether that is a step which jitter can explain.
// hasJitter holds for memoryFlicks after a step back. Only the next frame can show that a step ahead was a gap.
func (d *jitterDetector) addFrame(flicks, durationFlicks, memoryFlicks int64) (gapFlicks int64, isStep bool) {
	gapFlicks, d.inputEndFlicks = flicks-d.inputEndFlicks, flicks+durationFlicks
	isStep = measureDistance(gapFlicks, 0) > min(minJitterFlicks, durationFlicks/2) && measureDistance(gapFlicks, 0) <= maxJitterFlicks
	d.remainingFlicks = max(d.remainingFlicks-durationFlicks, 0)
	if isStep && gapFlicks < 0 {
		d.remainingFlicks = memoryFlicks
	}
	return gapFlicks, isStep
}

func (d *jitterDetector) hasJitter() bool { return d.remainingFlicks > 0 }

// errorRun is the latest audio whose timestamps are all too far from the sample count, in the same direction.
type errorRun struct {
	// leastFlicks is the error nearest to 0, which jitter therefore does not explain.
	leastFlicks, durationFlicks int64
}

func (r *errorRun) addError(errorFlicks, toleranceFlicks, durationFlicks int64) {
	switch {
	case measureDistance(errorFlicks, 0) <= toleranceFlicks:
		*r = errorRun{}
	case errorFlicks > 0 && r.leastFlicks > 0:
		*r = errorRun{min(errorFlicks, r.leastFlicks), r.durationFlicks + durationFlicks}
	case errorFlicks < 0 && r.leastFlicks < 0:
		*r = errorRun{max(errorFlicks, r.leastFlicks), r.durationFlicks + durationFlicks}
	default:
		*r = errorRun{errorFlicks, durationFlicks}
	}
}
