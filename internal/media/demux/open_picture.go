package demux

import (
	"bytes"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// MayLackPictureEnd reports whether the input may stop within a picture, as a chunk from a pipe does. The
// last picture can also be whole: one in 184 fills its last packet, and then only the next packet shows its end.
func (d *Demuxer) MayLackPictureEnd() bool {
	video := &d.tracks[VideoTrack]
	return video.pes.isOpen && (!video.pes.hasEnded || video.splitsFrames)
}

// HasPictureEnd reports whether the last picture is whole if the stream ends with the input.
func (d *Demuxer) HasPictureEnd() bool { return d.tracks[VideoTrack].hasEndedPES() }

// IsPictureEndedBy reports whether the last picture is whole, given next, the chunk after the input. It changes no state.
func (d *Demuxer) IsPictureEndedBy(next protocol.Chunk) bool {
	video := &d.tracks[VideoTrack]
	header, data := d.readNextVideo(next, 1)
	ticks, hasTimestamp := header.GetDecodeTicks()
	role, _ := findFirstRole(video.entry.Codec, data)
	switch {
	case startsSession(next.Flags) && !video.hasEndedPES():
		return false
	case data == nil || (startsSession(next.Flags) && !video.splitsFrames):
		return true
	case video.entry.Codec.HasNALUnits():
		return header != nil && role.StartsPicture()
	default:
		return hasTimestamp && ticks != video.pes.timestamp.headerTicks
	}
}

// readNextVideo returns the first minBytes or more of video in next, the chunk after the input, and the PES header that they start with.
func (d *Demuxer) readNextVideo(next protocol.Chunk, minBytes int) (firstHeader mpegts.PESHeader, data []byte) {
	visit := func(span []byte, kind mpegts.SpanKind) {
		if packet := mpegts.Packet(span); len(data) < minBytes && kind == mpegts.SpanPacket && packet.GetPID() == d.tracks[VideoTrack].entry.PID {
			header, payload := packet.SplitPES()
			if data == nil && firstHeader == nil {
				firstHeader = slices.Clone(header)
			}
			data = append(data, payload...)
		}
	}
	var framer mpegts.Framer
	framer.Scan(slices.Concat(d.framer.GetPending(), next.Payload), visit)
	framer.Flush(visit)
	return firstHeader, data
}

// addPictureEnd completes the last picture of a session with the bytes before the first picture of next. A muxer that
// splits pictures does so also at a keyframe that is a discontinuity.
func (d *Demuxer) addPictureEnd(next protocol.Chunk) {
	video := &d.tracks[VideoTrack]
	if !video.splitsFrames || !video.pes.isOpen || !video.entry.Codec.HasNALUnits() {
		return
	}
	_, data := d.readNextVideo(next, maxPrefixBytes)
	for rest, found := data, true; found; {
		_, rest, found = bytes.Cut(rest, mpegts.StartCode)
		if mpegts.FindUnitRole(video.entry.Codec, rest).StartsPicture() {
			end := bytes.TrimRight(data[:len(data)-len(rest)-len(mpegts.StartCode)], "\x00")
			video.pes.data, video.pes.hasEnded = append(video.pes.data, end...), video.pes.hasEnded || len(end) > 0
			return
		}
	}
}

// hasEndedPES reports whether something shows that the last PES packet is whole.
func (t *track) hasEndedPES() bool {
	return t.pes.hasEnded || (t.pes.isFollowed && !t.isInterleaved && !t.pes.hasLength)
}

// DiscardOpenPicture keeps the last picture out of the result of Flush.
func (d *Demuxer) DiscardOpenPicture() { d.tracks[VideoTrack].discardInput() }

// FinishStream is Flush at the end of a stream. It omits a picture that its publisher may not have finished.
func (d *Demuxer) FinishStream(visit VisitFunc) error {
	d.visit = visit
	d.endSession(mpegts.MaxStepTicks)
	return d.Flush(visit)
}

// endSession drops the frames that an encoder's exit may have truncated. Audio frames with a header show their own ends.
// A jump of the last pictures by up to maxPauseTicks counts as a pause.
func (d *Demuxer) endSession(maxPauseTicks int64) {
	d.framer.Flush(d.scanSpan)
	d.framer.DiscardPending()
	for index := range d.tracks {
		t := &d.tracks[index]
		if t.hasEndedPES() || t.selectAudioParser() != nil {
			d.completePES(t)
		}
		d.confirmJumps()
		d.removeUnconfirmedJumps(t, maxPauseTicks)
	}
	d.releaseAllFrames()
	for index := range d.tracks {
		t := &d.tracks[index]
		t.discardInput()
		t.times, t.splitsFrames, t.isInterleaved = trackTimes{}, false, false
	}
	d.clock, d.hasClockStarted = mpegts.Clock{}, false
}
