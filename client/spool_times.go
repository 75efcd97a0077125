package client

import (
	"encoding/binary"
	"os"
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	timesFileVersion = 1
	// maxSpooledTimes entries fit in one block. The file omits later ones.
	maxSpooledTimes = 240
	// maxSpooledAge rejects a time from a calendar that was not yet set.
	maxSpooledAge = 30 * 24 * time.Hour
)

// spooledTime is the write time of a timeMark. Only the calendar continues across a reboot.
type spooledTime struct {
	Start            position
	UnixMilliseconds int64
	FollowsPause     bool
}

// timesFile is the content of the file times, big-endian and followed by its CRC-32C. Unused entries are zero.
type timesFile struct {
	Version uint8
	Times   [maxSpooledTimes]spooledTime
}

func (f *timesFile) encodeContent() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, f) // Its size is fixed.
	return binary.BigEndian.AppendUint32(encoded, protocol.ComputeCRC(encoded))
}

// loadWriteTimes ignores a file that is missing or corrupt: its chunks are then dated by their arrival.
func (s *spool) loadWriteTimes() {
	var file timesFile
	content, _ := s.files.readFile(s.getPath(timesFileName))
	if _, err := binary.Decode(content, binary.BigEndian, &file); err != nil || file.Version != timesFileVersion || !slices.Equal(content, file.encodeContent()) {
		return
	}
	for _, stored := range file.Times {
		if age := time.Since(time.UnixMilli(stored.UnixMilliseconds)); stored.Start < s.end && age >= 0 && age <= maxSpooledAge && stored.UnixMilliseconds != 0 {
			s.timeline.marks = append(s.timeline.marks, timeMark{start: stored.Start, writtenAt: readClock().Add(-age), followsPause: stored.FollowsPause})
		}
	}
	s.recoveredMarks = slices.Clone(s.timeline.marks)
}

// estimateBacklogAge returns the age of the first unacked chunk: that of its file, plus the media time that
// follows it there. It returns 0 if the file cannot be read, which readChunk reports.
func (s *spool) estimateBacklogAge() time.Duration {
	acked := s.session.AckedPosition
	index, _ := slices.BinarySearch(s.fileStarts, acked+1)
	if index == 0 {
		return 0
	}
	start := s.fileStarts[index-1]
	info, err := os.Stat(s.getFilePath(start))
	if err != nil {
		return 0
	}
	content, _ := s.files.readFile(s.getFilePath(start))
	age, previous := time.Since(info.ModTime()), time.Duration(0)
	for _, record := range scanRecords(content, start) {
		if record.Offset > acked && previous != 0 && record.Flags&protocol.FlagDiscontinuity == 0 {
			age += record.Timestamp - previous
		}
		previous = record.Timestamp
	}
	if age > maxSpooledAge {
		return 0
	}
	return max(age, 0)
}

// recordWriteTime belongs to appendChunk. It ignores errors, because they lose no chunk.
func (s *spool) recordWriteTime(header protocol.ChunkHeader) {
	s.mutex.Lock()
	acked := s.session.AckedPosition
	s.mutex.Unlock()
	previous := s.timeline.getLastMark()
	s.timeline.blockedDuration += time.Duration(s.blockedDuration.Swap(0))
	if s.timeline.addChunk(header, readClock(), acked); s.timeline.getLastMark() == previous {
		return
	}
	file := timesFile{Version: timesFileVersion}
	for index, mark := range s.timeline.marks[:min(len(s.timeline.marks), maxSpooledTimes)] {
		file.Times[index] = spooledTime{mark.start, time.Now().Add(-measureAge(mark.writtenAt)).UnixMilli(), mark.followsPause}
	}
	s.accessTimesFile(func(opened *os.File) error { return s.files.write(opened, file.encodeContent(), 0) })
	s.hasUnsyncedTimes.Store(true)
}

func (s *spool) accessTimesFile(operation func(*os.File) error) {
	if opened, err := s.files.open(s.getPath(timesFileName), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = operation(opened), opened.Close() // The file is optional.
	}
}
