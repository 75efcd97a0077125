package demux

import (
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// A larger picture or PES packet is dropped.
const (
	// maxFrameBytes exceeds an intra frame of 4K video at 400 Mbps, and fits an RTMP message.
	maxFrameBytes = 8 << 20
	// maxAudioPESBytes is 16 times what the length in a PES header allows.
	maxAudioPESBytes = 1 << 20
)

// maxReusedBytes is the largest PES buffer that outlasts its frame, which has a copy of the data.
const maxReusedBytes = 2 << 20

// track is the state of one elementary stream.
type track struct {
	index  int
	entry  mpegts.Entry
	format *Format
	pes    pesPacket
	times  trackTimes

	// sets are the parameter sets that a decoder holds. hasKeyframe is set once it can decode.
	sets        mpegts.ParameterSets
	hasKeyframe bool
	// setBytes is the memory of sets. isFormatStale is set if they have changed since format.
	setBytes      int
	isFormatStale bool
	// hasSearchedSets is set once Demuxer.FindSets was called.
	hasSearchedSets bool
	// splitsFrames is set once a picture has continued after the end of a PES packet. Such an end then shows nothing.
	splitsFrames bool
	// isInterleaved is set once a PES packet has continued after the start of another track's.
	isInterleaved bool
	// remainder is the start of an audio frame that the next PES packet completes.
	remainder []byte
}

// pesPacket is the input of a track that is in no frame yet. For H.264 and H.265, that starts with a picture. For another
// codec it is a PES packet with a timestamp, and those that follow it with the same timestamp or none.
type pesPacket struct {
	// hasStarted is set from the first timestamp. isOpen means that data has a frame, which follows markCount flagged chunks.
	hasStarted, isOpen bool
	markCount          int
	// hasEnded reports that the last packet was stuffed, or reached the length in the PES header.
	hasEnded bool
	// isFollowed reports that a PES packet of another track has started since the last packet.
	isFollowed bool
	// timestamp is that of the last PES header that had one.
	timestamp timestamp
	// data is reused. endIndex is its expected length if hasLength.
	data      []byte
	endIndex  int
	hasLength bool
	pictures  pictureScanner
}

func (d *Demuxer) readTimestamp(packet mpegts.Packet, header mpegts.PESHeader) timestamp {
	ticks, isPresent := header.GetDecodeTicks()
	if !isPresent {
		return timestamp{}
	}
	return timestamp{isPresent: true, isRandomAccess: packet.IsRandomAccess(), headerTicks: ticks, presentationDelay: header.GetPresentationDelay(), receiptTime: d.receiptTime}
}

func (d *Demuxer) addPacket(t *track, packet mpegts.Packet) {
	header, data := packet.SplitPES()
	pes, hasNALUnits := &t.pes, t.entry.Codec.HasNALUnits()
	switch {
	case hasNALUnits:
		d.startPicturePacket(t, d.readTimestamp(packet, header), header != nil, data)
	case header != nil:
		d.startPES(t, d.readTimestamp(packet, header))
	}
	if header != nil {
		byteCount, hasLength := header.GetDataLength()
		pes.endIndex, pes.hasLength = len(pes.data)+byteCount, hasLength
		d.tracks[VideoTrack].pes.isFollowed = t.index != VideoTrack
	}
	if !pes.hasStarted || (!pes.isOpen && !hasNALUnits) || len(data) == 0 {
		return
	}
	t.isInterleaved, pes.isFollowed = t.isInterleaved || pes.isFollowed, false
	pes.data = append(pes.data, data...)
	pes.hasEnded = (pes.hasLength && len(pes.data) == pes.endIndex) || ((!pes.hasLength || len(pes.data) > pes.endIndex) && packet.IsStuffed())
	switch {
	case len(pes.data) > maxFrameBytes || (t.index != VideoTrack && len(pes.data) > maxAudioPESBytes):
		t.discardInput()
	case hasNALUnits:
		d.findPictures(t)
	case t.index != VideoTrack && pes.hasLength && len(pes.data) >= pes.endIndex:
		pes.data = pes.data[:max(pes.endIndex, 0)]
		d.completePES(t)
	}
}

func (t *track) discardInput() { t.pes, t.remainder, t.hasKeyframe = pesPacket{}, nil, false }

// startPES takes a PES header of a codec without NAL units.
func (d *Demuxer) startPES(t *track, next timestamp) {
	pes := &t.pes
	isAudio := t.index != VideoTrack
	switch {
	case next.isPresent && (!pes.hasStarted || next.headerTicks != pes.timestamp.headerTicks):
		d.completePES(t)
		pes.hasStarted, pes.isOpen, pes.markCount, pes.timestamp = true, true, d.markCount, next
	case isAudio && pes.hasStarted && !pes.isOpen:
		pes.isOpen, pes.markCount, pes.timestamp.isPresent = true, d.markCount, false
	default:
		t.splitsFrames = t.splitsFrames || pes.hasStarted
	}
}

// completePES queues the frames of all input of t.
func (d *Demuxer) completePES(t *track) {
	if !t.pes.isOpen || d.err != nil {
		return
	}
	switch {
	case t.entry.Codec.HasNALUnits():
		d.cutPicture(t, len(t.pes.data))
	case t.index == VideoTrack:
		t.times.hasBFrames = true // It may have.
		d.setError(d.parseVideo(t, d.startFrame(t, t.pes.timestamp), slices.Clone(t.pes.data), t.pes.timestamp.isRandomAccess))
	default:
		d.setError(d.parseAudio(t, d.startFrame(t, t.pes.timestamp)))
		if offsetTicks := t.times.jump.offsetTicks; offsetTicks > 0 {
			d.confirmJump(t, offsetTicks/2)
		}
	}
	t.pes.isOpen, t.pes.hasEnded = false, false
	t.pes.removeBytes(len(t.pes.data))
}

func (p *pesPacket) removeBytes(count int) {
	if rest := p.data[count:]; cap(p.data) > maxReusedBytes {
		p.data = append([]byte(nil), rest...)
	} else {
		p.data = p.data[:copy(p.data, rest)]
	}
	p.endIndex -= count
}
