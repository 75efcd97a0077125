package hls

import (
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// trackSet selects the video and the audio track of a segment.
type trackSet struct{ hasVideo, hasAudio bool }

// segmentJoins says where the continuity counters of a segment may not continue those of the previous one.
type segmentJoins struct {
	startsTimeline bool
	// pids have stored packets that may follow filler.
	pids []uint16
	// fillable has the tracks in which this segment may end with filler.
	fillable trackSet
}

// findFillableTracks depends only on stored packets, so that a cached result equals a new one.
func findFillableTracks(frames *frameSummary) trackSet {
	return trackSet{hasVideo: frames.video.pesCount == 0 || frames.startsWithAudio, hasAudio: frames.audio.pesCount == 0 || frames.mayHaveHeldAudio()}
}

// planJoins uses a copy of the lookup, so that an unreadable previous segment does not fail this one.
func (c *Content) planJoins(l lookup, own *frameSummary, first protocol.Chunk) {
	c.joins.fillable = findFillableTracks(own)
	if !c.isRevised {
		return
	}
	if c.segment.start == 0 || isDiscontinuity(first.ChunkHeader) {
		c.joins.startsTimeline = c.segment.start > 0
		return
	}
	var previous trackSet
	switch start := l.findSegmentBefore(c.segment.start); {
	case start >= c.segment.start:
	case l.findTimeline(start) != l.findTimeline(c.segment.start):
		c.joins.startsTimeline = l.err == nil
	default:
		previous = l.findFillableTracks(byteRange{c.segment.stream, start, c.segment.start}, c.program)
	}
	if own.video.pesCount > 0 && (previous.hasVideo || own.startsWithAudio) {
		c.joins.pids = append(c.joins.pids, own.video.PID)
	}
	if own.audio.pesCount > 0 && previous.hasAudio {
		c.joins.pids = append(c.joins.pids, own.audio.PID)
	}
	c.IsProvisional = c.IsProvisional || c.joins.startsTimeline || c.joins.pids != nil
	if l.err != nil {
		c.IsProvisional, c.expiresAt = true, time.Now().Add(maxSnapshotAge)
	}
}

// findFillableTracks reads segment only if no player has just requested it.
func (l *lookup) findFillableTracks(segment byteRange, program *mpegts.Program) trackSet {
	if cached, found := l.contents.getValue(segment); found {
		return cached.joins.fillable
	}
	frames, err := summarizeFrames(l.readSegment(segment.start), program)
	if err != nil {
		l.err = err
		return trackSet{}
	}
	return findFillableTracks(frames)
}

func (j segmentJoins) newMarker() *mpegts.JoinMarker {
	marker := new(mpegts.JoinMarker)
	if j.startsTimeline {
		marker.JoinAll()
	}
	for _, pid := range j.pids {
		marker.JoinPID(pid)
	}
	return marker
}

// markFiller marks the first of the generated packets of one track, and makes marker mark the packet after them.
func (c *Content) markFiller(marker *mpegts.JoinMarker, packets []byte) []byte {
	if len(packets) == 0 || !c.isRevised {
		return packets
	}
	pid := mpegts.Packet(packets).GetPID()
	marker.JoinPID(pid)
	defer marker.JoinPID(pid)
	return marker.MarkPackets(packets)
}
