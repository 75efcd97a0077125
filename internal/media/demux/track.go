package demux

import "github.com/covey-live/baton/internal/media/mpegts"

// A larger PES packet is dropped.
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

	// sets are the parameter sets that a decoder holds. hasKeyframe is set once it can decode.
	sets        mpegts.ParameterSets
	hasKeyframe bool
	// setBytes is the memory of sets. isFormatStale is set if they have changed since format.
	setBytes      int
	isFormatStale bool
	// splitsFrames is set once a frame has had several PES packets. The end of one then shows nothing.
	splitsFrames bool
	// remainder belongs to the frame that the next PES packet completes: the start of an audio frame,
	// or NAL units without a slice.
	remainder []byte
}

// pesPacket is a PES packet with a timestamp, and those that follow it with the same timestamp or none.
type pesPacket struct {
	isOpen bool
	// hasEnded reports that the last packet was stuffed, or reached the length in the PES header.
	hasEnded       bool
	isRandomAccess bool
	markCount      int
	// headerTicks is the decode time in the PES header, and decodeTicks that of the Demuxer's clock.
	headerTicks, decodeTicks, presentationDelay int64
	// data is reused. endIndex is its expected length, or 0.
	data     []byte
	endIndex int
}

func (d *Demuxer) addPacket(t *track, packet mpegts.Packet) {
	header, data := packet.SplitPES()
	ticks, hasTimestamp := header.GetDecodeTicks()
	startsFrame := hasTimestamp && (ticks != t.pes.headerTicks || t.pes.data == nil)
	t.splitsFrames = t.splitsFrames || (header != nil && !startsFrame && t.pes.data != nil)
	if startsFrame {
		d.completePES(t)
		t.pes = pesPacket{
			isOpen: true, isRandomAccess: packet.IsRandomAccess(), markCount: d.markCount, data: t.pes.data[:0],
			headerTicks: ticks, decodeTicks: d.advanceClock(t.entry.PID, ticks), presentationDelay: header.GetPresentationDelay(),
		}
	}
	if header != nil && !t.pes.isOpen && t.index != VideoTrack && t.format != nil {
		t.pes.isOpen, t.pes.markCount, t.pes.data = true, d.markCount, t.pes.data[:0] // parseAudio has advanced decodeTicks.
	}
	pes := &t.pes
	if !pes.isOpen || len(data) == 0 {
		return
	}
	if header != nil {
		pes.endIndex = 0
		if byteCount, found := header.GetDataLength(); found {
			pes.endIndex = len(pes.data) + byteCount
		}
	}
	pes.data = append(pes.data, data...)
	pes.hasEnded = len(pes.data) == pes.endIndex || (pes.endIndex == 0 && packet.IsStuffed())
	switch {
	case len(pes.data)+len(t.remainder) > maxFrameBytes || (t.index != VideoTrack && len(pes.data) > maxAudioPESBytes):
		t.pes, t.remainder, t.hasKeyframe = pesPacket{}, nil, false
	case t.index != VideoTrack && pes.endIndex > 0 && len(pes.data) >= pes.endIndex:
		pes.data = pes.data[:pes.endIndex]
		d.completePES(t)
	}
}

func (d *Demuxer) completePES(t *track) {
	if !t.pes.isOpen || d.err != nil {
		return
	}
	t.pes.isOpen, t.pes.hasEnded = false, false
	frame := Frame{Payload: mpegts.Payload{
		Entries: d.entries, TrackIndex: t.index,
		DecodeTicks: t.pes.decodeTicks, PresentationTicks: t.pes.decodeTicks + t.pes.presentationDelay,
	}}
	if t.index == VideoTrack {
		d.setError(d.parseVideo(t, frame))
	} else {
		d.setError(d.parseAudio(t, frame))
	}
	if cap(t.pes.data) > maxReusedBytes {
		t.pes.data = []byte{} // nil means that no PES packet has preceded the next.
	}
}
