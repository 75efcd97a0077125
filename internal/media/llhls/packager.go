package llhls

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// partTargetTicks holds a whole number of frames, 200 to 209 ms, at every usual frame rate.
	partTargetTicks = mpegts.ClockRate * 21 / 100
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

// initSegment is immutable. Its name is a hash of its data.
type initSegment struct {
	name  string
	audio AudioName
	data  []byte
}

type part struct {
	data          []byte
	duration      time.Duration
	isIndependent bool
}

// segment is a value: a copy is not affected by later parts.
type segment struct {
	hls.Sequence
	// mark is the header of its first chunk.
	mark protocol.ChunkHeader
	init *initSegment
	// stateHash identifies all that its parts take from frames before the segment, which a node that
	// starts later may lack. The name of each file includes it.
	stateHash  string
	parts      []part
	duration   time.Duration
	byteCount  int
	isComplete bool
}

// packager cuts frames into segments and parts. It does no I/O, and reads no clock.
type packager struct {
	// first is the segment at which it starts.
	first hls.Segment
	// chargePart, if not nil, follows each new part, since one frame can release many. It may call trimSegments.
	chargePart func() error
	// segments has the segments whose initialization segment is known. Only the last may be incomplete.
	segments []segment
	// formats belongs to the last of segments, and latestFormats to the last frames.
	formats, latestFormats mp4.Formats
	silence                silenceFiller

	// sequence belongs to the last mark.
	sequence hls.Sequence
	// next, if not nil, is the segment that has started, and nextFrames are its frames.
	next       *segment
	nextFrames []*demux.Frame
	// hasNextMain is set once nextFrames has a frame of the main track. awaitsAudio is set in the first
	// segment of a timeline, until the format of its audio is known.
	hasNextMain, awaitsAudio bool

	// partFrames are those of the open part. firstMain and lastMain are nil until it has one of the main track.
	partFrames          []*demux.Frame
	firstMain, lastMain *demux.Frame
	stepTicks           int64
	// nextBytes is the memory of nextFrames, and partBytes that of partFrames.
	nextBytes, partBytes int
	err                  error
}

func (p *packager) addFrame(frame *demux.Frame) error {
	for _, mark := range frame.Marks {
		p.addMark(mark)
	}
	isCarried, err := mp4.CheckFrame(frame)
	if err != nil {
		return err
	}
	if frame.TrackIndex == demux.FirstAudioTrack || len(frame.Entries) <= demux.FirstAudioTrack {
		p.awaitsAudio = false
	}
	switch {
	case !isCarried:
	case p.next != nil:
		p.addFrameToNext(frame)
	case p.isOpen():
		p.latestFormats[frame.TrackIndex] = frame.Format
		p.addFrameToPart(frame)
	}
	if p.next != nil && p.hasNextMain && !p.awaitsAudio {
		p.openNext()
	}
	return p.err
}

// adoptAudioFormat keeps the format of frame, which precedes first, if that is audio.
func (p *packager) adoptAudioFormat(frame *demux.Frame) {
	isCarried, _ := mp4.CheckFrame(frame) // addFrame reports a main track that is not carried.
	if isCarried && frame.TrackIndex == demux.FirstAudioTrack {
		p.latestFormats[frame.TrackIndex] = frame.Format
	}
}

func (p *packager) isOpen() bool {
	return len(p.segments) > 0 && !p.segments[len(p.segments)-1].isComplete
}

// addMark numbers the segments as package hls does.
func (p *packager) addMark(mark protocol.ChunkHeader) {
	if mark.Offset < p.first.Start {
		return
	}
	isFirst, isDiscontinuity := mark.Offset == p.first.Start, mark.Flags&protocol.FlagDiscontinuity != 0
	p.openNext()
	if isDiscontinuity {
		p.closeSegment(nil)
		p.sequence.Discontinuity++
		p.silence = silenceFiller{}
	}
	p.awaitsAudio = isFirst || isDiscontinuity || (p.awaitsAudio && !p.isOpen())
	if isDiscontinuity && mark.Flags&protocol.FlagSplit == 0 {
		p.latestFormats = mp4.Formats{}
	}
	if mark.Flags&(protocol.FlagKeyframe|protocol.FlagSplit) != 0 {
		p.sequence.Media++
		if isFirst {
			p.sequence = p.first.Sequence
		}
		p.next, p.hasNextMain = &segment{Sequence: p.sequence, mark: mark}, false
	}
}

func (p *packager) addFrameToNext(frame *demux.Frame) {
	if frame.IsMainTrack() && !p.hasNextMain {
		p.closeSegment(frame)
	}
	if !frame.IsMainTrack() || !p.hasNextMain {
		p.latestFormats[frame.TrackIndex] = frame.Format
	}
	p.hasNextMain = p.hasNextMain || frame.IsMainTrack()
	p.nextFrames, p.nextBytes = append(p.nextFrames, frame), p.nextBytes+frame.CountHeldBytes()
}

// openNext makes next the open segment. One without frames is listed without parts, so that the numbers stay consecutive.
func (p *packager) openNext() {
	if p.next == nil {
		return
	}
	p.closeSegment(nil)
	videoIndex := slices.IndexFunc(p.nextFrames, func(frame *demux.Frame) bool { return frame.TrackIndex == demux.VideoTrack })
	if videoIndex >= 0 && p.latestFormats[demux.FirstAudioTrack] == nil {
		p.latestFormats[demux.FirstAudioTrack] = guessAudioFormat(p.nextFrames[videoIndex])
	}
	if len(p.segments) > 0 && p.formats == p.latestFormats {
		p.next.init = p.segments[len(p.segments)-1].init
	} else {
		p.formats = p.latestFormats
		data, err := p.formats.EncodeInit()
		p.next.init, p.err = &initSegment{computeHash(data), getAudioName(p.formats[demux.FirstAudioTrack]), data}, cmp.Or(p.err, err)
	}
	if videoIndex >= 0 && !p.silence.hasStarted && p.formats[demux.FirstAudioTrack] != nil {
		hasAudio := slices.ContainsFunc(p.nextFrames, func(frame *demux.Frame) bool {
			return frame.TrackIndex == demux.FirstAudioTrack && p.formats.CanDecode(frame)
		})
		p.silence.start(p.nextFrames[videoIndex].DecodeTicks, hasAudio)
	}
	p.next.stateHash = computeHash(append(p.formats.DescribeTracks(), p.silence.describeState()...))
	frames := p.nextFrames
	p.segments, p.next, p.nextFrames = append(p.segments, *p.next), nil, nil
	for index, frame := range frames {
		frames[index], p.nextBytes = nil, p.nextBytes-frame.CountHeldBytes()
		if p.err == nil {
			p.addFrameToPart(frame)
		}
	}
}

func computeHash(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:8])
}

// addFrameToPart starts a part with frame if the open one would exceed partTargetTicks with it.
func (p *packager) addFrameToPart(frame *demux.Frame) {
	if frame.IsMainTrack() {
		if p.lastMain != nil {
			p.stepTicks = max(frame.DecodeTicks-p.lastMain.DecodeTicks, 0)
		}
		if p.firstMain != nil && frame.DecodeTicks-p.firstMain.DecodeTicks+p.stepTicks > partTargetTicks {
			p.closePart(frame.DecodeTicks)
		}
		if p.firstMain == nil {
			p.firstMain = frame
		}
		p.lastMain = frame
	}
	p.partFrames, p.partBytes = append(p.partFrames, frame), p.partBytes+frame.CountHeldBytes()
	if p.partBytes > maxPartBytes {
		p.err = cmp.Or(p.err, errPartTooLarge)
	}
}

// closeSegment completes the open segment, if there is one. successor is the next frame of the main track, or nil if that is unknown.
func (p *packager) closeSegment(successor *demux.Frame) {
	if !p.isOpen() {
		return
	}
	switch {
	case p.lastMain != nil && successor != nil && successor.DecodeTicks > p.lastMain.DecodeTicks:
		p.closePart(successor.DecodeTicks)
	case p.lastMain != nil:
		p.closePart(p.lastMain.DecodeTicks + max(p.lastMain.DurationTicks, min(p.stepTicks, partTargetTicks)))
	case len(p.partFrames) > 0:
		last := p.partFrames[len(p.partFrames)-1]
		p.firstMain = p.partFrames[0]
		p.closePart(last.DecodeTicks + last.DurationTicks)
	}
	p.segments[len(p.segments)-1].isComplete, p.stepTicks = true, 0
}

func (p *packager) closePart(endTicks int64) {
	const partNumberBits = 9 // A segment has at most 60 s, or 300 parts.
	open := &p.segments[len(p.segments)-1]
	frames := p.partFrames
	if p.silence.hasStarted {
		frames = slices.DeleteFunc(slices.Clone(frames), func(frame *demux.Frame) bool { return !p.formats.CanDecode(frame) })
		// One picture with a wrong timestamp is at only one end of the part.
		frames = p.silence.fillPart(frames, p.formats[demux.FirstAudioTrack], min(endTicks, p.firstMain.DecodeTicks+partTargetTicks))
	}
	data, err := p.formats.EncodeFragment(mp4.Fragment{
		SequenceNumber: uint32(open.Media<<partNumberBits) + uint32(len(open.parts)) + 1,
		Frames:         frames, EndTicks: endTicks, ShiftTicks: int64(1+open.Discontinuity%timelineCycleLength) * timelineDistanceTicks,
	})
	p.err = cmp.Or(p.err, err)
	added := part{slices.Clone(data), max(mpegts.ConvertTicks(endTicks-p.firstMain.DecodeTicks), time.Millisecond), p.firstMain.IsJoinPoint()}
	open.parts, open.duration, open.byteCount = append(open.parts, added), open.duration+added.duration, open.byteCount+len(data)
	p.partFrames, p.partBytes, p.firstMain, p.lastMain = nil, 0, nil, nil
	if len(open.parts) > maxWindowParts {
		p.err = cmp.Or(p.err, errTooManyParts)
	}
	if p.err == nil && p.chargePart != nil {
		p.err = p.chargePart()
	}
}

// listLiveSegments returns a copy of segments. Until the timeline after a discontinuity has a part, it has the state
// before the discontinuity. hls.js assumes that the successor of a complete last segment has the same
// discontinuity sequence number, and stops if a reload has another.
func (p *packager) listLiveSegments() []segment {
	segments := slices.Clone(p.segments)
	for index, last := range slices.Backward(segments) {
		if len(last.parts) == 0 {
			continue
		}
		if last.Discontinuity == p.sequence.Discontinuity {
			break
		}
		// The last part is the one that the discontinuity closed, so the preload hint stays valid.
		partCount := len(last.parts) - 1
		last.parts, last.duration, last.isComplete = last.parts[:partCount], last.duration-last.parts[partCount].duration, false
		return append(segments[:index], last)
	}
	return segments
}

// finish completes the last segment. Unless the end is final, it omits the open part, which a backlog may still extend.
func (p *packager) finish(isFinal bool) {
	if isFinal {
		p.openNext()
	} else {
		p.partFrames, p.partBytes, p.firstMain, p.lastMain = nil, 0, nil, nil
	}
	p.closeSegment(nil)
}

// trimSegments keeps windowDuration and three times the longest segment, within the limits of a window.
// It returns the bytes that the packager holds.
func (p *packager) trimSegments() (byteCount int) {
	var completeDuration time.Duration
	var partCount, trimmedCount int
	for _, kept := range p.segments {
		byteCount, partCount = byteCount+kept.byteCount, partCount+len(kept.parts)
		if kept.isComplete {
			completeDuration += kept.duration
		}
	}
	minDuration := max(windowDuration, 3*computeTargetDuration(p.segments))
	for ; trimmedCount < len(p.segments)-1; trimmedCount++ {
		first := &p.segments[trimmedCount]
		if completeDuration-first.duration < minDuration && byteCount <= maxWindowBytes && partCount <= maxWindowParts && len(p.segments)-trimmedCount <= maxWindowSegments {
			break
		}
		completeDuration, byteCount, partCount = completeDuration-first.duration, byteCount-first.byteCount, partCount-len(first.parts)
	}
	p.segments = slices.Delete(p.segments, 0, trimmedCount)
	return byteCount + p.nextBytes + p.partBytes
}
