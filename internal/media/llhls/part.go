package llhls

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// A part ends at the first frame after minPartTicks, or else at partTargetTicks. The range has a whole number
	// of frames at every usual frame rate, and is above the 85% of the target that RFC 8216bis requires.
	minPartTicks, partTargetTicks = mpegts.ClockRate * 195 / 1000, mpegts.ClockRate * 210 / 1000
	// The times after a discontinuity lie above all those before it, because ffmpeg discards a fragment
	// that steps back. The cycle keeps them exact in the floating-point seconds of a browser.
	timelineDistanceTicks, timelineCycleLength = 60 * 60 * 60 * mpegts.ClockRate, 4096
	// maxPartBytes exceeds a part at 1 Gbit/s. Its encoding takes twice as much again.
	maxPartBytes = 32 << 20
	// maxWindowParts last 14 minutes, and take about 1 MB in a playlist.
	maxWindowParts = 4096
)

var (
	errPartTooLarge = protocol.Errorf(protocol.CodeBadRequest, "the frames of one part of live.m3u8, which is 0.2 s of the stream, take more than %d bytes", maxPartBytes)
	errTooManyParts = protocol.Errorf(protocol.CodeBadRequest, "a segment of live.m3u8 has more than %d parts; shorten the keyframe interval", maxWindowParts)
)

type part struct {
	data          []byte
	duration      time.Duration
	isIndependent bool
	// isEmpty is set if no frame falls into the part, as at a low frame rate. hls.js requests a part without samples
	// again and again, so it has one sample of no bytes. Browsers skip that. The segment omits it, since ffmpeg does not.
	isEmpty bool
}

// closeParts encodes each part whose frames are known. If isFlushing, it waits for no audio.
func (p *packager) closeParts(isFlushing bool) {
	for p.err == nil && len(p.pending) > 0 {
		head := p.pending[0]
		if !head.hasStart || (!head.isListed && p.awaitsAudio && !isFlushing) {
			return
		}
		if !head.isListed {
			p.listSegment(head)
		}
		if head.hasEnd && head.cutTicks >= head.endTicks && len(head.frames) == 0 {
			p.segments[len(p.segments)-1].isComplete = true
			p.pending[0], p.pending = nil, p.pending[1:]
			continue
		}
		endTicks, frameCount, found := p.findPartEnd(head)
		needsAudio := p.formats[demux.FirstAudioTrack] != nil && p.hasVideo && !isFlushing
		if !found || (needsAudio && !p.audio.isComplete(endTicks)) {
			return
		}
		p.closePart(head, endTicks, frameCount)
	}
}

// findPartEnd returns the end of the next part of head, and the count of its frames of the main track.
func (p *packager) findPartEnd(head *pendingSegment) (endTicks int64, frameCount int, found bool) {
	frames, endTicks := head.frames, head.cutTicks+partTargetTicks
	frameCount = sort.Search(len(frames), func(index int) bool { return frames[index].DecodeTicks >= head.cutTicks+minPartTicks })
	switch {
	case frameCount < len(frames):
		return min(frames[frameCount].DecodeTicks, endTicks), frameCount, true
	case head.hasEnd && head.endTicks <= endTicks:
		return head.endTicks, frameCount, true
	case head.hasEnd && frameCount > 1: // The last part of the segment gets a frame too.
		return endTicks, frameCount - 1, true
	default:
		return endTicks, frameCount, head.hasEnd || (p.hasVideo && p.lastMain != nil && p.lastMain.DurationTicks > 0 && getEndTicks(p.lastMain) >= endTicks)
	}
}

func (p *packager) closePart(head *pendingSegment, endTicks int64, frameCount int) {
	const partNumberBits = 9 // A segment has at most 60 s, or 308 parts.
	open, frames := &p.segments[len(p.segments)-1], head.frames[:frameCount]
	fragment := mp4.Fragment{
		SequenceNumber: uint32(open.Media<<partNumberBits) + uint32(len(open.parts)) + 1,
		Frames:         slices.Concat(frames, p.audio.takePart(p.formats, head.cutTicks, endTicks)),
		EndTicks:       head.endTicks, ShiftTicks: int64(1+open.Discontinuity%timelineCycleLength) * timelineDistanceTicks,
	}
	if frameCount < len(head.frames) {
		fragment.EndTicks = head.frames[frameCount].DecodeTicks
	} else if !head.hasEnd {
		fragment.EndTicks = getEndTicks(p.lastMain)
	}
	isEmpty := !slices.ContainsFunc(fragment.Frames, p.formats.CanDecode)
	if trackIndex := slices.IndexFunc(p.formats[:], func(format *demux.Format) bool { return format != nil }); isEmpty && trackIndex >= 0 {
		payload := mpegts.Payload{TrackIndex: trackIndex, DecodeTicks: head.cutTicks, PresentationTicks: head.cutTicks}
		fragment.Frames, fragment.EndTicks = []*demux.Frame{{Payload: payload, Format: p.formats[trackIndex]}}, endTicks
	}
	data, err := p.formats.EncodeFragment(fragment)
	p.err = cmp.Or(p.err, err)
	isIndependent := frameCount > 0 && frames[0].IsJoinPoint()
	added := part{slices.Clone(data), max(mpegts.ConvertTicks(endTicks-head.cutTicks), time.Millisecond), isIndependent, isEmpty}
	open.parts, open.duration, open.byteCount = append(open.parts, added), open.duration+added.duration, open.byteCount+len(data)
	for _, frame := range frames {
		p.mainBytes -= frame.CountHeldBytes()
	}
	clear(frames)
	head.frames, head.cutTicks = head.frames[frameCount:], endTicks
	if len(open.parts) > maxWindowParts {
		p.err = cmp.Or(p.err, errTooManyParts)
	}
	if p.err == nil && p.chargePart != nil {
		p.err = p.chargePart()
	}
}
