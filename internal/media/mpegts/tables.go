package mpegts

import (
	"encoding/binary"
	"slices"
)

const (
	patTableID = 0
	pmtTableID = 2
	// sectionPrefixBytes precede the bytes that section_length counts.
	sectionPrefixBytes = 3
	sectionHeaderBytes = 8
	sectionCRCBytes    = 4
	patEntryBytes      = 4
	pmtHeaderBytes     = 4
	pmtEntryBytes      = 5
)

// Track is one elementary stream of a program.
type Track struct {
	PID   uint16
	Codec Codec
}

// Program is the first program of a transport stream.
type Program struct {
	// Tracks lists the video and audio tracks.
	Tracks []Track
	// Packets holds a copy of the packets of the PAT and the PMT.
	Packets []byte
}

// ProgramScanner follows the PAT and the PMT of the first program. The zero value is ready for use.
type ProgramScanner struct {
	pat, pmt      sectionAssembler
	patPackets    []byte
	programNumber uint16
	pmtPID        uint16
}

// IsTable reports whether pid carries the PMT or is reserved for tables.
func (s *ProgramScanner) IsTable(pid uint16) bool { return pid <= MaxTablePID || pid == s.pmtPID }

// ScanPacket returns the program if packet completes a copy of its PMT, and otherwise nil.
func (s *ProgramScanner) ScanPacket(packet Packet) *Program {
	switch packet.GetPID() {
	case PATPID:
		_, entries := s.pat.addPacket(packet, patTableID)
		for ; len(entries) >= patEntryBytes; entries = entries[patEntryBytes:] {
			if number := binary.BigEndian.Uint16(entries); number != 0 {
				s.patPackets, s.programNumber, s.pmtPID = s.pat.packets, number, decodePID(entries[2:])
				break
			}
		}
	case s.pmtPID:
		if number, body := s.pmt.addPacket(packet, pmtTableID); number == s.programNumber && len(body) >= pmtHeaderBytes {
			return &Program{parseTracks(body), slices.Concat(s.patPackets, s.pmt.packets)}
		}
	}
	return nil
}

func parseTracks(pmtBody []byte) (tracks []Track) {
	entries := skipBytes(pmtBody, pmtHeaderBytes+decodeLength(pmtBody[2:]))
	for len(entries) >= pmtEntryBytes {
		end := min(pmtEntryBytes+decodeLength(entries[3:]), len(entries))
		if codec, found := identifyCodec(entries[0], entries[pmtEntryBytes:end]); found {
			tracks = append(tracks, Track{decodePID(entries[1:]), codec})
		}
		entries = entries[end:]
	}
	return tracks
}

func decodeLength(field []byte) int { return int(binary.BigEndian.Uint16(field) & 0x0fff) }

// sectionAssembler collects the packets of one table section, which has at most 4 KiB.
type sectionAssembler struct {
	packets, section []byte
	isIncomplete     bool
}

// addPacket returns table_id_extension and the body if packet completes a section with tableID.
func (a *sectionAssembler) addPacket(packet Packet, tableID byte) (extension uint16, body []byte) {
	payload := packet.GetPayload()
	if len(payload) == 0 {
		return 0, nil
	}
	if packet.IsUnitStart() {
		*a, payload = sectionAssembler{isIncomplete: true}, skipCountedBytes(payload)
	}
	if !a.isIncomplete {
		return 0, nil
	}
	a.packets, a.section = append(a.packets, packet...), append(a.section, payload...)
	if len(a.section) < sectionPrefixBytes {
		return 0, nil
	}
	end := sectionPrefixBytes + decodeLength(a.section[1:])
	a.isIncomplete = len(a.section) < end
	if a.isIncomplete || a.section[0] != tableID || end < sectionHeaderBytes+sectionCRCBytes {
		return 0, nil
	}
	return binary.BigEndian.Uint16(a.section[sectionPrefixBytes:]), a.section[sectionHeaderBytes : end-sectionCRCBytes]
}
