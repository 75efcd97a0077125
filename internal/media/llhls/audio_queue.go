package llhls

import (
	"fmt"
	"math"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	// maxAudioIntervalTicks of video without audio are always a pause. No older frame affects that decision.
	maxAudioIntervalTicks = 4 * mpegts.ClockRate
	// maxAudioLagTicks limits the wait of a part for audio that keeps arriving.
	maxAudioLagTicks = 10 * mpegts.ClockRate
)

// audioQueue holds the audio beside a video track until the part in which each frame ends, and fills its gaps
// with silence: a browser plays only times that both tracks have. The zero value is for the start of a timeline.
//
// Audio has paused once no frame has arrived during hls.MinAudioGapTicks of video, or during twice the duration of its
// last batch if that is longer, as with large PES packets. Parts then stay hls.MinAudioGapTicks behind the video,
// since the muxer may hold the audio that ends the pause. The state does not depend on the format of the silence.
type audioQueue struct {
	// grid turns the drift of the timestamps into whole missing or omitted frames.
	grid      demux.AudioGrid
	frames    []*demux.Frame
	byteCount int
	// last is the last frame that has left the queue, or nil.
	last *demux.Frame
	// cutTicks is the end of the last part, if hasPart.
	cutTicks int64
	// videoTicks is the time of the last stored picture, if hasPicture. batchTicks of audio have arrived since.
	videoTicks, batchTicks int64
	// pauseTicks is the time of the video at which the audio has paused.
	pauseTicks          int64
	hasPart, hasPicture bool
}

func getEndTicks(frame *demux.Frame) int64 { return frame.DecodeTicks + frame.DurationTicks }

func (q *audioQueue) addPicture(decodeTicks int64) {
	if !q.hasPicture {
		q.pauseTicks = decodeTicks + maxAudioIntervalTicks
	} else if q.batchTicks == 0 && decodeTicks >= q.pauseTicks {
		q.grid = demux.AudioGrid{}
	}
	q.hasPicture, q.videoTicks, q.batchTicks = true, decodeTicks, 0
}

// addFrame returns the queued copy of frame, or nil if its time is taken or its part is published.
func (q *audioQueue) addFrame(frame *demux.Frame) (queued *demux.Frame) {
	q.batchTicks += frame.DurationTicks
	q.pauseTicks = q.videoTicks + min(max(hls.MinAudioGapTicks, 2*q.batchTicks), maxAudioIntervalTicks)
	if frame.DecodeTicks-q.grid.GetEndTicks() > hls.MinStartGapTicks {
		q.grid = demux.AudioGrid{}
	}
	_ = q.grid.AlignFrame(*frame, func(aligned demux.Frame) error { // It fails only if this function does.
		// takePart adds the silence, since a node that has started in the gap gets none from its grid.
		if isStored := &aligned.Data[0] == &frame.Data[0]; isStored && (!q.hasPart || aligned.DecodeTicks+aligned.DurationTicks > q.cutTicks) {
			queued = new(aligned)
			q.frames, q.byteCount = append(q.frames, queued), q.byteCount+queued.CountHeldBytes()
		}
		return nil
	})
	return queued
}

func (q *audioQueue) hasPaused() bool { return q.hasPicture && q.videoTicks >= q.pauseTicks }

// getLastEndTicks returns the end of the last queued frame, or math.MinInt64.
func (q *audioQueue) getLastEndTicks() int64 {
	if len(q.frames) == 0 {
		return math.MinInt64
	}
	return getEndTicks(q.frames[len(q.frames)-1])
}

// isComplete reports that a part which ends at endTicks waits for no further audio.
func (q *audioQueue) isComplete(endTicks int64) bool {
	lagTicks := q.videoTicks - endTicks
	return q.getLastEndTicks() > endTicks || (q.hasPaused() && lagTicks >= hls.MinAudioGapTicks) || (q.hasPicture && lagTicks >= maxAudioLagTicks)
}

// describeState returns all that the parts from startTicks on take from earlier frames.
func (q *audioQueue) describeState(startTicks int64) []byte {
	// A node that has started in the same pause of the audio has no last frame.
	firstTicks, lastTicks := int64(0), startTicks-mpegts.ClockRate
	if len(q.frames) > 0 {
		firstTicks = q.frames[0].DecodeTicks
	}
	if q.last != nil {
		lastTicks = max(lastTicks, getEndTicks(q.last))
	}
	return fmt.Append(q.grid.DescribeState(), len(q.frames), firstTicks, lastTicks, q.videoTicks, q.batchTicks, max(q.pauseTicks, q.videoTicks), q.hasPart)
}

// takePart returns the audio of the part [startTicks, endTicks). Silence replaces the frames that formats does not describe.
func (q *audioQueue) takePart(formats mp4.Formats, startTicks, endTicks int64) (frames []*demux.Frame) {
	gap := audioGap{partStart: startTicks, partEnd: endTicks, start: startTicks - mpegts.ClockRate}
	if formats[demux.VideoTrack] != nil {
		gap.format = formats[demux.FirstAudioTrack]
	}
	if q.last != nil && formats.CanDecode(q.last) {
		gap.start = getEndTicks(q.last)
	} else if !q.hasPart && len(q.frames) > 0 && formats.CanDecode(q.frames[0]) && q.frames[0].DecodeTicks-startTicks < hls.MinStartGapTicks {
		gap.start = q.frames[0].DecodeTicks
	}
	for len(q.frames) > 0 && getEndTicks(q.frames[0]) <= endTicks {
		q.last, q.frames[0] = q.frames[0], nil
		q.frames, q.byteCount = q.frames[1:], q.byteCount-q.last.CountHeldBytes()
		if formats.CanDecode(q.last) {
			frames = append(gap.appendSilence(frames, q.last.DecodeTicks), q.last)
			gap.start = getEndTicks(q.last)
		}
	}
	q.hasPart, q.cutTicks = true, endTicks
	if len(q.frames) > 0 && formats.CanDecode(q.frames[0]) {
		return gap.appendSilence(frames, q.frames[0].DecodeTicks)
	}
	return gap.appendSilence(frames, endTicks+mpegts.ClockRate)
}

// audioGap is a time without audio, from start on, in one part. Its times are in ticks.
type audioGap struct {
	// format is nil if the gap needs no silence.
	format                    *demux.Format
	start, partStart, partEnd int64
}

// appendSilence appends the frames of the gap until gapEnd that end in the part. They start at multiples of
// their duration, so their times do not depend on the start of a pause.
func (g audioGap) appendSilence(frames []*demux.Frame, gapEnd int64) []*demux.Frame {
	if g.format == nil || gapEnd <= g.start+2 {
		return frames
	}
	_, unit, sampleCount := g.format.EncodeSilentFrame()
	units, frameTicks := [][]byte{unit}, float64(sampleCount*mpegts.ClockRate)/float64(g.format.SampleRate)
	if unit == nil || float64(gapEnd-g.start) < frameTicks/2 {
		return frames
	}
	end := min(math.Round(float64(gapEnd)/frameTicks), math.Floor(float64(g.partEnd)/frameTicks))
	for index := max(math.Round(float64(g.start)/frameTicks), math.Floor(float64(g.partStart)/frameTicks)); index < end; index++ {
		frame := &demux.Frame{Format: g.format, DurationTicks: int64(frameTicks), Units: units}
		frame.TrackIndex, frame.IsKeyframe = demux.FirstAudioTrack, true
		frame.DecodeTicks, frame.PresentationTicks = int64(index*frameTicks), int64(index*frameTicks)
		frames = append(frames, frame)
	}
	return frames
}
