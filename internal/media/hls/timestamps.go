package hls

import "github.com/covey-live/baton/internal/media/mpegts"

// maxReorderTicks is the longest step back that a B-frame without a DTS explains.
const maxReorderTicks = mpegts.ClockRate / 2

// timestampCorrector makes the timestamps of one pass over a segment continuous.
type timestampCorrector struct {
	clock mpegts.Clock
	// outlierShifts moves each frame that is ahead of both of its neighbors to their middle. Its keys are packet
	// numbers. Only the next frame shows an outlier, so it holds the foundShifts of an earlier pass.
	outlierShifts, foundShifts map[int]int64
	lastFrames                 map[uint16]timedFrame
}

type timedFrame struct {
	number               int
	ticks, previousTicks int64
	hasDecodeTime        bool
}

func newTimestampCorrector(outlierShifts map[int]int64) *timestampCorrector {
	return &timestampCorrector{outlierShifts: outlierShifts, foundShifts: map[int]int64{}, lastFrames: map[uint16]timedFrame{}}
}

func (c *timestampCorrector) correctHeader(number int, pid uint16, header mpegts.PESHeader) {
	decodeTicks, found := header.GetDecodeTicks()
	if !found {
		return
	}
	ticks, shift := c.clock.Advance(pid, decodeTicks)
	shift += c.outlierShifts[number]
	if shift != 0 {
		header.ShiftTimestamps(shift)
	}
	frame := timedFrame{number, ticks, ticks, header.HasDecodeTime()}
	if last, found := c.lastFrames[pid]; found {
		isOrdered := frame.hasDecodeTime || last.hasDecodeTime
		if last.previousTicks < ticks && ticks < last.ticks && (isOrdered || last.ticks-ticks > maxReorderTicks) {
			c.foundShifts[last.number] = (last.previousTicks+ticks)/2 - last.ticks
		}
		frame.previousTicks = last.ticks
	}
	c.lastFrames[pid] = frame
}
