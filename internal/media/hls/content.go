package hls

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// A segment of up to maxLoadedSegmentBytes is read once for all passes over it. maxLoadedBytes
	// limits the sum of those in memory.
	maxLoadedSegmentBytes = 16 << 20
	maxLoadedBytes        = 256 << 20
	// outputBufferBytes is the memory that one reply holds besides the chunks.
	outputBufferBytes = 32 << 10
)

// Content says how the stored bytes of a media segment become a file at which a player can start:
// 188-byte packets with continuous timestamps and no unmarked jump of a continuity counter, which begin with the tables and a keyframe with its
// parameter sets, and end with a whole frame. Most segments need no change. It is immutable.
type Content struct {
	ByteCount int
	// IsProvisional reports that the bytes can change: the broadcast may gain a track, or retention may
	// remove the earlier segment from which this one has something.
	IsProvisional bool

	segment byteRange
	isSplit bool
	// isRevised enables padding, the omission of held audio and join marks. A segment whose first chunk
	// has no Time gets none of them: release 3 may have served other bytes under its URL.
	isRevised    bool
	endsTimeline bool
	// expiresAt is zero if no later chunk can change the content.
	expiresAt time.Time
	// program is nil if the stream has no tables.
	program        *mpegts.Program
	prependsTables bool
	// The tables among the first supersededCount packets are omitted.
	supersededCount int
	// filler precedes the stored packets. The video of trailer and the audio of padding follow them.
	filler, trailer, padding []byte
	joins                    segmentJoins
	// The audio of heldAudioPID is omitted before packet heldAudioEnd.
	heldAudioPID uint16
	heldAudioEnd int

	videoPID uint16
	// The video before firstFrame is omitted if skipsVideo is set. header, if not nil, replaces its header.
	firstFrame locatedFrame
	skipsVideo bool
	header     []byte
	// lastFrameEnd is the part of the last frame that is stored in the next segment.
	lastFrameEnd []byte
	// heldShifts delays video timestamps, by their stored value.
	heldShifts map[int64]int64
	// outlierShifts is for a timestampCorrector.
	outlierShifts map[int]int64
	// audioBeforeJump is the audio of the previous segment if the audio jumps before a clock has
	// seen the two PES packets that give its step. Otherwise it is nil.
	audioBeforeJump *trackSummary
}

// PrepareSegment returns the content of the listed segment [start, end).
func (s *Service) PrepareSegment(ctx context.Context, stream string, start, end protocol.Offset) (*Content, error) {
	segment := byteRange{stream, start, end}
	if cached, found := s.contents.getValue(segment); found && (cached.expiresAt.IsZero() || time.Now().Before(cached.expiresAt)) {
		// A trimmed or deleted segment must fail before its reply starts.
		for _, err := range s.log.ReadRange(ctx, stream, start, start+1) {
			return cached, err
		}
	}
	return shareCall(ctx, &s.calls, segment, func(ctx context.Context) (*Content, error) {
		release, err := s.contentMemory.AcquireUnits(ctx, int(min(end-start, maxLoadedSegmentBytes)), 0)
		if err != nil {
			return nil, err
		}
		defer release()
		content := &Content{segment: segment}
		source, first, err := s.loadSegment(ctx, segment)
		if err != nil {
			return nil, err
		}
		l := s.newLookup(ctx, segment)
		err = content.planChanges(l, source, first)
		if err == nil {
			err = content.measurePackets(l, source)
		}
		if err != nil {
			return nil, err
		}
		s.contents.putValue(segment, content, len(content.filler)+len(content.trailer)+len(content.padding)+len(content.header)+len(content.lastFrameEnd)+content.firstFrame.CountBytes())
		return content, nil
	})
}

// measurePackets sets what depends on the served packets.
func (c *Content) measurePackets(l *lookup, source chunkSource) error {
	timestamps := newTimestampCorrector(nil)
	err := c.writePackets(source, timestamps, func(data []byte) error { c.ByteCount += len(data); return nil })
	c.outlierShifts = timestamps.foundShifts
	if err == nil && c.isRevised && c.endsTimeline {
		err = c.padAudio(*l, source)
		c.ByteCount += len(c.padding)
	}
	return err
}

// WriteSegment passes the content.ByteCount bytes to write, which must not retain them.
func (s *Service) WriteSegment(ctx context.Context, content *Content, write func([]byte) error) error {
	return content.writePackets(s.log.ReadRange(ctx, content.segment.stream, content.segment.start, content.segment.end), newTimestampCorrector(content.outlierShifts), write)
}

func (s *Service) loadSegment(ctx context.Context, segment byteRange) (source chunkSource, first protocol.Chunk, err error) {
	source = s.log.ReadRange(ctx, segment.stream, segment.start, segment.end)
	var chunks []protocol.Chunk
	for chunk, err := range source {
		if err != nil || segment.end-segment.start > maxLoadedSegmentBytes {
			return source, chunk, err
		}
		chunks = append(chunks, chunk)
		first = chunks[0]
	}
	return newChunkSource(chunks...), first, nil
}

func (c *Content) planChanges(l *lookup, source chunkSource, first protocol.Chunk) error {
	next := l.readContinuation(c.segment.end)
	err := c.planTables(l, source, next)
	if err != nil || c.program == nil {
		return cmp.Or(err, l.err)
	}
	own, err := summarizeFrames(source, c.program)
	if err != nil {
		return err
	}
	c.isSplit, c.isRevised, c.endsTimeline = first.Flags&protocol.FlagKeyframe == 0, first.Time != 0, next.Length == 0
	l.isRevised = c.isRevised
	c.planVideo(l, own, first, next)
	c.planJoins(*l, own, first)
	own, err = c.planHeldAudio(l, source, own)
	if err != nil {
		return err
	}
	var duration time.Duration
	if next.Length > 0 {
		duration = next.Timestamp - first.Timestamp
	}
	fillsStart := c.fillVideoPause(l, source, own, first, next)
	if !fillsStart {
		c.fillMissingTrack(l, own, duration)
	} else if c.header != nil {
		header, _ := mpegts.Packet(c.header[:mpegts.PacketBytes]).SplitPES()
		header.ApplyShifts(c.heldShifts)
	}
	// Package media ends the timeline after a jump, so only its last segment can have one.
	if next.Length == 0 && !c.isSplit && c.filler == nil {
		c.planAudioJump(*l, own)
	}
	return l.err
}

// planAudioJump sets audioBeforeJump. It uses a copy of the lookup, so that an unreadable previous
// segment does not fail this one.
func (c *Content) planAudioJump(l lookup, own *frameSummary) {
	if own.audio.pesCount == 0 || own.video.pesCount == 0 {
		return
	}
	previous := l.summarizePreviousSegment(c.segment.start).audio
	if l.err != nil {
		c.IsProvisional, c.expiresAt = true, time.Now().Add(maxSnapshotAge)
	}
	if previous.Track != own.audio.Track || previous.pesCount < len(previous.finalTicks) {
		return
	}
	clock, isContinuous := c.newClock(&previous)
	for _, ticks := range own.audio.initialTicks[:min(own.audio.pesCount, len(own.audio.initialTicks))] {
		_, shift := clock.Advance(own.audio.PID, ticks)
		if isContinuous && shift != 0 {
			c.audioBeforeJump, c.IsProvisional = &previous, true
		}
	}
}

// newClock returns a clock that has seen the first video frame, and the end of previousAudio unless
// that is nil. isContinuous reports that previousAudio needed no shift.
func (c *Content) newClock(previousAudio *trackSummary) (clock mpegts.Clock, isContinuous bool) {
	if c.firstFrame.lastNumber != 0 {
		clock.Advance(c.videoPID, c.firstFrame.DecodeTicks+c.heldShifts[c.firstFrame.DecodeTicks])
	}
	if previousAudio != nil {
		for _, ticks := range previousAudio.finalTicks {
			_, shift := clock.Advance(previousAudio.PID, ticks)
			if shift != 0 {
				return clock, false
			}
		}
	}
	return clock, true
}

func (c *Content) planTables(l *lookup, source chunkSource, next protocol.Chunk) error {
	tables, err := summarizeTables(source)
	if err == nil && tables.packetCount == 0 {
		err = protocol.Errorf(protocol.CodeBadRequest, "stream %q is not MPEG-TS at offset %d", c.segment.stream, c.segment.start)
	}
	if err != nil {
		return err
	}
	c.program, c.prependsTables, c.supersededCount = tables.program, tables.isLate, tables.supersededCount
	if c.program == nil {
		tables, _ = summarizeTables(newChunkSource(next)) // Only reading the log fails.
		c.program = tables.program
		if c.program == nil {
			c.program, c.IsProvisional = l.findProgram(c.segment.start), true
		}
		c.prependsTables = c.program != nil
	}
	if c.program != nil && !c.program.IsFirstEntry {
		c.prependsTables, c.supersededCount = true, math.MaxInt
	}
	return nil
}

func (c *Content) planVideo(l *lookup, own *frameSummary, first, next protocol.Chunk) {
	codec := own.video.Codec
	c.videoPID, c.firstFrame = own.video.PID, own.firstFrame
	// No frame before the first keyframe of a timeline can be decoded. Audio starts a segment only there.
	isFirstKeyframe := !c.isSplit && (isDiscontinuity(first.ChunkHeader) || own.startsWithAudio)
	c.skipsVideo = isFirstKeyframe && own.firstKeyframe.lastNumber != 0
	if c.skipsVideo {
		c.firstFrame = own.firstKeyframe
	}
	var sets mpegts.ParameterSets
	if c.firstFrame.IsKeyframe && !c.firstFrame.ParameterSets.IsComplete(codec) {
		sets, c.IsProvisional = l.findParameterSets(c.segment.start, codec).Merge(c.firstFrame.ParameterSets), true
		if c.skipsVideo && !sets.IsComplete(codec) && own.firstCompleteKeyframe.lastNumber != 0 {
			c.firstFrame, sets = own.firstCompleteKeyframe, nil
		}
	}
	// Both segments at a boundary decide from its chunk, so that exactly one has the end of the frame.
	c.lastFrameEnd = c.findPreviousEnd(next)
	if leadTicks := c.measureAudioLead(l, own); leadTicks > 0 || len(sets) > 0 || c.findPreviousEnd(first) != nil {
		c.firstFrame.Frame = c.firstFrame.ShiftTimestamps(-leadTicks)
		c.header = c.firstFrame.EncodeHeader(sets)
	}
}

// findPreviousEnd returns the packets for the bytes that precede the first frame of chunk in its PES packet.
func (c *Content) findPreviousEnd(chunk protocol.Chunk) []byte {
	frames, _ := summarizeFrames(newChunkSource(chunk), c.program) // Only reading the log fails.
	return frames.firstFrame.EncodePreviousEnd()
}

func (c *Content) hasTrack(pid uint16) bool {
	return c.program != nil && slices.ContainsFunc(c.program.Tracks, func(track mpegts.Track) bool { return track.PID == pid })
}

func (c *Content) writePackets(source chunkSource, timestamps *timestampCorrector, write func([]byte) error) (writeErr error) {
	output, marker := make([]byte, 0, outputBufferBytes), c.joins.newMarker()
	if c.prependsTables {
		output = append(append(output, marker.MarkPackets(c.program.EncodeTables())...), c.markFiller(marker, c.filler)...)
	}
	timestamps.clock, _ = c.newClock(c.audioBeforeJump)
	untilWriteFails := func(yield func(protocol.Chunk, error) bool) {
		source(func(chunk protocol.Chunk, err error) bool { return yield(chunk, cmp.Or(err, writeErr)) })
	}
	err := scanPackets(untilWriteFails, func(number int, packet mpegts.Packet) {
		if len(output)+len(packet) > outputBufferBytes && writeErr == nil {
			output, writeErr = output[:0], write(output)
		}
		start := len(output)
		output = c.appendPacket(output, timestamps, number, packet)
		output = append(output[:start], marker.MarkPackets(output[start:])...)
	})
	err = cmp.Or(err, writeErr)
	if err != nil {
		return err
	}
	return write(slices.Concat(output, c.lastFrameEnd, c.markFiller(marker, c.trailer), c.markFiller(marker, c.padding)))
}

func (c *Content) appendPacket(output []byte, timestamps *timestampCorrector, number int, packet mpegts.Packet) []byte {
	pid := packet.GetPID()
	if number <= c.supersededCount && (pid == mpegts.PATPID || pid == c.program.PMTPID) {
		return output
	}
	if number < c.heldAudioEnd && pid == c.heldAudioPID {
		return output
	}
	if number <= c.firstFrame.lastNumber && pid == c.videoPID {
		switch isHeader := number >= c.firstFrame.firstNumber; {
		case number == c.firstFrame.lastNumber && c.header != nil:
			return append(output, c.header...)
		case isHeader && c.header != nil, !isHeader && c.skipsVideo:
			return output
		}
	}
	output = append(output, packet...)
	if packet.IsUnitStart() && c.hasTrack(pid) {
		header, _ := mpegts.Packet(output[len(output)-len(packet):]).SplitPES()
		if pid == c.videoPID {
			header.ApplyShifts(c.heldShifts)
		}
		timestamps.correctHeader(number, pid, header)
		if header != nil && pid == c.videoPID && c.lastFrameEnd != nil {
			header.ClearLength()
		}
	}
	return output
}
