package mpegts

import (
	"bytes"
	"slices"
)

// maxFrameHeaderBytes limits the search for the first slice, which may follow most of the previous frame.
const maxFrameHeaderBytes = 256 << 10

// mpegSequenceHeader starts a GOP of MPEG-1 or MPEG-2 video.
var mpegSequenceHeader = []byte{0, 0, 1, 0xb3}

// Frame describes the first frame that starts in a PES packet with a timestamp. Its header is the
// packets from the start of that PES packet to the start of the first slice.
type Frame struct {
	DecodeTicks int64
	// IsKeyframe reports that a decoder can start at the frame: it is audio, an IDR or IRAP picture,
	// or a recovery point.
	IsKeyframe bool
	// IsIDR reports an IDR picture of H.264, or an IRAP picture of H.265.
	IsIDR         bool
	ParameterSets ParameterSets

	// header has the elementary stream bytes of the header as its payload.
	header      packetRun
	pesHeader   PESHeader
	nextCounter byte
	// The payload below startIndex ends the previous frame. Parameter sets belong at insertIndex.
	startIndex, insertIndex int
}

// CountBytes returns the size of the header's payload.
func (f Frame) CountBytes() int { return len(f.header.payload) }

// Clone returns a copy that stays valid when the scanner continues.
func (f Frame) Clone() Frame {
	f.header.payload, f.pesHeader = slices.Clone(f.header.payload), slices.Clone(f.pesHeader)
	return f
}

// ShiftTimestamps returns a copy that is decoded and presented ticks later.
func (f Frame) ShiftTimestamps(ticks int64) Frame {
	f = f.Clone()
	f.DecodeTicks += ticks
	f.pesHeader.ShiftTimestamps(ticks)
	return f
}

// EncodePreviousEnd returns packets that continue the previous PES packet with the bytes before the frame.
func (f Frame) EncodePreviousEnd() []byte {
	run := f.getPreviousEnd()
	return run.encodePackets(run.countPackets())
}

func (f Frame) getPreviousEnd() packetRun {
	return packetRun{pid: f.header.pid, counter: f.header.counter, payload: f.header.payload[:f.startIndex]}
}

// GetHeaderData returns the elementary stream bytes of the frame that are in its header, with sets added.
func (f Frame) GetHeaderData(sets ParameterSets) []byte {
	return slices.Concat(f.header.payload[f.startIndex:f.insertIndex], sets.EncodeUnits(), f.header.payload[f.insertIndex:])
}

// EncodeHeader returns packets that start a PES packet at the start of the frame, with sets added.
// After those of EncodePreviousEnd, they replace the header without a gap in the continuity counters.
func (f Frame) EncodeHeader(sets ParameterSets) []byte {
	run, data := f.header, f.GetHeaderData(sets)
	run.counter += byte(f.getPreviousEnd().countPackets())
	leadingZeros := make([]byte, max(0, counterModulus-len(data)))
	run.payload = slices.Concat([]byte(f.pesHeader), leadingZeros, data)
	PESHeader(run.payload).ClearLength()
	return run.encodeUntil(f.nextCounter)
}

// FrameScanner reads the frame headers of one track. It uses the NAL units, because muxers set
// random_access_indicator on no frame, or on all. The zero value is ready for use.
type FrameScanner struct {
	frame Frame
	// isPending is set until the header is complete, and hasStarted from the frame's first NAL unit.
	isPending, hasStarted bool
	isRandomAccess        bool
	// unitIndex is the index in the payload of the frame's latest NAL unit, or 0. The search for the
	// next one continues at searchIndex.
	unitIndex, searchIndex int
}

// GetFrame returns what is known of the latest frame. It is valid until the next call of AddPacket.
// Until the first slice has arrived, random_access_indicator decides whether it is a keyframe.
func (s *FrameScanner) GetFrame() Frame {
	frame := s.frame
	frame.IsKeyframe = frame.IsKeyframe || (s.isPending && s.isRandomAccess)
	return frame
}

// AddPacket reports whether packet starts a header, which abandons an incomplete one, and whether it completes one.
func (s *FrameScanner) AddPacket(codec Codec, packet Packet) (startsHeader, completesHeader bool) {
	if !s.isPending && !packet.IsUnitStart() {
		return false, false
	}
	pesHeader, data := packet.SplitPES()
	if ticks, found := pesHeader.GetDecodeTicks(); found {
		// Some muxers give the parameter sets a PES packet of their own.
		startsHeader = !s.isPending || !s.hasStarted
		if startsHeader {
			header := packetRun{packet.GetPID(), packet.getCounter(), true, packet.getTimingField(), s.frame.header.payload[:0]}
			*s = FrameScanner{frame: Frame{header: header, pesHeader: s.frame.pesHeader}, isPending: true}
		}
		s.frame.DecodeTicks, s.frame.pesHeader = ticks, append(s.frame.pesHeader[:0], pesHeader...)
		s.isRandomAccess = s.isRandomAccess || packet.IsRandomAccess()
	}
	switch {
	case !s.isPending:
		return false, false
	case codec.HasNALUnits():
		s.frame.header.payload, s.frame.nextCounter = append(s.frame.header.payload, data...), packet.getCounter()+1
		s.isPending = !s.scanUnits(codec) && len(s.frame.header.payload) < maxFrameHeaderBytes
	default:
		s.frame.IsKeyframe, s.isPending = !codec.IsVideo || s.isRandomAccess || bytes.HasPrefix(data, mpegSequenceHeader), false
	}
	return startsHeader, !s.isPending
}

// scanUnits reports whether it has reached the first slice.
func (s *FrameScanner) scanUnits(codec Codec) bool {
	for data := s.frame.header.payload; ; {
		distance := bytes.Index(data[s.searchIndex:], StartCode)
		if distance < 0 {
			s.searchIndex = max(s.searchIndex, len(data)-len(StartCode))
			return false
		}
		s.searchIndex += distance
		unitIndex := s.searchIndex + len(StartCode)
		body := skipBytes(data, unitIndex+getNALHeaderBytes(codec))
		if len(body) == 0 {
			return false
		}
		previousEnd := len(bytes.TrimRight(data[:s.searchIndex], "\x00"))
		kind := ClassifyNAL(codec, data[unitIndex])
		isSlice, isFirstSlice := kind == NALSlice || kind == NALKeyframeSlice, body[0]&0x80 != 0
		s.searchIndex = unitIndex
		switch {
		case s.hasStarted:
			s.addUnit(codec, data[s.unitIndex:max(previousEnd, s.unitIndex+1)])
		case kind == NALOther || (isSlice && !isFirstSlice):
			continue
		default:
			s.hasStarted, s.frame.startIndex, s.frame.insertIndex = true, previousEnd, previousEnd
		}
		s.unitIndex = unitIndex
		if isSlice {
			s.frame.IsIDR = kind == NALKeyframeSlice
			s.frame.IsKeyframe = s.frame.IsKeyframe || s.frame.IsIDR || s.isUnsignaledRecoveryPoint(codec == H264 && IsIntraSlice(codec, body))
			return true
		}
	}
}

func (s *FrameScanner) addUnit(codec Codec, unit []byte) {
	switch kind := ClassifyNAL(codec, unit[0]); {
	case kind <= NALPictureParameters:
		s.frame.ParameterSets = s.frame.ParameterSets.AddUnit(codec, unit)
	case kind == NALDelimiter:
		s.frame.insertIndex = s.unitIndex + len(unit)
	case kind == NALSEI && HasRecoveryPoint(codec, unit):
		s.frame.IsKeyframe = true
	}
}

// isUnsignaledRecoveryPoint covers encoders that write no recovery point SEI. Each of the three
// indications also occurs alone on other frames.
func (s *FrameScanner) isUnsignaledRecoveryPoint(isIntra bool) bool {
	hasSPS := s.frame.ParameterSets.hasKind(NALSequenceParameters)
	return (isIntra && hasSPS) || (s.isRandomAccess && (isIntra || hasSPS))
}
