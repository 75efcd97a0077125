package llhls

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/covey-live/baton/protocol"
)

// FileKind distinguishes the files that a playlist lists.
type FileKind int

// The names of the kinds are init-HASH.mp4, part-OFFSET-INDEX-HASH.m4s and segment-OFFSET-PART_COUNT-HASH.m4s.
const (
	InitFile FileKind = iota
	PartFile
	SegmentFile
)

var fileNamePattern = regexp.MustCompile(`^(?:init-([0-9a-f]{16})\.mp4|(part|segment)-(\d{1,18})-(\d{1,6})-([0-9a-f]{16})\.m4s)$`)

// File identifies bytes that never change.
type File struct {
	Kind FileKind
	// Hash is that of an initialization segment, or the trackHash of the segment.
	Hash string
	// Offset is that of the segment's first chunk.
	Offset protocol.Offset
	// Number is the index of a part, or the number of parts of a segment.
	Number int
}

// ParseFile is the inverse of File.String.
func ParseFile(name string) (file File, found bool) {
	fields := fileNamePattern.FindStringSubmatch(name)
	if fields == nil {
		return File{}, false
	}
	offset, _ := strconv.ParseUint(fields[3], 10, 64) // The pattern allows only a valid or an empty number.
	number, _ := strconv.Atoi(fields[4])
	file = File{Hash: fields[1] + fields[5], Offset: protocol.Offset(offset), Number: number}
	switch fields[2] {
	case "part":
		file.Kind = PartFile
	case "segment":
		file.Kind = SegmentFile
	}
	return file, true
}

func (f File) String() string {
	switch f.Kind {
	case InitFile:
		return "init-" + f.Hash + ".mp4"
	case PartFile:
		return fmt.Sprintf("part-%d-%d-%s.m4s", f.Offset, f.Number, f.Hash)
	default:
		return fmt.Sprintf("segment-%d-%d-%s.m4s", f.Offset, f.Number, f.Hash)
	}
}

// GetScope names what one signature covers: an initialization segment, or a segment with its parts.
func (f File) GetScope() string {
	if f.Kind == InitFile {
		return f.String()
	}
	return fmt.Sprintf("segment-%d", f.Offset)
}

// describeFile returns the part with index number, or the segment of number parts.
func (s segment) describeFile(kind FileKind, number int) File {
	return File{Kind: kind, Hash: s.trackHash, Offset: s.mark.Offset, Number: number}
}

// findFile returns the pieces of file. Without them, isPending reports that a later playlist may have it.
func (p *Playlist) findFile(file File) (pieces [][]byte, isPending bool) {
	for _, listed := range p.segments {
		switch {
		case file.Kind == InitFile && listed.init.name == file.Hash:
			return [][]byte{listed.init.data}, false
		case file.Kind == InitFile || listed.mark.Offset != file.Offset:
		case listed.trackHash != file.Hash:
			return nil, false
		case file.Kind == PartFile && file.Number < len(listed.parts):
			return [][]byte{listed.parts[file.Number].data}, false
		case file.Kind == SegmentFile && file.Number <= len(listed.parts):
			for _, next := range listed.parts[:file.Number] {
				pieces = append(pieces, next.data)
			}
			return pieces, false
		default:
			return nil, !listed.isComplete
		}
	}
	// Another node may have listed it a moment before this one has it.
	return nil, !p.isEnded && (file.Kind == InitFile || len(p.segments) == 0 || file.Offset > p.segments[len(p.segments)-1].mark.Offset)
}
