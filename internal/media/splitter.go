package media

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxHeldBytes ends a chunk inside a frame. It is also the step in which input is scanned, so a
	// chunk stays below protocol.MaxPayloadBytes.
	maxHeldBytes = 1 << 20
	// maxDamageBytes without a packet show that the input is not MPEG-TS.
	maxDamageBytes = 64 << 10
	// maxTableDistance is 0.5 s, the longest usual interval between tables, at 64 Mbps.
	maxTableDistance = 4 << 20
	// allocationBytes is the least growth of the buffer, whose array consecutive chunks share.
	allocationBytes = 64 << 10
)

// splitter is the state machine of a Chunker. It reads no clock.
type splitter struct {
	write    func(Chunk) error
	warnings warnings
	isStrict bool
	// hasEarlierInput is set if the broadcast may have parameter sets that this input lacks.
	hasEarlierInput bool
	err             error

	// buffer holds the bytes of the next chunk, which gets timestamp and flags.
	buffer    []byte
	timestamp time.Duration
	flags     protocol.ChunkFlags
	// The last tableBytes of buffer are consecutive tables. The last headerBytes are the incomplete
	// header of a frame, and the tables before it.
	tableBytes, headerBytes int
	// writtenPendingBytes of the framer's pending input have been written by flushAll.
	writtenPendingBytes int
	// foreignBytes counts the bytes since the last packet.
	packetCount, foreignBytes int64

	framer         mpegts.Framer
	programScanner mpegts.ProgramScanner
	frameScanner   mpegts.FrameScanner
	// guessedTracks are the tracks whose frames precede the first PMT.
	guessedTracks []mpegts.Track
	marker        marker
	hasMainFrame  bool
	setCopies     mpegts.SetCopyLimiter
	// tracks are those of the program, or else guessedTracks.
	tracks         []mpegts.Track
	programConfigs mpegts.ProgramConfigRepeater
}

func (s *splitter) addInput(data []byte) {
	for part := range slices.Chunk(data, maxHeldBytes) {
		if cap(s.buffer)-len(s.buffer) < len(part) {
			s.buffer = slices.Grow(s.buffer, max(len(part)+len(s.framer.GetPending()), allocationBytes))
		}
		s.framer.Scan(part, s.addSpan)
		if s.foreignBytes >= maxDamageBytes || s.packetCount*mpegts.PacketBytes >= maxTableDistance {
			s.checkFormat()
		}
		if len(s.buffer) >= maxHeldBytes {
			s.writeChunk(s.countDecidedBytes())
		}
		if len(s.buffer) >= maxHeldBytes {
			s.flushScanned()
		}
	}
}

func (s *splitter) hasUnwrittenInput() bool {
	return len(s.buffer) > 0 || len(s.framer.GetPending()) > s.writtenPendingBytes
}

// addSpan repeats the program config element of AAC in a strict input, like the parameter sets of video.
func (s *splitter) addSpan(span []byte, kind mpegts.SpanKind) {
	if s.isStrict && kind == mpegts.SpanPacket {
		if packets := s.programConfigs.EditPacket(span, s.tracks); packets != nil {
			for packet := range slices.Chunk(packets, mpegts.PacketBytes) {
				s.storeSpan(packet, kind)
			}
			return
		}
	}
	s.storeSpan(span, kind)
}

func (s *splitter) storeSpan(span []byte, kind mpegts.SpanKind) {
	writtenBytes := min(len(span), s.writtenPendingBytes)
	s.writtenPendingBytes -= writtenBytes
	stored := span[writtenBytes:]
	if s.isStrict && kind != mpegts.SpanPacket {
		stored = nil
	}
	s.buffer = append(s.buffer, stored...)
	if s.headerBytes > 0 {
		s.headerBytes += len(stored)
	}
	// prefixBytes is what a chunk that starts with the span would hold now.
	prefixBytes, continuesTables := s.tableBytes+len(stored), s.tableBytes > 0
	if writtenBytes > 0 {
		prefixBytes = 0
	}
	switch kind {
	case mpegts.SpanPacket:
		pid := mpegts.Packet(span).GetPID()
		continuesTables = s.programScanner.IsTable(pid) || (continuesTables && pid == mpegts.NullPID)
		s.scanPacket(span, prefixBytes)
	case mpegts.SpanForeign:
		s.foreignBytes, continuesTables = s.foreignBytes+int64(len(span)), false
	}
	s.tableBytes = 0
	if continuesTables {
		s.tableBytes = min(prefixBytes, len(s.buffer))
	}
}

func (s *splitter) scanPacket(packet mpegts.Packet, prefixBytes int) {
	if s.foreignBytes > 0 && s.hasMainFrame {
		s.warnings.reportOnce("the MPEG-TS input is damaged: %d bytes after packet %d belong to no packet", s.foreignBytes, s.packetCount)
		s.marker.endTimeline()
	}
	s.packetCount, s.foreignBytes = s.packetCount+1, 0
	s.setCopies.AddInput(len(packet))
	s.updateTracks(packet)
	pid := packet.GetPID()
	if s.programScanner.IsTable(pid) {
		return
	}
	if pid == s.marker.audioTrack.PID && packet.IsUnitStart() {
		s.scanAudioStart(packet, prefixBytes)
	}
	if pid == s.marker.mainTrack.PID {
		s.marker.group.byteCount += len(packet)
		startsHeader, completesHeader := s.frameScanner.AddPacket(s.marker.mainTrack.Codec, packet)
		if startsHeader {
			s.headerBytes = prefixBytes
		}
		if completesHeader && s.headerBytes > 0 {
			s.addMainFrame(s.repeatParameterSets(s.frameScanner.GetFrame()))
		}
	}
}

func (s *splitter) updateTracks(packet mpegts.Packet) {
	program := s.programScanner.ScanPacket(packet)
	if program != nil {
		s.warnings.checkProgram(program)
		s.marker.hasTables = true
		s.setTracks(program.Tracks)
	} else if !s.marker.hasTables {
		if codec, found := mpegts.GuessCodec(packet); found && mpegts.FindTrack(s.guessedTracks, codec.IsVideo) == (mpegts.Track{}) {
			s.guessedTracks = append(s.guessedTracks, mpegts.Track{PID: packet.GetPID(), Codec: codec})
			s.setTracks(s.guessedTracks)
		}
	}
}

func (s *splitter) setTracks(tracks []mpegts.Track) {
	if mpegts.FindMainTrack(tracks) != s.marker.mainTrack {
		s.frameScanner, s.headerBytes = mpegts.FrameScanner{}, 0
	}
	s.tracks = tracks
	s.marker.setTracks(tracks)
}

func (s *splitter) scanAudioStart(packet mpegts.Packet, prefixBytes int) {
	header, data := packet.SplitPES()
	ticks, hasTimestamp := header.GetDecodeTicks()
	canStartChunk := hasTimestamp && s.marker.audioTrack != s.marker.mainTrack && s.headerBytes == 0 && prefixBytes > 0
	formatFlags := s.marker.setAudioFormat(mpegts.ParseAudioFormat(data), canStartChunk)
	if !canStartChunk {
		return
	}
	flags, startsChunk := s.marker.addAudioFrame(ticks)
	// Audio directly before the first video frame shares its chunk.
	flags |= formatFlags
	if flags != 0 || (startsChunk && (s.hasMainFrame || s.marker.segmentCount > 1)) {
		s.startChunk(prefixBytes, flags)
	}
}

// repeatParameterSets completes a keyframe of a strict input, so that it outlasts the retention of
// the frame that had the sets. Any other input is stored unchanged, and HLS adds them.
func (s *splitter) repeatParameterSets(frame mpegts.Frame) mpegts.Frame {
	track := s.marker.mainTrack
	if !frame.IsKeyframe || frame.ParameterSets.IsComplete(track.Codec) {
		return frame
	}
	sets := s.marker.sets.Merge(frame.ParameterSets)
	switch {
	case !sets.IsComplete(track.Codec) && s.hasEarlierInput:
		s.warnings.reportOnce("the %s keyframes have no parameter sets (SPS and PPS); HLS adds those of an earlier connection while they are retained", track.Codec.Name)
	case !sets.IsComplete(track.Codec):
		s.warnings.reportOnce("an %s keyframe precedes the parameter sets (SPS and PPS) that decode it; HLS starts at the first keyframe that has them", track.Codec.Name)
		frame.IsKeyframe = s.marker.hasKeyframe // A later one must still end the segment of the previous codec.
	case !s.isStrict:
		s.warnings.reportOnce("the %s keyframes do not repeat the parameter sets (SPS and PPS); HLS adds them only while their first copy is retained", track.Codec.Name)
	case !s.setCopies.AdmitCopy(sets):
		s.warnings.reportOnce("the %s parameter sets (SPS and PPS) exceed %d bytes or %d times the input, and are not added to every keyframe", track.Codec.Name, mpegts.MaxCopiedSetBytes, mpegts.MaxSetCopyRatio)
	default:
		if header := frame.EncodeHeader(sets); len(header) < maxHeldBytes {
			s.replaceHeader(track.PID, append(frame.EncodePreviousEnd(), header...), len(header))
			frame.ParameterSets = sets
		}
	}
	return frame
}

// replaceHeader replaces the header's packets of pid. The last frameBytes of packets belong to the frame.
func (s *splitter) replaceHeader(pid uint16, packets []byte, frameBytes int) {
	start := len(s.buffer) - s.headerBytes
	var others []byte
	for packet := range slices.Chunk(s.buffer[start:], mpegts.PacketBytes) {
		if mpegts.Packet(packet).GetPID() != pid {
			others = append(others, packet...)
		}
	}
	s.buffer = append(s.buffer[:start], slices.Insert(packets, len(packets)-frameBytes, others...)...)
	s.headerBytes = len(others) + frameBytes
}

func (s *splitter) addMainFrame(frame mpegts.Frame) {
	prefixBytes := s.headerBytes
	s.headerBytes = 0
	flags := s.marker.addMainFrame(frame)
	if flags != 0 || s.hasMainFrame || s.flags&protocol.FlagKeyframe == 0 {
		s.startChunk(prefixBytes, flags)
	}
	s.hasMainFrame = true
}

// startChunk starts a chunk with the last prefixBytes of the buffer. The first chunk with a frame
// also keeps the packets before it, which HLS would otherwise omit.
func (s *splitter) startChunk(prefixBytes int, flags protocol.ChunkFlags) {
	if s.hasMainFrame || s.marker.segmentCount > 1 {
		s.writeChunk(len(s.buffer) - prefixBytes)
	}
	s.timestamp, s.flags = s.marker.getTimestamp(), s.flags|flags
}

func (s *splitter) markGap() {
	s.flushAll()
	s.framer.DiscardPending()
	s.frameScanner, s.writtenPendingBytes = mpegts.FrameScanner{}, 0
	s.marker.endTimeline()
}

func (s *splitter) countDecidedBytes() int { return len(s.buffer) - max(s.tableBytes, s.headerBytes) }

func (s *splitter) flushDecided() {
	switch {
	case s.foreignBytes > maxDamageBytes:
		s.flushAll()
	case s.hasMainFrame || s.foreignBytes > 0:
		s.writeChunk(s.countDecidedBytes())
	}
}

// flushScanned decides a frame by the part of its header that has arrived.
func (s *splitter) flushScanned() {
	if s.headerBytes > 0 {
		frame := s.frameScanner.GetFrame()
		// An input usually starts at a keyframe, and HLS would omit its GOP if it had no flag.
		frame.IsKeyframe = frame.IsKeyframe || !s.hasMainFrame
		s.addMainFrame(frame)
	}
	s.tableBytes = 0
	s.writeChunk(len(s.buffer))
}

// flushAll also writes an incomplete packet, unless the input is strict.
func (s *splitter) flushAll() {
	s.framer.Flush(s.addSpan)
	s.flushScanned()
	if !s.isStrict {
		pending := s.framer.GetPending()
		s.buffer, s.writtenPendingBytes = append(s.buffer, pending[s.writtenPendingBytes:]...), len(pending)
		s.writeChunk(len(s.buffer))
	}
}

func (s *splitter) endInput() {
	s.flushAll()
	s.foreignBytes += int64(len(s.framer.GetPending()))
	s.checkFormat()
	if s.hasMainFrame && s.marker.mainTrack.Codec.IsVideo && !s.marker.hasKeyframe {
		s.warnings.reportOnce("the video has no keyframe or recovery point; it is stored, but no player can decode it")
	}
}

// checkFormat runs once the input should have shown packets and tables.
func (s *splitter) checkFormat() {
	switch {
	case s.marker.hasTables || s.err != nil || s.packetCount+s.foreignBytes == 0:
	case s.packetCount == 0 && s.isStrict:
		s.err = protocol.Errorf(protocol.CodeMalformedFrame, "the input is not MPEG-TS: its first %d bytes have no packets of 188, 192 or 204 bytes", s.foreignBytes)
	case s.packetCount*mpegts.PacketBytes < s.foreignBytes && !s.isStrict:
		s.warnings.reportOnce("the input is not MPEG-TS; it is stored, but HLS cannot serve it")
	default:
		s.warnings.reportOnce("the MPEG-TS input has no PAT and PMT; it is stored, but HLS players need them")
	}
}

func (s *splitter) writeChunk(byteCount int) {
	if byteCount == 0 {
		return
	}
	chunk := Chunk{s.buffer[:byteCount:byteCount], s.timestamp, s.flags}
	s.buffer, s.flags = s.buffer[byteCount:], 0
	if s.err == nil {
		s.err = s.write(chunk)
	}
}
