package media

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxHeldBytes ends a chunk inside a frame. It is also the step in which input is scanned, so a
	// chunk stays below protocol.MaxPayloadBytes.
	maxHeldBytes = 1 << 20
	// maxFrameHeaderBytes limits the search for the first slice. x265 writes 2.3 KB before it.
	maxFrameHeaderBytes = 8 << 10
	// allocationBytes is the least growth of the buffer, whose array consecutive chunks share.
	allocationBytes = 64 << 10
)

// patPrefix starts the first packet of a PAT.
var patPrefix = []byte{mpegts.SyncByte, 0x40, mpegts.PATPID}

// splitter is the state machine of a Chunker. It reads no clock.
type splitter struct {
	write    func(Chunk) error
	isStrict bool
	err      error

	// buffer holds the bytes of the next chunk, which gets flags, and the unscanned input.
	buffer       []byte
	flags        protocol.ChunkFlags
	scannedBytes int
	// The last tableBytes of the scanned bytes are consecutive tables. The last frameBytes are a
	// frame with an incomplete header, and the tables before it.
	tableBytes, frameBytes int
	framePrefix            []byte
	isRandomAccess         bool

	// remainderBytes is the rest of a packet whose start was written by flushAll.
	remainderBytes int
	// isUnaligned is set from a missing sync byte to the next PAT.
	isUnaligned bool
	// isAfterGap is set from a gap to the next frame. A gap need not be whole packets.
	isAfterGap bool

	programScanner mpegts.ProgramScanner
	tracks         []mpegts.Track
	// mainTrack, the first video track or else audioTrack, has the frames that start chunks.
	mainTrack, audioTrack mpegts.Track
	timeline              timeline
}

func (s *splitter) addInput(data []byte) {
	for part := range slices.Chunk(data, maxHeldBytes) {
		if cap(s.buffer)-len(s.buffer) < len(part) {
			s.buffer = slices.Grow(s.buffer, max(len(part), allocationBytes))
		}
		s.buffer = append(s.buffer, part...)
		for s.err == nil && s.scanInput() {
		}
		if s.scannedBytes >= maxHeldBytes {
			s.requireProgram()
			s.flushScanned()
		}
	}
}

// scanInput takes one step, and reports whether another is possible without more input.
func (s *splitter) scanInput() bool {
	switch input := s.buffer[s.scannedBytes:]; {
	case len(input) == 0:
		return false
	case s.remainderBytes > 0:
		s.scannedBytes = min(s.remainderBytes, len(input))
		s.remainderBytes -= s.scannedBytes
		s.flushScanned()
	case s.isUnaligned:
		s.skipToPAT(input)
	case input[0] != mpegts.SyncByte:
		s.flushScanned()
		s.isUnaligned = true
		if s.isStrict && !s.isAfterGap {
			s.recordError(protocol.Errorf(protocol.CodeMalformedFrame, "the input is not MPEG-TS: a packet starts with %#02x, expected %#02x", input[0], mpegts.SyncByte))
		}
	case len(input) < mpegts.PacketBytes:
		return false
	default:
		s.scanPacket(input[:mpegts.PacketBytes])
	}
	return true
}

func (s *splitter) skipToPAT(input []byte) {
	skipped, _, found := bytes.Cut(input, patPrefix)
	if s.isStrict {
		s.buffer = slices.Delete(s.buffer, s.scannedBytes, s.scannedBytes+len(skipped))
	} else {
		s.scannedBytes += len(skipped)
	}
	if found {
		s.flushScanned()
		s.isUnaligned, s.isAfterGap = false, s.isStrict || s.timeline.hasFrame
	}
}

func (s *splitter) scanPacket(packet mpegts.Packet) {
	pid := packet.GetPID()
	isTable := s.programScanner.IsTable(pid)
	isMainTrack := !isTable && pid == s.mainTrack.PID
	startsFrame := isMainTrack && packet.IsUnitStart()
	if startsFrame {
		s.decideFrame(true)
		s.frameBytes, s.framePrefix, s.isRandomAccess = s.tableBytes, s.framePrefix[:0], packet.IsRandomAccess()
	}
	s.scannedBytes += len(packet)
	if startsFrame || s.frameBytes > 0 {
		s.frameBytes += len(packet)
	}
	if isTable || (pid == mpegts.NullPID && s.tableBytes > 0) {
		s.tableBytes += len(packet)
	} else {
		s.tableBytes = 0
	}
	if program := s.programScanner.ScanPacket(packet); program != nil {
		s.setTracks(program.Tracks)
	}
	if pid == s.audioTrack.PID && packet.IsUnitStart() {
		s.timeline.updateFormat(&s.timeline.audioFormat, parseAudioFormat(packet.GetPayload()))
	}
	if isMainTrack && s.frameBytes > 0 {
		s.framePrefix = append(s.framePrefix, packet.GetPayload()...)
		s.decideFrame(len(s.framePrefix) >= maxFrameHeaderBytes)
	}
}

func (s *splitter) setTracks(tracks []mpegts.Track) {
	if s.isStrict {
		s.recordError(checkTracks(tracks))
	}
	if s.timeline.hasFrame && !slices.Equal(s.tracks, tracks) {
		s.timeline.hasCodecChanged = true
	}
	s.tracks, s.audioTrack = tracks, findTrack(tracks, false)
	s.mainTrack = cmp.Or(findTrack(tracks, true), s.audioTrack)
}

func findTrack(tracks []mpegts.Track, isVideo bool) mpegts.Track {
	for _, track := range tracks {
		if track.Codec.IsVideo == isVideo {
			return track
		}
	}
	return mpegts.Track{}
}

func checkTracks(tracks []mpegts.Track) error {
	if len(tracks) == 0 {
		return NewCodecError("(the MPEG-TS program has only tracks of private or unknown stream types)")
	}
	for _, track := range tracks {
		if track.Codec != mpegts.H264 && track.Codec != mpegts.H265 && track.Codec != mpegts.AAC {
			return NewCodecError(track.Codec.Name)
		}
	}
	return nil
}

// decideFrame starts a chunk at the pending frame, if its header is complete or isForced is set.
func (s *splitter) decideFrame(isForced bool) {
	if s.frameBytes == 0 {
		return
	}
	frame := parseFrameHeader(s.mainTrack.Codec, s.framePrefix)
	if !frame.isComplete && !isForced {
		return
	}
	frameIndex := s.scannedBytes - s.frameBytes
	if s.frameBytes = 0; !frame.hasTimestamp {
		return
	}
	// The first frame's chunk includes the audio before it, which HLS would otherwise omit.
	if s.timeline.hasFrame {
		s.writeChunk(frameIndex)
	}
	if s.isAfterGap {
		s.flags, s.isAfterGap = protocol.FlagDiscontinuity, false
		s.timeline.endSegment()
	}
	frame.isKeyframe = frame.isKeyframe || s.isRandomAccess
	s.flags |= s.timeline.addFrame(frame)
}

func (s *splitter) markGap() {
	s.flushScanned()
	s.buffer, s.remainderBytes, s.isAfterGap = s.buffer[:s.scannedBytes], 0, true
}

func (s *splitter) flushDecided() {
	if s.timeline.hasFrame || s.isUnaligned {
		s.writeChunk(s.scannedBytes - max(s.tableBytes, s.frameBytes))
	}
}

// flushScanned writes nothing of a strict input before its codecs are checked.
func (s *splitter) flushScanned() {
	if s.isStrict && s.tracks == nil {
		return
	}
	s.decideFrame(true)
	s.tableBytes = 0
	s.writeChunk(s.scannedBytes)
}

// flushAll also writes an incomplete packet, unless the input is strict.
func (s *splitter) flushAll() {
	s.flushScanned()
	if !s.isStrict && len(s.buffer) > 0 {
		s.scannedBytes, s.remainderBytes = len(s.buffer), mpegts.PacketBytes-len(s.buffer)
		s.flushScanned()
	}
}

func (s *splitter) endInput() {
	if s.flushAll(); len(s.buffer) > 0 {
		s.requireProgram()
	}
}

func (s *splitter) requireProgram() {
	if s.isStrict && s.tracks == nil {
		s.recordError(protocol.Errorf(protocol.CodeMalformedFrame, "the input is not MPEG-TS: its first %d bytes have no PAT and PMT", len(s.buffer)))
	}
}

func (s *splitter) writeChunk(byteCount int) {
	if byteCount == 0 {
		return
	}
	chunk := Chunk{s.buffer[:byteCount:byteCount], s.timeline.getTimestamp(), s.flags}
	s.buffer, s.scannedBytes, s.flags = s.buffer[byteCount:], s.scannedBytes-byteCount, 0
	if s.err == nil {
		s.err = s.write(chunk)
	}
}

func (s *splitter) recordError(err error) { s.err = cmp.Or(s.err, err) }
