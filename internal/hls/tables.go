package hls

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/covey-live/baton/protocol"
)

// MPEG-TS layout (ISO/IEC 13818-1).
const (
	packetBytes = 188
	syncByte    = 0x47
	patPID      = 0
	pidMask     = 0x1fff
	// sectionPrefixBytes precede the bytes that section_length counts.
	sectionPrefixBytes = 3
	patHeaderBytes     = 8
	patEntryBytes      = 4
	sectionCRCBytes    = 4
)

// maxTableDistance is 0.5 s, the longest usual interval between tables, at 64 Mbps.
const maxTableDistance = 4 << 20

var pesStartCode = []byte{0, 0, 1}

// FindMissingTables returns the packets that must precede the segment [start, end) for a player to
// start there: none if the segment has a PAT and a PMT before its first frame, and otherwise copies
// of the first ones in it, or else of the last ones before it.
func (s *Service) FindMissingTables(ctx context.Context, stream string, start, end protocol.Offset) ([]byte, error) {
	var inside, before tableScanner
	for chunk, err := range s.log.ReadRange(ctx, stream, start, min(end, start+maxTableDistance)) {
		if err != nil {
			return nil, err
		}
		if chunk.Offset == start && (chunk.Payload[0] != syncByte || chunk.Length < packetBytes) {
			return nil, protocol.Errorf(protocol.CodeBadRequest, "stream %q is not MPEG-TS at offset %d", stream, start)
		}
		for packet := range slices.Chunk(chunk.Payload, packetBytes) {
			switch inside.scanPacket(packet); {
			case inside.tables == nil:
			case inside.hasFrame:
				return inside.tables, nil
			default:
				return nil, nil
			}
		}
	}
	for chunk, err := range s.log.ReadRange(ctx, stream, start-min(start, maxTableDistance), start) {
		if err != nil && protocol.GetCode(err) != protocol.CodeOffsetTrimmed {
			return nil, err
		}
		for packet := range slices.Chunk(chunk.Payload, packetBytes) {
			before.scanPacket(packet)
		}
	}
	return before.tables, nil
}

// tableScanner finds the packets of a PAT and of the PMT of its first program.
type tableScanner struct {
	pat, pmt sectionAssembler
	// patPackets holds the latest complete PAT, which named pmtPID.
	patPackets []byte
	pmtPID     uint16

	// tables holds the latest complete pair.
	tables []byte
	// hasFrame reports that a PES packet has started.
	hasFrame bool
}

func (s *tableScanner) scanPacket(packet []byte) {
	payload := getPacketPayload(packet)
	if len(payload) == 0 {
		return
	}
	isUnitStart := packet[1]&0x40 != 0
	switch binary.BigEndian.Uint16(packet[1:]) & pidMask {
	case patPID:
		if section := s.pat.addPacket(packet, payload, isUnitStart); section != nil {
			s.patPackets, s.pmtPID = s.pat.packets, findPMTPID(section)
		}
	case s.pmtPID:
		if s.pmt.addPacket(packet, payload, isUnitStart) != nil {
			s.tables = slices.Concat(s.patPackets, s.pmt.packets)
		}
	default:
		s.hasFrame = s.hasFrame || (isUnitStart && bytes.HasPrefix(payload, pesStartCode))
	}
}

// getPacketPayload returns the bytes after the header and the adaptation field of a valid packet.
func getPacketPayload(packet []byte) []byte {
	const hasPayload, hasAdaptationField = 0x10, 0x20
	switch {
	case len(packet) != packetBytes || packet[0] != syncByte || packet[3]&hasPayload == 0:
		return nil
	case packet[3]&hasAdaptationField != 0:
		return skipCountedBytes(packet[4:])
	default:
		return packet[4:]
	}
}

// skipCountedBytes skips the first byte of data and the number of bytes that it gives.
func skipCountedBytes(data []byte) []byte { return data[min(1+int(data[0]), len(data)):] }

// findPMTPID returns the PID of the first program of a PAT section, or patPID if it has none.
func findPMTPID(section []byte) uint16 {
	for offset := patHeaderBytes; offset+patEntryBytes <= len(section)-sectionCRCBytes; offset += patEntryBytes {
		if programNumber := binary.BigEndian.Uint16(section[offset:]); programNumber != 0 {
			return binary.BigEndian.Uint16(section[offset+2:]) & pidMask
		}
	}
	return patPID
}

// sectionAssembler collects the packets of one table section.
type sectionAssembler struct {
	packets, section []byte
	isIncomplete     bool
}

// addPacket returns the section if packet completes it.
func (a *sectionAssembler) addPacket(packet, payload []byte, isUnitStart bool) []byte {
	if isUnitStart {
		*a, payload = sectionAssembler{isIncomplete: true}, skipCountedBytes(payload)
	}
	if !a.isIncomplete {
		return nil
	}
	a.packets, a.section = append(a.packets, packet...), append(a.section, payload...)
	if len(a.section) < sectionPrefixBytes {
		return nil
	}
	sectionBytes := sectionPrefixBytes + int(binary.BigEndian.Uint16(a.section[1:])&0x0fff)
	if a.isIncomplete = len(a.section) < sectionBytes; a.isIncomplete {
		return nil
	}
	return a.section[:sectionBytes]
}
