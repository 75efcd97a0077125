package llhls

import (
	"slices"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// minVideoPauseTicks of audio without a picture are a pause. It exceeds the interval at 1 frame per second.
	minVideoPauseTicks = mpegts.ClockRate * 12 / 10
	// burstIntervalTicks is below the 3 s after which Chromium stops the audio for lack of pictures.
	burstIntervalTicks = mpegts.ClockRate * 5 / 2
)

// pictureGroup holds the pictures since the last IDR frame. It is empty if they cannot be repeated.
type pictureGroup struct {
	pictures             []*demux.Frame
	dataBytes, heldBytes int
}

func (g *pictureGroup) addPicture(picture *demux.Frame, startsSegment bool) {
	isIDR := picture.IsKeyframe && slices.ContainsFunc(picture.Units, func(unit []byte) bool {
		return mpegts.ClassifyNAL(picture.Format.Codec, unit[0]) == mpegts.NALKeyframeSlice
	})
	// A node may start at the keyframe of any segment.
	if isIDR || (picture.IsKeyframe && startsSegment) {
		*g = pictureGroup{}
	}
	if isIDR || len(g.pictures) > 0 {
		g.pictures, g.dataBytes, g.heldBytes = append(g.pictures, picture), g.dataBytes+picture.CountSampleBytes(), g.heldBytes+picture.CountHeldBytes()
	}
	if g.dataBytes > mpegts.MaxRepeatedBytes || len(g.pictures) > mpegts.MaxRepeatedPictures {
		*g = pictureGroup{}
	}
}

// createBurst returns copies of the pictures, one tick apart from startTicks. They show the current picture again, and leave a
// decoder ready for the next stored one. With B-frames, some may be due only after the burst, and keep their presentation times.
func (g *pictureGroup) createBurst(startTicks int64) (burst []*demux.Frame) {
	var duePictures []*demux.Frame
	var presentationTicks []int64
	for index, picture := range g.pictures {
		repeated := *picture
		repeated.DecodeTicks, repeated.DurationTicks = startTicks+int64(index), 0
		burst = append(burst, &repeated)
		if picture.PresentationTicks <= startTicks+mpegts.CountBurstTicks(g.pictures) {
			duePictures, presentationTicks = append(duePictures, &repeated), append(presentationTicks, picture.PresentationTicks)
		}
	}
	for index, delay := range mpegts.ComputeBurstDelays(presentationTicks) {
		duePictures[index].PresentationTicks = startTicks + int64(len(burst)-len(duePictures)) + delay
	}
	if keyframe := burst[0]; keyframe.Format.Codec == mpegts.H265 {
		keyframe.Units = slices.Clone(keyframe.Units)
		for index, unit := range keyframe.Units {
			keyframe.Units[index] = slices.Clone(unit)
			mpegts.ConvertCRAToBLA(keyframe.Units[index])
		}
	}
	return burst
}

// fillVideoPause continues the video track up to audio, the latest frame. The last picture of a pause has a
// DurationTicks, so that parts need not wait for its successor. A burst follows it, and starts each split segment.
func (p *packager) fillVideoPause(open *pendingSegment, audio *demux.Frame) {
	pauseTicks := audio.DecodeTicks - p.audio.videoTicks
	if open.hasStart { // Audio that only leads the video arrives in short batches.
		pauseTicks = min(pauseTicks, p.audio.batchTicks)
	}
	if len(p.group.pictures) == 0 || !p.audio.hasPicture || pauseTicks < minVideoPauseTicks || (!open.hasStart && open.Mark.Flags&protocol.FlagKeyframe != 0) {
		return
	}
	p.lastMain.DurationTicks = burstIntervalTicks
	if !open.hasStart {
		p.extendPause(open.firstAudio.DecodeTicks)
		p.addBurst(open, max(open.firstAudio.DecodeTicks, p.burstEndTicks, p.lastMain.DecodeTicks+1))
	}
	// A burst delays the pictures that arrive later for earlier times, so it waits for them. After a jump
	// of the audio, the bursts follow one by one, within the duration of the longest segment.
	const minAheadTicks = burstIntervalTicks + minVideoPauseTicks
	if ticks := getEndTicks(p.lastMain); min(audio.DecodeTicks-p.lastMain.DecodeTicks, p.audio.batchTicks) >= minAheadTicks && ticks < open.startTicks+mpegts.MaxPauseTicks {
		p.addBurst(open, ticks)
	}
}

func (p *packager) addBurst(open *pendingSegment, startTicks int64) {
	burst := p.group.createBurst(startTicks)
	for _, picture := range burst {
		p.queueMainFrame(open, picture)
	}
	p.lastMain.DurationTicks, p.burstEndTicks, p.hasBurst = burstIntervalTicks, startTicks+mpegts.CountBurstTicks(burst), true
}

// extendPause adds a burst that lasts until the next picture, at nextTicks, if the last picture of a pause ends before that.
func (p *packager) extendPause(nextTicks int64) {
	if !p.audio.hasPicture || p.lastMain.DurationTicks == 0 || len(p.group.pictures) == 0 || nextTicks < getEndTicks(p.lastMain)+partTargetTicks {
		return
	}
	for _, open := range slices.Backward(p.pending) {
		if open.hasStart {
			p.addBurst(open, getEndTicks(p.lastMain))
			p.lastMain.DurationTicks = 0
			return
		}
	}
}

// endVideoPause precedes each stored picture. It moves one that the encoder has held during a pause behind the last burst.
func (p *packager) endVideoPause(picture *demux.Frame) {
	p.extendPause(picture.DecodeTicks)
	p.hasBurst = p.hasBurst && picture.DecodeTicks <= p.burstEndTicks
	if p.hasBurst {
		p.burstEndTicks++
		picture.DecodeTicks, picture.PresentationTicks = p.burstEndTicks, max(picture.PresentationTicks, p.burstEndTicks)
	}
}
