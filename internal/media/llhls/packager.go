package llhls

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// packagingVersion is part of each stateHash. It must change with any release that changes the bytes of a part, since caches keep those.
	packagingVersion = 5
	// retiredPartCount is how many parts a segment outlasts its listing, for the viewers of a node that is behind this one.
	retiredPartCount = 5
)

// initSegment is immutable. Its name is a hash of its data.
type initSegment struct {
	name  string
	audio AudioName
	data  []byte
}

// segment is a value: a copy is not affected by later parts.
type segment struct {
	hls.RecentSegment
	windowBounds
	init *initSegment
	// stateHash identifies all that its parts take from frames before the segment, which a node that
	// starts later may lack. The name of each file includes it.
	stateHash string
	// omittedTracks names those of the segment before it that no part carries.
	omittedTracks string
	parts         []part
	duration      time.Duration
	byteCount     int
	isComplete    bool
}

// pendingSegment has the frames of a segment that are in no part yet.
type pendingSegment struct {
	hls.RecentSegment
	// frames are those of the main track. firstAudio is the first other frame that has arrived after Mark.
	frames     []*demux.Frame
	firstAudio *demux.Frame
	// cutTicks is the start of its next part, if hasStart.
	startTicks, cutTicks, endTicks int64
	hasStart, hasEnd, isListed     bool
}

// timeline is the state of a packager that ends at a discontinuity.
type timeline struct {
	audio audioQueue
	// lastMain is the last frame of the main track, or nil, and stepTicks its distance from the one before.
	lastMain  *demux.Frame
	stepTicks int64
	// burstEndTicks is the end of the last burst, if hasBurst.
	burstEndTicks int64
	hasBurst      bool
	// recentBytes is the memory of the frames that have arrived since the main track was at recentTicks.
	recentTicks int64
	recentBytes int
}

// packager cuts frames into segments and parts, both tracks by media time. It does no I/O, and reads no clock.
type packager struct {
	// first is the segment at which it starts. tracker has those before it.
	first   hls.RecentSegment
	tracker boundsTracker
	// chargePart, if not nil, follows each new part, since one frame can release many. It may call trimSegments.
	chargePart func() error
	// segments has the segments whose initialization segment is known. Only the last may be incomplete, and is then the first of pending.
	segments []segment
	pending  []*pendingSegment
	// formats belongs to the last of segments, and latestAudio to the last frame.
	formats     mp4.Formats
	latestAudio *demux.Format
	// sequence belongs to the last mark.
	sequence hls.Sequence
	// hasVideo reports that the program of the last frame declares video. lacksVideo is set if the last of segments has none, although it does.
	hasVideo, lacksVideo bool
	// awaitsAudio is set at the start of a timeline, until the format of its audio is known or the audio has paused.
	awaitsAudio bool
	// videoFormat is that of the last segment of the session with a picture.
	videoFormat *demux.Format
	group       pictureGroup
	// omitted has the frames since the start of the last of segments.
	omitted demux.OmittedTracks
	timeline
	// mainBytes is the memory of the frames of pending.
	mainBytes int
	err       error
}

// newPackager returns a packager that starts at the last of segments.
func newPackager(segments []hls.RecentSegment) *packager {
	last := len(segments) - 1
	p := &packager{first: segments[last]}
	for _, earlier := range segments[max(last-maxLookbackSegments, 0):last] {
		p.tracker.addSegment(earlier)
	}
	return p
}

func startsSegment(mark protocol.ChunkHeader) bool {
	return mark.Flags&(protocol.FlagKeyframe|protocol.FlagSplit) != 0
}

// addFrame may modify frame.
func (p *packager) addFrame(frame *demux.Frame) error {
	for _, mark := range frame.Marks {
		p.addMark(mark)
	}
	isCarried, err := mp4.CheckFrame(frame)
	if err != nil || p.err != nil || len(p.pending) == 0 {
		return cmp.Or(p.err, err)
	}
	p.hasVideo = frame.HasVideo()
	if isCarried && frame.TrackIndex == demux.FirstAudioTrack {
		p.latestAudio = frame.Format
	}
	switch open := p.pending[len(p.pending)-1]; {
	case !isCarried:
		p.omitted.AddFrame(frame)
	case frame.TrackIndex == demux.VideoTrack:
		storedTicks := frame.DecodeTicks
		p.endVideoPause(frame)
		p.group.addPicture(frame, !open.hasStart)
		p.queueMainFrame(open, frame)
		p.audio.addPicture(storedTicks)
	case frame.IsMainTrack():
		_ = p.audio.grid.AlignFrame(*frame, func(aligned demux.Frame) error { // p.err has each failure.
			p.queueMainFrame(open, &aligned)
			return nil
		})
	default:
		if queued := p.audio.addFrame(frame); queued != nil {
			open.firstAudio = cmp.Or(open.firstAudio, queued)
			p.fillVideoPause(open, queued)
		}
	}
	if frame.TrackIndex == demux.FirstAudioTrack || len(frame.Entries) <= demux.FirstAudioTrack || p.audio.hasPaused() {
		p.awaitsAudio = false
	}
	p.closeParts(false)
	return p.err
}

// adoptAudioFormat keeps the format of frame, which precedes first, if that is audio.
func (p *packager) adoptAudioFormat(frame *demux.Frame) {
	isCarried, _ := mp4.CheckFrame(frame) // addFrame reports a main track that is not carried.
	if isCarried && frame.TrackIndex == demux.FirstAudioTrack {
		p.latestAudio = frame.Format
	}
}

// addMark numbers the segments as package hls does.
func (p *packager) addMark(mark protocol.ChunkHeader) {
	if mark.Offset < p.first.Mark.Offset || p.err != nil {
		return
	}
	isFirst, isDiscontinuity := mark.Offset == p.first.Mark.Offset, mark.Flags&protocol.FlagDiscontinuity != 0
	if isStarted := p.startAtAudio(); isDiscontinuity || !isStarted {
		p.flushSegments()
	}
	if isDiscontinuity {
		p.sequence.Discontinuity++
	}
	p.awaitsAudio = p.awaitsAudio || isFirst || isDiscontinuity
	if isDiscontinuity && mark.Flags&protocol.FlagSplit == 0 {
		p.videoFormat, p.latestAudio, p.group = nil, nil, pictureGroup{}
	}
	if startsSegment(mark) {
		p.sequence.Media++
		if isFirst {
			p.sequence = p.first.Sequence
		}
		p.pending = append(p.pending, &pendingSegment{RecentSegment: hls.RecentSegment{Mark: mark, Sequence: p.sequence}})
	}
}

// startAtAudio gives a last segment without a frame of the main track the time of its audio. It reports whether that segment has a start.
func (p *packager) startAtAudio() (isStarted bool) {
	if len(p.pending) == 0 {
		return false
	}
	open := p.pending[len(p.pending)-1]
	if !open.hasStart && open.firstAudio != nil {
		p.startSegment(open.firstAudio.DecodeTicks)
	}
	return open.hasStart
}

func (p *packager) queueMainFrame(open *pendingSegment, frame *demux.Frame) {
	if !open.hasStart {
		p.startSegment(frame.DecodeTicks)
	}
	if p.lastMain != nil {
		p.stepTicks = max(frame.DecodeTicks-p.lastMain.DecodeTicks, 0)
	}
	if p.lastMain == nil || frame.DecodeTicks >= p.recentTicks+partTargetTicks {
		p.recentTicks, p.recentBytes = frame.DecodeTicks, 0
	}
	open.frames, p.lastMain = append(open.frames, frame), frame
	p.mainBytes, p.recentBytes = p.mainBytes+frame.CountHeldBytes(), p.recentBytes+frame.CountHeldBytes()
	if p.recentBytes > maxPartBytes {
		p.err = cmp.Or(p.err, errPartTooLarge)
	}
}

// startSegment starts the last of pending at ticks, and ends the one before it there.
func (p *packager) startSegment(ticks int64) {
	last := len(p.pending) - 1
	open := p.pending[last]
	if last > 0 {
		previous := p.pending[last-1]
		latestTicks := previous.cutTicks
		if p.lastMain != nil {
			latestTicks = p.lastMain.DecodeTicks
		}
		if ticks < latestTicks || ticks > max(latestTicks, previous.cutTicks)+mpegts.MaxPauseTicks { // The publisher has not marked this jump.
			p.pending = p.pending[:last]
			p.flushSegments()
			p.pending = []*pendingSegment{open}
		} else {
			ticks = max(ticks, previous.cutTicks)
			previous.endTicks, previous.hasEnd = ticks, true
		}
	}
	open.startTicks, open.cutTicks, open.hasStart = ticks, ticks, true
}

// flushSegments completes the pending segments, and ends the timeline. A segment without frames
// is listed without parts, so that the numbers stay consecutive.
func (p *packager) flushSegments() {
	for _, pending := range p.pending {
		if pending.hasStart && !pending.hasEnd {
			pending.endTicks = pending.cutTicks
			if p.lastMain != nil && p.lastMain.TrackIndex == demux.VideoTrack {
				pending.endTicks = max(pending.endTicks, p.lastMain.DecodeTicks+min(max(p.stepTicks, 1), partTargetTicks))
			} else if p.lastMain != nil {
				pending.endTicks = max(pending.endTicks, getEndTicks(p.lastMain))
			}
			if audioTicks := p.audio.getLastEndTicks(); audioTicks <= pending.endTicks+mpegts.MaxPauseTicks {
				pending.endTicks = max(pending.endTicks, audioTicks)
			}
		}
		pending.hasStart, pending.hasEnd = true, true
	}
	p.closeParts(true)
	p.pending, p.timeline = nil, timeline{}
}

// listSegment appends next, the first of pending, to segments.
func (p *packager) listSegment(next *pendingSegment) {
	formats := mp4.Formats{demux.FirstAudioTrack: p.latestAudio}
	if len(p.audio.frames) > 0 {
		formats[demux.FirstAudioTrack] = p.audio.frames[0].Format
	}
	if len(next.frames) > 0 && next.frames[0].TrackIndex == demux.VideoTrack {
		p.videoFormat = next.frames[0].Format
		p.latestAudio = cmp.Or(p.latestAudio, guessAudioFormat(next.frames[0]))
		formats[demux.FirstAudioTrack] = cmp.Or(formats[demux.FirstAudioTrack], p.latestAudio)
	} else if len(next.frames) > 0 {
		formats[demux.FirstAudioTrack] = next.frames[0].Format
	}
	formats[demux.VideoTrack] = p.videoFormat
	if p.lacksVideo && p.videoFormat != nil { // hls.js would start without the video track, and stop at it.
		p.tracker.bounds.start = next.Mark.Offset
	}
	listed := segment{RecentSegment: next.RecentSegment, windowBounds: p.tracker.addSegment(next.RecentSegment), omittedTracks: p.omitted.String()}
	p.omitted = demux.OmittedTracks{}
	if len(p.segments) > 0 && p.formats == formats {
		listed.init = p.segments[len(p.segments)-1].init
	} else {
		data, err := formats.EncodeInit()
		listed.init, p.err = &initSegment{computeHash(data), getAudioName(formats[demux.FirstAudioTrack]), data}, cmp.Or(p.err, err)
	}
	state := fmt.Append(formats.DescribeTracks(), packagingVersion, next.startTicks, len(next.frames), len(p.group.pictures))
	if formats[demux.FirstAudioTrack] != nil {
		state = append(state, p.audio.describeState(next.startTicks)...)
	}
	listed.stateHash = computeHash(state)
	p.segments, p.formats, p.lacksVideo, next.isListed = append(p.segments, listed), formats, p.hasVideo && p.videoFormat == nil, true
}

func computeHash(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:8])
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
		// The last part is one that the discontinuity closed, so the preload hint stays valid.
		partCount := len(last.parts) - 1
		last.parts, last.duration, last.isComplete = last.parts[:partCount], last.duration-last.parts[partCount].duration, false
		return append(segments[:index], last)
	}
	return segments
}

// finish completes the last segment. Unless the end is final, it omits the pending frames, whose parts a backlog may still extend.
func (p *packager) finish(isFinal bool) {
	if isFinal {
		p.startAtAudio()
		p.flushSegments()
	} else if len(p.segments) > 0 {
		p.segments[len(p.segments)-1].isComplete = true
	}
}

// trimSegments removes the segments that no playlist lists any more, and those beyond the limits of a window.
// It returns the bytes that the packager holds.
func (p *packager) trimSegments() (byteCount int) {
	var start protocol.Offset
	var partCount, trimmedCount int
	for index, kept := range p.segments {
		byteCount, partCount = byteCount+kept.byteCount, partCount+len(kept.parts)
		if len(kept.parts) > retiredPartCount || (index+1 < len(p.segments) && len(p.segments[index+1].parts) > 0) {
			start = kept.start
		}
	}
	for ; trimmedCount < len(p.segments)-1; trimmedCount++ {
		first := &p.segments[trimmedCount]
		if first.Mark.Offset >= start && byteCount <= maxWindowBytes && partCount <= maxWindowParts && len(p.segments)-trimmedCount <= maxWindowSegments+1 {
			break
		}
		byteCount, partCount = byteCount-first.byteCount, partCount-len(first.parts)
	}
	p.segments = slices.Delete(p.segments, 0, trimmedCount)
	return byteCount + p.mainBytes + p.audio.byteCount + p.group.heldBytes
}
