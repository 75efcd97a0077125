package demux

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	// maxPrefixBytes of NAL units without a slice wait for the next picture. Of more, only the parameter sets are kept.
	maxPrefixBytes = 256 << 10
	// maxPESStarts is the number of timestamps that are kept for one picture: its first one, and the latest.
	maxPESStarts = 8
)

// pictureScanner delimits the pictures of H.264 and H.265 by their NAL headers. Its indexes are those of pesPacket.data.
type pictureScanner struct {
	// hasPictureStart is false while the data is the rest of a picture that started before the input.
	hasPictureStart bool
	// searchIndex is where the search for the next start code continues, and headerIndex where the last PES packet starts.
	searchIndex, headerIndex int
	// sliceIndex is that of the picture's first slice. nextIndex, if not 0, is that of units after a slice that usually precede a picture.
	sliceIndex, nextIndex int
	// starts are the PES packets whose timestamp no picture has taken.
	starts []pesStart
}

// pesStart is a PES packet with a timestamp. Its data is [index, endIndex).
type pesStart struct {
	timestamp
	index, endIndex int
}

// startPicturePacket precedes the addition of data, the payload of a packet that may have a PES header.
func (d *Demuxer) startPicturePacket(t *track, next timestamp, hasHeader bool, data []byte) {
	pes, scanner := &t.pes, &t.pes.pictures
	followsEnd := ((hasHeader || pes.hasEnded) && pes.isOpen) || (len(pes.data) == 0 && t.hasKeyframe)
	if (hasHeader || followsEnd) && len(data) > 0 {
		role, startsUnit := findFirstRole(t.entry.Codec, data)
		t.splitsFrames = t.splitsFrames || !startsUnit || (followsEnd && !role.StartsPicture())
	}
	if !hasHeader {
		return
	}
	if !pes.isOpen && len(pes.data) > maxPrefixBytes {
		d.cutPicture(t, len(pes.data))
	}
	scanner.headerIndex = len(pes.data)
	if count := len(scanner.starts); count > 0 {
		scanner.starts[count-1].endIndex = min(scanner.starts[count-1].endIndex, len(pes.data))
	}
	if len(scanner.starts) == maxPESStarts {
		scanner.starts = slices.Delete(scanner.starts, 1, 2)
	}
	if next.isPresent {
		pes.hasStarted, scanner.starts = true, append(scanner.starts, pesStart{next, len(pes.data), math.MaxInt})
	}
}

// findFirstRole returns the role of the NAL unit whose start code data starts with.
func findFirstRole(codec mpegts.Codec, data []byte) (role mpegts.UnitRole, found bool) {
	rest := bytes.TrimLeft(data, "\x00")
	if len(data)-len(rest) < 2 || len(rest) == 0 || rest[0] != 1 {
		return mpegts.RoleIncomplete, false
	}
	return mpegts.FindUnitRole(codec, rest[1:]), true
}

// findPictures queues each picture whose successor has started.
func (d *Demuxer) findPictures(t *track) {
	pes, scanner := &t.pes, &t.pes.pictures
	for d.err == nil {
		distance := bytes.Index(pes.data[scanner.searchIndex:], mpegts.StartCode)
		if distance < 0 {
			scanner.searchIndex = max(scanner.searchIndex, len(pes.data)-len(mpegts.StartCode)+1)
			return
		}
		scanner.searchIndex += distance
		role := mpegts.FindUnitRole(t.entry.Codec, pes.data[scanner.searchIndex+len(mpegts.StartCode):])
		if role == mpegts.RoleIncomplete {
			return
		}
		unitIndex := scanner.searchIndex
		if unitIndex > 0 && pes.data[unitIndex-1] == 0 {
			unitIndex--
		}
		scanner.searchIndex += len(mpegts.StartCode)
		switch {
		case pes.isOpen && (role == mpegts.RoleDelimiter || role == mpegts.RoleFirstSlice):
			endIndex := cmp.Or(scanner.nextIndex, unitIndex)
			t.splitsFrames = t.splitsFrames || scanner.headerIndex < endIndex
			d.cutPicture(t, endIndex)
			unitIndex -= endIndex
		case !scanner.hasPictureStart && role.StartsPicture():
			pes.skipBytes(unitIndex)
			scanner.hasPictureStart, unitIndex = true, 0
		}
		switch {
		case !scanner.hasPictureStart:
		case role == mpegts.RolePrefix && pes.isOpen:
			scanner.nextIndex = cmp.Or(scanner.nextIndex, unitIndex)
		case role != mpegts.RoleFirstSlice && role != mpegts.RoleLaterSlice:
		case pes.isOpen:
			scanner.nextIndex = 0
		default:
			pes.isOpen, pes.markCount, scanner.sliceIndex = true, d.markCount, unitIndex
		}
	}
}

// cutPicture queues the picture that ends at endIndex, and removes its bytes.
func (d *Demuxer) cutPicture(t *track, endIndex int) {
	pes, scanner := &t.pes, &t.pes.pictures
	var frame Frame
	stamp := scanner.takeTimestamp(endIndex, len(pes.data))
	if pes.isOpen {
		_, slice, _ := bytes.Cut(pes.data[scanner.sliceIndex:], mpegts.StartCode)
		t.times.hasBFrames = t.times.hasBFrames || mpegts.IsBidirectionalSlice(t.entry.Codec, slice)
		frame = d.startFrame(t, stamp)
	}
	d.setError(d.parseVideo(t, frame, slices.Clone(pes.data[:endIndex]), stamp.isRandomAccess))
	pes.skipBytes(endIndex)
	pes.isOpen, scanner.sliceIndex, scanner.nextIndex = false, 0, 0
}

func (p *pesPacket) skipBytes(count int) {
	p.removeBytes(count)
	p.pictures.searchIndex, p.pictures.headerIndex = max(p.pictures.searchIndex-count, 0), p.pictures.headerIndex-count
	for index := range p.pictures.starts {
		p.pictures.starts[index].index -= count
		p.pictures.starts[index].endIndex -= count
	}
}

// takeTimestamp returns that of the picture before endIndex. A timestamp belongs to the first picture that starts in its PES
// packet. If none does, it belongs to the picture whose first slice is there, as some muxers separate the parameter sets.
// A start code may have taken one zero from the previous PES packet.
func (s *pictureScanner) takeTimestamp(endIndex, byteCount int) (stamp timestamp) {
	remaining := s.starts[:0]
	for _, start := range s.starts {
		switch {
		case start.index <= 0 || (start.index == 1 && !stamp.isPresent) || (start.index <= s.sliceIndex+1 && min(start.endIndex, byteCount) <= endIndex+1):
			stamp = start.timestamp
		case min(start.endIndex, byteCount) > endIndex || start.index >= endIndex:
			remaining = append(remaining, start)
		}
	}
	s.starts = remaining
	return stamp
}
