package mpegts

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	patTableID     = 0
	pmtTableID     = 2
	patEntryBytes  = 4
	pmtHeaderBytes = 4
	pmtEntryBytes  = 5
)

// Track is one elementary stream of a program.
type Track struct {
	PID   uint16
	Codec Codec
}

// FindTrack returns the first video or audio track, or the zero Track.
func FindTrack(tracks []Track, isVideo bool) Track {
	for _, track := range tracks {
		if track.Codec.IsVideo == isVideo {
			return track
		}
	}
	return Track{}
}

// FindMainTrack returns the track whose frames start segments: the first video track, or else the first audio track.
func FindMainTrack(tracks []Track) Track {
	return cmp.Or(FindTrack(tracks, true), FindTrack(tracks, false))
}

// Program is the first program of a transport stream. It is immutable.
type Program struct {
	// Tracks lists the video and audio tracks.
	Tracks []Track
	PMTPID uint16
	// ProgramCount is the number of programs in the PAT.
	ProgramCount int
	// IsFirstEntry is false if the PAT lists the network table first, which hls.js takes for the PMT.
	IsFirstEntry bool

	pat, pmt section
}

// EncodeTables returns the packets of the PAT, without the network table, and of the PMT.
func (p *Program) EncodeTables() []byte {
	pat := section{p.pat.counter, slices.Clone(p.pat.data[:sectionHeaderBytes])}
	for _, entry := range listPrograms(p.pat) {
		pat.data = append(pat.data, entry...)
	}
	return append(pat.encodePackets(PATPID), p.pmt.encodePackets(p.PMTPID)...)
}

// AddTrack returns a program that also has track, whose codec is H264, H265 or AAC.
func (p *Program) AddTrack(track Track) *Program {
	extended := *p
	extended.Tracks = append(slices.Clip(p.Tracks), track)
	for streamType, codec := range codecsByStreamType {
		if codec == track.Codec {
			extended.pmt.data = append(slices.Clip(p.pmt.data), streamType, 0xe0|byte(track.PID>>8), byte(track.PID), 0xf0, 0)
		}
	}
	return &extended
}

// ProgramScanner follows the PAT and the PMT of the first program. The zero value is ready for use.
type ProgramScanner struct {
	patAssembler, pmtAssembler sectionAssembler
	// next has the fields that come from the PAT.
	next          Program
	programNumber uint16
}

// IsTable reports whether pid carries the PMT or is reserved for tables.
func (s *ProgramScanner) IsTable(pid uint16) bool { return pid <= MaxTablePID || pid == s.next.PMTPID }

// ScanPacket returns the program if packet completes a copy of its PMT, and otherwise nil.
func (s *ProgramScanner) ScanPacket(packet Packet) (program *Program) {
	switch packet.GetPID() {
	case PATPID:
		for _, pat := range s.patAssembler.addPacket(packet, patTableID) {
			if entries := listPrograms(pat); len(entries) > 0 {
				s.programNumber = binary.BigEndian.Uint16(entries[0])
				s.next = Program{PMTPID: decodePID(entries[0][2:]), ProgramCount: len(entries), IsFirstEntry: bytes.HasPrefix(pat.getBody(), entries[0]), pat: pat}
			}
		}
	case s.next.PMTPID:
		for _, pmt := range s.pmtAssembler.addPacket(packet, pmtTableID) {
			if binary.BigEndian.Uint16(pmt.data[sectionPrefixBytes:]) == s.programNumber && len(pmt.getBody()) >= pmtHeaderBytes {
				program = new(s.next)
				program.Tracks, program.pmt = parseTracks(pmt.getBody()), pmt
			}
		}
	}
	return program
}

// listPrograms returns the entries of pat, except that of the network table.
func listPrograms(pat section) (entries [][]byte) {
	for entry := range slices.Chunk(pat.getBody(), patEntryBytes) {
		if len(entry) == patEntryBytes && binary.BigEndian.Uint16(entry) != 0 {
			entries = append(entries, entry)
		}
	}
	return entries
}

func parseTracks(pmtBody []byte) (tracks []Track) {
	for _, entry := range parseEntries(pmtBody) {
		tracks = append(tracks, entry.Track)
	}
	return tracks
}

func decodeLength(field []byte) int { return int(binary.BigEndian.Uint16(field) & 0x0fff) }
