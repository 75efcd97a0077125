package hls

import (
	"cmp"
	"math"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// minVideoPauseTicks without a frame at the end of a segment is a pause.
	minVideoPauseTicks = mpegts.ClockRate / 2
	// These exceed the limits by which package media splits, since it counts less exactly.
	maxGroupBytes, maxGroupPictures = mpegts.MaxRepeatedBytes * 5 / 4, 2 * mpegts.MaxRepeatedPictures
	// maxPauseBytes limits what a node without a cached group reads: an hour of audio at 128 kbps.
	maxPauseBytes = 64 << 20
	// maxGroupCacheBytes counts the shared pictures of consecutive segments once for each.
	maxGroupCacheBytes = 64 << 20
)

// groupKey identifies the pictures from a keyframe up to end, which is the end of a segment.
type groupKey struct {
	stream string
	end    protocol.Offset
}

// fillVideoPause gives video to the segments that audio has split. Without it a browser stalls, and one
// that joins fails when the video returns. The filler repeats, within milliseconds, every picture since
// the keyframe: that shows the last one, and leaves the decoder ready for the next real frame. A segment
// also ends with it, because a player takes the duration of its last frame from the one before.
func (c *Content) fillVideoPause(l *lookup, source chunkSource, own *frameSummary, first, next protocol.Chunk) (fillsStart bool) {
	if !own.video.Codec.HasNALUnits() || own.audio.pesCount == 0 {
		return false
	}
	following, _ := summarizeFrames(newChunkSource(next), c.program) // Only reading the log fails.
	startsInPause, lastTicks, endTicks := isPauseSplit(first, own), own.audio.startTicks, own.audio.getEndTicks()
	if own.video.pesCount > 0 {
		lastTicks = own.video.startTicks + own.video.duration
	}
	if startsInPause {
		pictures := l.findGroup(c.segment.start, c.program)
		c.setFiller(own.video.Track, own.video.Codec, mpegts.EncodeBurst(own.video.PID, own.audio.startTicks, pictures))
		if c.filler != nil && l.err == nil {
			lastTicks, l.err = c.delayHeldFrames(source, own.audio.startTicks+mpegts.CountBurstTicks(pictures))
		}
	}
	if following.startsWithAudio {
		endTicks = following.audio.startTicks
	} else if following.video.pesCount > 0 {
		endTicks = following.video.startTicks
	}
	if (startsInPause || isPauseSplit(next, following)) && mpegts.WrapTicks(endTicks-lastTicks) >= minVideoPauseTicks {
		pictures := l.findGroup(c.segment.end, c.program)
		c.trailer = mpegts.EncodeBurst(own.video.PID, endTicks-mpegts.CountBurstTicks(pictures), pictures)
	}
	c.IsProvisional = c.IsProvisional || c.isSplit && (c.filler != nil || c.trailer != nil)
	return c.filler != nil
}

// delayHeldFrames moves the frames that an encoder has held during the pause behind minTicks, in their
// order. It returns the time of the last frame.
func (c *Content) delayHeldFrames(source chunkSource, minTicks int64) (lastTicks int64, err error) {
	var timestamps []int64
	peak, hasRestarted := int64(math.MinInt64), false
	err = scanPackets(source, func(_ int, packet mpegts.Packet) {
		header, _ := packet.SplitPES()
		if ticks, found := header.GetDecodeTicks(); found && packet.GetPID() == c.videoPID {
			ticks = mpegts.WrapTicks(ticks - minTicks)
			hasRestarted = hasRestarted || ticks+mpegts.ClockRate < peak
			if !hasRestarted {
				timestamps, peak = append(timestamps, header.ListTimestamps()...), max(peak, ticks)
			}
		}
	})
	slices.SortFunc(timestamps, func(a, b int64) int { return cmp.Compare(mpegts.WrapTicks(a-minTicks), mpegts.WrapTicks(b-minTicks)) })
	c.heldShifts = map[int64]int64{}
	for rank, ticks := range slices.Compact(timestamps) {
		if shift := mpegts.WrapTicks(minTicks + int64(rank) - ticks); shift > 0 && rank < maxGroupPictures {
			c.heldShifts[ticks] = shift
		}
	}
	return minTicks + max(peak, 0), err
}

// isPauseSplit reports whether a segment that starts with first, and has frames, was started by audio during a pause.
func isPauseSplit(first protocol.Chunk, frames *frameSummary) bool {
	return first.Flags == protocol.FlagSplit && frames.startsWithAudio
}

// findGroup returns the pictures from the last IDR frame that starts a segment up to end, or nil.
func (l *lookup) findGroup(end protocol.Offset, program *mpegts.Program) (pictures []mpegts.Picture) {
	start, isCached := end, false
	for isKeyframe := false; !isKeyframe; {
		pictures, isCached = l.groups.getValue(groupKey{l.snapshot.Stream, start})
		if isCached {
			break
		}
		mark := l.findMarkBefore(start)
		if !l.isReadable(mark.Offset) || end-mark.Offset > maxPauseBytes {
			return nil
		}
		start, isKeyframe = mark.Offset, mark.Flags&protocol.FlagKeyframe != 0
	}
	if start == end || isCached && pictures == nil || !isCached && !l.summarizeSegment(start).firstFrame.IsIDR {
		return pictures
	}
	var added []mpegts.Picture
	video, byteCount := mpegts.FindTrack(program.Tracks, true), 0
	for _, picture := range pictures {
		byteCount += len(picture.Data)
	}
	l.err = scanPackets(l.log.ReadRange(l.ctx, l.snapshot.Stream, start, end), func(_ int, packet mpegts.Packet) {
		if packet.GetPID() == video.PID && byteCount <= maxGroupBytes {
			added, byteCount = mpegts.AppendPicture(added, packet), byteCount+len(packet)
		}
	})
	if !isCached && len(added) > 0 && l.err == nil {
		keyframe := l.summarizeSegment(start).firstFrame.Frame
		var sets mpegts.ParameterSets
		if !keyframe.ParameterSets.IsComplete(video.Codec) {
			sets = l.findParameterSets(start, video.Codec).Merge(keyframe.ParameterSets)
		}
		added[0].MakeRepeatable(video.Codec, keyframe, sets)
	}
	pictures = slices.Concat(pictures, added)
	if l.err != nil || byteCount > maxGroupBytes || len(pictures) > maxGroupPictures {
		pictures, byteCount = nil, 0
	}
	if l.err == nil {
		l.groups.putValue(groupKey{l.snapshot.Stream, end}, pictures, byteCount)
	}
	return pictures
}
