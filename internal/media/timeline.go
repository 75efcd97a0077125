package media

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// MinMarkInterval is the least time between two FlagKeyframe chunks of one timeline. Each
	// starts an HLS segment, and in audio or intra-only video every frame is a keyframe.
	MinMarkInterval = 750 * time.Millisecond
	// maxUsualKeyframeInterval covers x264's default of 250 frames at 24 Hz.
	maxUsualKeyframeInterval = 10500 * time.Millisecond
	// After maxSegmentDuration without a keyframe, segments are split every splitInterval. No player
	// can join at those, but one that is playing can continue.
	maxSegmentDuration = time.Minute
	splitInterval      = 4 * time.Second
	// An encoder that drops frames resumes at a keyframe. A step of all tracks to a keyframe is therefore
	// a gap if it exceeds the previous step by minGapTicks. A step to another frame is a variable frame rate.
	minGapTicks = mpegts.ClockRate
	// minPauseTicks of audio without a video frame make the audio frames start chunks.
	minPauseTicks = mpegts.ClockRate
	// After minSplitPauseTicks they also split segments, so that playlists grow while a screen is idle.
	minSplitPauseTicks = 2 * mpegts.ClockRate
	// pauseFillerTicks covers the pictures that HLS puts at the start of such a segment.
	pauseFillerTicks = mpegts.ClockRate / 40
)

// timeline is the frames from one FlagDiscontinuity to the next.
type timeline struct {
	clock mpegts.Clock
	// ticks belongs to the last frame that started a chunk.
	ticks int64
	// mainTicks and mainStep are the time of the main track's last frame, and the step to it.
	mainTicks, mainStep int64
	// pauseTicks is the time of the first audio frame after the main track's last frame, if hasPauseTicks.
	pauseTicks    int64
	hasPauseTicks bool
	startedPIDs   []uint16
	// audioShift is what the clock added to the first audio frame.
	audioShift int64

	segmentCount int
	segmentTicks int64
	// hasKeyframe is set from the first video keyframe. Until then, audio frames start the segments.
	hasKeyframe bool
	// isSplit is set if the segment has no keyframe at its start, and isAfterPause if a pause of the video is the cause.
	isSplit, isAfterPause bool
	group                 pictureGroup

	initialSets mpegts.ParameterSets
	audioFormat mpegts.AudioFormat
	// isEnding makes the next keyframe a discontinuity. An earlier frame cannot be one, because it
	// would have to start an HLS segment.
	isEnding bool
}

// pictureGroup describes the video since the last FlagKeyframe.
type pictureGroup struct {
	byteCount, pictureCount int
	startsWithIDR           bool
}

func (g *pictureGroup) addPicture(isIDR bool) {
	g.pictureCount++
	if g.pictureCount == 1 {
		g.startsWithIDR = isIDR
	}
}

// isRepeatable reports that HLS can give video to the segments of a pause.
func (g *pictureGroup) isRepeatable() bool {
	return g.startsWithIDR && g.byteCount <= mpegts.MaxRepeatedBytes && g.pictureCount <= mpegts.MaxRepeatedPictures
}

// marker chooses the timestamps and flags of frames. typescript/src/marker.ts must follow each change,
// which TestTypeScriptMarksEqualThoseOfGo checks.
type marker struct {
	timeline
	warnings warnings
	// hasTables is set from the first PMT. The first segment lasts until then, so that it has one.
	hasTables bool
	// mainTrack is the first video track, or else audioTrack.
	mainTrack, audioTrack mpegts.Track
	// sets are the parameter sets that a decoder of mainTrack holds.
	sets mpegts.ParameterSets
}

func (m *marker) getTimestamp() time.Duration { return mpegts.ConvertTicks(m.ticks) }

func (m *marker) getSegmentDuration() time.Duration {
	return mpegts.ConvertTicks(m.ticks - m.segmentTicks)
}

// setTracks ends the timeline if a track in use is replaced. A new track counts from its first frame.
func (m *marker) setTracks(tracks []mpegts.Track) {
	for _, track := range []mpegts.Track{m.mainTrack, m.audioTrack} {
		if track != (mpegts.Track{}) && !slices.Contains(tracks, track) {
			m.endTimeline()
		}
	}
	previousCodec := m.mainTrack.Codec
	m.mainTrack, m.audioTrack = mpegts.FindMainTrack(tracks), mpegts.FindTrack(tracks, false)
	if m.mainTrack.Codec != previousCodec {
		m.sets = nil
	}
}

func (m *marker) endTimeline() { m.isEnding = m.segmentCount > 0 }

// setAudioFormat returns the flags of an audio frame in a program with video. A new sample rate
// cannot wait for a keyframe: hls.js reads it only at a discontinuity, and every player would fail.
func (m *marker) setAudioFormat(format mpegts.AudioFormat, canStartChunk bool) protocol.ChunkFlags {
	if format != (mpegts.AudioFormat{}) && !format.IsWidelySupported() {
		m.warnings.reportOnce("the AAC audio has a profile other than LC or HE, or a channel layout such as 2.1 or 4.1; it is stored, but browsers may fail to play the stream")
	}
	previous := m.audioFormat
	m.audioFormat = cmp.Or(format, previous)
	switch {
	case previous == (mpegts.AudioFormat{}) || previous == m.audioFormat:
	case canStartChunk && m.hasKeyframe && !previous.HasSameRate(format):
		m.warnings.reportOnce("the AAC sample rate or profile changes between keyframes; HLS viewers cannot join until the next keyframe")
		m.segmentCount, m.segmentTicks, m.isSplit, m.isAfterPause, m.initialSets = m.segmentCount+1, m.ticks, true, false, m.sets
		return protocol.FlagDiscontinuity | protocol.FlagSplit
	default:
		m.endTimeline()
	}
	return 0
}

// advanceClock ends the timeline if a track starts after its first segment. HLS thus finds the
// track in the last segment of the timeline, and fills it into the others.
func (m *marker) advanceClock(pid uint16, decodeTicks int64) (ticks, shift int64, isFirst bool) {
	isFirst = !slices.Contains(m.startedPIDs, pid)
	if isFirst {
		m.startedPIDs = append(m.startedPIDs, pid)
	}
	if isFirst && m.segmentCount > 1 && !m.isEnding {
		m.warnings.reportOnce("the track with PID %d starts after the first HLS segment; viewers who are already playing may have to reload", pid)
		m.endTimeline()
	}
	ticks, shift = m.clock.Advance(pid, decodeTicks)
	return ticks, shift, isFirst
}

// advanceMainTrack reports whether a keyframe at decodeTicks would not continue the timeline.
func (m *marker) advanceMainTrack(decodeTicks int64) (isJump bool) {
	latestTicks := m.clock.GetLatestTicks()
	ticks, shift, isFirst := m.advanceClock(m.mainTrack.PID, decodeTicks)
	step := ticks - m.mainTicks
	if isFirst {
		step = mpegts.MaxPauseTicks
	}
	isJump = shift != 0 || step < -mpegts.MaxJitterTicks || (!isFirst && ticks-latestTicks > max(m.mainStep, 0)+minGapTicks)
	m.ticks, m.mainTicks, m.mainStep, m.hasPauseTicks = ticks, ticks, step, false
	return isJump
}

// addMainFrame returns the flags of a frame of the main track.
func (m *marker) addMainFrame(frame mpegts.Frame) (flags protocol.ChunkFlags) {
	codec := m.mainTrack.Codec
	if m.sets.IsSequenceChangedBy(frame.ParameterSets) {
		m.endTimeline()
	}
	m.sets = m.sets.Merge(frame.ParameterSets)
	defer m.group.addPicture(frame.IsIDR)
	previousTicks := m.ticks
	isJump := m.advanceMainTrack(frame.DecodeTicks)
	// An encoder may hold frames until the end of a pause. They precede the current segment, and start none.
	isHeld := m.isAfterPause && m.ticks < m.segmentTicks+pauseFillerTicks
	if isHeld {
		m.ticks = previousTicks
	}
	switch {
	case !frame.IsKeyframe:
		return m.continueSegment(false)
	case codec.IsVideo && !m.hasKeyframe && m.segmentCount > 0:
		// The segment that audio started gets the keyframe, so that a player finds both tracks in it.
		m.hasKeyframe, m.initialSets = true, m.sets
		return 0
	}
	if codec == mpegts.H264 && !frame.IsIDR && m.segmentCount > 0 {
		m.warnings.reportOnce("the H.264 video has open GOPs or intra refresh; HLS segments start at its recovery points, but browsers can join only at IDR frames")
	}
	// HLS gives a keyframe without parameter sets those of the start of its timeline.
	needsNewSets := !frame.ParameterSets.IsComplete(codec) && !maps.Equal(m.initialSets.Merge(frame.ParameterSets), m.sets)
	if m.segmentCount == 0 || isJump || needsNewSets || m.isEnding {
		if m.segmentCount > 0 {
			flags = protocol.FlagDiscontinuity
		}
		startTicks := m.ticks
		if isJump {
			startTicks = frame.DecodeTicks
		}
		m.timeline = timeline{hasKeyframe: codec.IsVideo, initialSets: m.sets}
		m.advanceMainTrack(startTicks)
	} else if isHeld {
		return 0
	}
	return flags | m.startSegment(MinMarkInterval)
}

// addAudioFrame takes a frame of the audio track of a program with video. It starts a chunk only
// before the first keyframe and while the video pauses.
func (m *marker) addAudioFrame(decodeTicks int64) (flags protocol.ChunkFlags, startsChunk bool) {
	ticks, shift, isFirst := m.advanceClock(m.audioTrack.PID, decodeTicks)
	if isFirst {
		m.audioShift = shift
		if m.hasKeyframe && m.ticks-m.segmentTicks > mpegts.MaxStepTicks {
			m.endTimeline() // The clock may have taken a jump of the video for the pause of a single track.
		}
	} else if shift != m.audioShift {
		m.endTimeline() // HLS removes a jump only within its segment.
	}
	if !m.hasPauseTicks {
		m.pauseTicks, m.hasPauseTicks = ticks, true
	}
	if m.hasKeyframe && ticks-m.pauseTicks < minPauseTicks {
		return 0, false
	}
	m.ticks = ticks
	isVideoPaused := m.hasKeyframe && ticks-m.pauseTicks >= minSplitPauseTicks && ticks-m.mainTicks >= minPauseTicks
	flags = m.continueSegment(isVideoPaused && m.group.isRepeatable())
	switch {
	case m.hasKeyframe || flags != 0:
		return flags, true
	case m.segmentCount == 1 || slices.Contains(m.startedPIDs, m.mainTrack.PID):
		// A keyframe is due. Without it, the segment would have only video that cannot be decoded.
		return m.startSegment(maxUsualKeyframeInterval), true
	default:
		return m.startSegment(MinMarkInterval), true
	}
}

// startSegment returns FlagKeyframe, unless the current segment is shorter than minDuration.
func (m *marker) startSegment(minDuration time.Duration) protocol.ChunkFlags {
	if m.segmentCount > 0 && !m.isSplit && (!m.hasTables || m.getSegmentDuration() < minDuration) {
		return 0
	}
	m.segmentCount, m.segmentTicks, m.isSplit, m.isAfterPause, m.group = m.segmentCount+1, m.ticks, false, false, pictureGroup{}
	return protocol.FlagKeyframe
}

// continueSegment returns the flags of a frame at which no decoder can start.
func (m *marker) continueSegment(isVideoPaused bool) protocol.ChunkFlags {
	if m.segmentCount == 0 && m.segmentTicks == 0 {
		m.segmentTicks = m.ticks
	}
	duration := m.getSegmentDuration()
	if duration >= maxUsualKeyframeInterval && m.hasTables {
		m.warnings.reportOnce("the video has had no keyframe or recovery point for %v; HLS viewers can join only at one, so set the encoder's keyframe interval to 2 s", maxUsualKeyframeInterval)
	}
	if m.segmentCount == 0 || duration < splitInterval || (duration < maxSegmentDuration && !isVideoPaused && (!m.isSplit || m.isAfterPause)) {
		return 0
	}
	m.segmentCount, m.segmentTicks, m.isSplit, m.isAfterPause = m.segmentCount+1, m.ticks, true, isVideoPaused
	return protocol.FlagSplit
}
