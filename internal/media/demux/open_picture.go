package demux

import (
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

// IsPictureContinuedBy reports whether next, the chunk after the input, has more of the last picture. It changes no state.
func (d *Demuxer) IsPictureContinuedBy(next protocol.Chunk) (isContinued bool) {
	if startsSession(next) {
		return false
	}
	video, hasVideoPacket := &d.tracks[VideoTrack], false
	visit := func(span []byte, kind mpegts.SpanKind) {
		packet := mpegts.Packet(span)
		if hasVideoPacket || kind != mpegts.SpanPacket || packet.GetPID() != video.entry.PID || len(packet.GetPayload()) == 0 {
			return
		}
		header, _ := packet.SplitPES()
		ticks, hasTimestamp := header.GetDecodeTicks()
		hasVideoPacket, isContinued = true, !hasTimestamp || ticks == video.pes.headerTicks
	}
	var framer mpegts.Framer
	framer.Scan(slices.Concat(d.framer.GetPending(), next.Payload), visit)
	framer.Flush(visit)
	return isContinued
}

// DiscardOpenPicture keeps the last picture out of the result of Flush.
func (d *Demuxer) DiscardOpenPicture() { d.tracks[VideoTrack].pes = pesPacket{} }
