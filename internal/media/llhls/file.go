package llhls

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/covey-live/baton/protocol"
)

// FileKind distinguishes the files that a playlist lists.
type FileKind int

// The names of the kinds are init-AUDIO-HASH.mp4, part-OFFSET-INDEX-AUDIO-HASH.m4s and segment-OFFSET-PART_COUNT-AUDIO-HASH.m4s.
const (
	InitFile FileKind = iota
	PartFile
	SegmentFile
)

var fileNamePattern = regexp.MustCompile(`^(?:init|(part|segment)-(\d{1,18})-(\d{1,6}))-(` + audioNamePattern + `)-([0-9a-f]{16})\.(?:mp4|m4s)$`)

// File identifies bytes that never change.
type File struct {
	Kind  FileKind
	Audio AudioName
	// Hash is that of an initialization segment, or the stateHash of the segment.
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
	offset, _ := strconv.ParseUint(fields[2], 10, 64) // The pattern allows only a valid or an empty number.
	number, _ := strconv.Atoi(fields[3])
	file = File{Audio: AudioName(fields[4]), Hash: fields[5], Offset: protocol.Offset(offset), Number: number}
	switch fields[1] {
	case "part":
		file.Kind = PartFile
	case "segment":
		file.Kind = SegmentFile
	}
	return file, file.String() == name
}

func (f File) String() string {
	switch f.Kind {
	case InitFile:
		return fmt.Sprintf("init-%s-%s.mp4", f.Audio, f.Hash)
	case PartFile:
		return fmt.Sprintf("part-%d-%d-%s-%s.m4s", f.Offset, f.Number, f.Audio, f.Hash)
	default:
		return fmt.Sprintf("segment-%d-%d-%s-%s.m4s", f.Offset, f.Number, f.Audio, f.Hash)
	}
}

// GetScope names what one signature covers: an initialization segment, or a segment with its parts.
// It includes Audio, so that a viewer cannot make a node open a window for each possible format.
func (f File) GetScope() string {
	if f.Kind == InitFile {
		return f.String()
	}
	return fmt.Sprintf("segment-%d-%s", f.Offset, f.Audio)
}

// describeFile returns the part with index number, or the segment of number parts.
func (s segment) describeFile(kind FileKind, number int) File {
	return File{Kind: kind, Audio: s.init.audio, Hash: s.stateHash, Offset: s.Mark.Offset, Number: number}
}

// availability is the result of the search for a file in a playlist.
type availability int

const (
	fileFound availability = iota
	fileAbsent
	// filePending means that a later playlist may have the file.
	filePending
	// fileHasOtherAudio and fileHasOtherState mean that a node with other frames before its segment, or of another release, has listed the file.
	fileHasOtherAudio
	fileHasOtherState
)

// findFile returns the pieces of file if the result is fileFound.
func (p *Playlist) findFile(file File) (pieces [][]byte, result availability) {
	for _, listed := range p.served {
		switch {
		case file.Kind == InitFile && listed.init.name == file.Hash:
			return [][]byte{listed.init.data}, fileFound
		case file.Kind == InitFile || listed.Mark.Offset != file.Offset:
		case listed.init.audio != file.Audio:
			return nil, fileHasOtherAudio
		case listed.stateHash != file.Hash:
			return nil, fileHasOtherState
		case file.Kind == PartFile && file.Number < len(listed.parts):
			return [][]byte{listed.parts[file.Number].data}, fileFound
		case file.Kind == SegmentFile && file.Number <= len(listed.parts):
			for _, next := range listed.parts[:file.Number] {
				if !next.isEmpty {
					pieces = append(pieces, next.data)
				}
			}
			return pieces, fileFound
		case listed.isComplete:
			return nil, fileAbsent
		default:
			return nil, filePending
		}
	}
	if !p.isEnded && (file.Kind == InitFile || file.Offset > p.getLastSegment().Mark.Offset) {
		return nil, filePending // Another node may have listed it a moment before this one has it.
	}
	return nil, fileAbsent
}

func (p *Playlist) hasAudio(name AudioName) bool {
	return slices.ContainsFunc(p.served, func(listed segment) bool { return listed.init.audio == name })
}
