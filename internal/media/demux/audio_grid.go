package demux

import (
	"fmt"

	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	// gridWindowTicks is the interval over which an AudioGrid averages the jitter of timestamps.
	gridWindowTicks = 3 * mpegts.ClockRate / 2
	// A frame that is minGridGapFlicks from the end of the previous one, or maxGridErrorFlicks from its position, is corrected at once.
	// If its timestamp may have jitter, it must be minGridGapFlicks plus maxJitterFlicks from its position.
	minGridGapFlicks, maxGridErrorFlicks = flicksPerSecond * 45 / 1000, flicksPerSecond * 70 / 1000
	// gridBiasFlicks keeps the middle between two positions away from timestamps that are whole milliseconds.
	gridBiasFlicks = flicksPerSecond / 6000
	// MaxGridSilenceTicks is the longest gap that an AudioGrid fills.
	MaxGridSilenceTicks = 60 * mpegts.ClockRate
)

// AudioGrid makes the sample count of one audio track follow its timestamps, as a Timeline does, for an output that
// several nodes start at different times. It puts frames at multiples of their duration, and has no hysteresis, so
// its state depends only on the last 2*gridWindowTicks of audio. The zero value is for the start of a timeline.
type AudioGrid struct {
	gridState
	silence silenceCache
}

type gridState struct {
	hasStarted bool
	// endFlicks is the end of the output.
	endFlicks int64
	// stepFlicks is the distance of the positions. It is 0 unless the last frame was input.
	stepFlicks int64
	// positionFlicks is the position of the next input frame, and gapFlicks the gap before the last one that is not corrected yet.
	positionFlicks, gapFlicks int64
	jitter                    jitterDetector
	window                    gridWindow
}

// gridWindow has the sums of timestamp minus position over the frames of one window. The steady ones follow no step.
type gridWindow struct{ index, errorFlicks, frameCount, steadyErrorFlicks, steadyCount int64 }

func (w *gridWindow) addError(errorFlicks int64, isStep bool) {
	w.errorFlicks, w.frameCount = w.errorFlicks+errorFlicks, w.frameCount+1
	if !isStep {
		w.steadyErrorFlicks, w.steadyCount = w.steadyErrorFlicks+errorFlicks, w.steadyCount+1
	}
}

// computeMeanError omits the frames after steps if they are few, as after a stall of the encoder.
func (w *gridWindow) computeMeanError() int64 {
	if 3*w.steadyCount >= 2*w.frameCount {
		return divideRounding(w.steadyErrorFlicks, w.steadyCount)
	}
	return divideRounding(w.errorFlicks, w.frameCount)
}

// GetEndTicks returns the end of the output.
func (g *AudioGrid) GetEndTicks() int64 { return divideRounding(g.endFlicks, flicksPerTick) }

// DescribeState returns all that the grid takes from earlier frames.
func (g *AudioGrid) DescribeState() []byte { return fmt.Append(nil, g.gridState) }

// AlignFrame passes to visit the silence that precedes frame, and then frame at its position, unless the output has passed that.
func (g *AudioGrid) AlignFrame(frame Frame, visit VisitFunc) error {
	silent := g.silence.getFrame(frame)
	durationFlicks := frame.getDurationFlicks()
	stepFlicks := min(durationFlicks, silent.getDurationFlicks())
	if stepFlicks == 0 {
		g.gridState = gridState{hasStarted: true, endFlicks: frame.DecodeTicks*flicksPerTick + durationFlicks}
		return visit(frame)
	}
	position := g.advancePosition(frame.DecodeTicks, durationFlicks, stepFlicks)
	err := g.addSilence(silent, stepFlicks, position, visit)
	if err != nil || g.endFlicks > position {
		return err
	}
	g.endFlicks = position + durationFlicks
	return visit(frame.moveAudio(position))
}

// FillUntil passes to visit the silence of the first audio track up to about ticks. The first call only sets the start.
func (g *AudioGrid) FillUntil(format *Format, ticks int64, visit VisitFunc) error {
	silent := g.silence.getFrame(Frame{Payload: mpegts.Payload{TrackIndex: FirstAudioTrack}, Format: format})
	stepFlicks := silent.getDurationFlicks()
	if stepFlicks == 0 {
		return nil
	}
	position := roundToGrid(ticks*flicksPerTick, stepFlicks)
	if g.hasStarted && position <= g.endFlicks {
		return nil
	}
	g.gridState = gridState{hasStarted: g.hasStarted, endFlicks: g.endFlicks}
	return g.addSilence(silent, stepFlicks, position, visit)
}

func roundToGrid(flicks, stepFlicks int64) int64 {
	return divideRounding(flicks+gridBiasFlicks, stepFlicks) * stepFlicks
}

// advancePosition returns the position of the next input frame.
func (g *AudioGrid) advancePosition(ticks, durationFlicks, stepFlicks int64) (position int64) {
	flicks, windowIndex := ticks*flicksPerTick, ticks/gridWindowTicks
	gapFlicks, isStep := g.jitter.addFrame(flicks, durationFlicks, 2*gridWindowTicks*flicksPerTick)
	errorFlicks := measureDistance(flicks, g.positionFlicks)
	isCorrected := measureDistance(g.gapFlicks+gapFlicks, 0) > minGridGapFlicks || errorFlicks > maxGridErrorFlicks
	g.gapFlicks = 0
	if isStep || g.jitter.hasJitter() {
		isCorrected = errorFlicks > minGridGapFlicks+maxJitterFlicks
	}
	if isStep && !isCorrected && !g.jitter.hasJitter() {
		g.gapFlicks = gapFlicks
	}
	switch {
	case stepFlicks != g.stepFlicks || isCorrected:
		position, g.window = roundToGrid(flicks, stepFlicks), gridWindow{index: windowIndex}
	case windowIndex > g.window.index:
		position, g.window = roundToGrid(g.positionFlicks+g.window.computeMeanError(), stepFlicks), gridWindow{index: windowIndex}
	default:
		position = g.positionFlicks
	}
	g.stepFlicks, g.positionFlicks = stepFlicks, position+durationFlicks
	g.window.addError(flicks-position, isStep)
	return position
}

// addSilence extends the output to position, or beyond it if the silent frame is longer than stepFlicks.
func (g *AudioGrid) addSilence(silent Frame, stepFlicks, position int64, visit VisitFunc) error {
	if !g.hasStarted || position-g.endFlicks > MaxGridSilenceTicks*flicksPerTick {
		g.hasStarted, g.endFlicks = true, position
	}
	for g.endFlicks = roundToGrid(g.endFlicks, stepFlicks); g.endFlicks < position; {
		next := silent.moveAudio(g.endFlicks)
		g.endFlicks += silent.getDurationFlicks()
		err := visit(next)
		if err != nil {
			return err
		}
	}
	return nil
}

func measureDistance(first, second int64) int64 { return max(first-second, second-first) }
