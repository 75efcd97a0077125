// Package spool holds the unacked chunks of a publisher: in memory (Store), and on disk across restarts
// (Spool), either before they are sent or behind that (WriteBehind).
package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/protocol"
)

// A spool directory holds:
//
//	lock                  locked by the process that uses the directory
//	session.json          a manifestContent, overwritten in place so that a full disk can take it
//	session.backup        a copy that is written first, and read if session.json is torn or corrupt; alone, it records a finished upload
//	watermark             the synced position and its CRC-32C, both big-endian; absent in version 1
//	acked                 the acks since the manifest was written; optional
//	calendar              a calendarContent; optional
//	times                 write times of version 3; ignored
//	POSITION.chunks       chunkRecords, the first of which starts at the 20-digit POSITION
//	unacked-*, damaged-*  the files of an Export; only the user deletes them
//	unacked-*.partial     a file that an Export is writing; the next process deletes it
//
// Invariants:
//   - A chunk is synced before it is sent, unless the manifest has HasUnspooledChunks or is missing.
//   - A file is synced up to the start of the next one before that is created. After a failure it may
//     have further records, which the next file repeats.
//   - The watermark, the file names and the records each give a lower bound of the synced position.
//     An invalid or missing record below the highest bound is damage. Any other is a torn write.
//   - A file is deleted only after the manifest shows that all of it is acked or exported.
const (
	lockFileName      = "lock"
	ManifestFileName  = "session.json"
	BackupFileName    = "session.backup"
	WatermarkFileName = "watermark"
	AckedFileName     = "acked"
	calendarFileName  = "calendar"
	timesFileName     = "times"
	chunkFileFormat   = "%020d.chunks"
	exportPrefix      = "unacked-"
	partialSuffix     = ".partial"
	damagedPrefix     = "damaged-"
	// ChunkFileBytes is the size at which the next file starts: 5.6 s of a 6 Mbps stream.
	ChunkFileBytes = 4 << 20
)

// ErrDamaged means that a file of a spool directory is corrupt, truncated or missing.
var ErrDamaged = errors.New("the spool is damaged")

// Spool is the diskQueue that outlives its process. Its memory is 8 bytes per file.
type Spool struct {
	files                   FileSystem
	directory, stream       string
	lockFile, watermarkFile *os.File
	// runLockFile is set by createRunSpool.
	runLockFile *os.File
	// ackedFile belongs to WriteAckedFile.
	ackedFile *os.File
	// MetadataError, if set, allows only ExportAndClose.
	MetadataError error

	// isUpload makes a failure to write the manifest or its backup final: without them, a repetition would store the file again.
	isUpload bool

	// HasGap reports that the previous process stopped with HasUnspooledChunks.
	HasGap bool

	// readCalendar is time.Now, except in tests.
	readCalendar func() time.Time

	// writeFileBytes belongs to AppendChunk.
	writeFileBytes int64

	// syncSlot is a mutex that is held during a sync, and while AppendChunk replaces writeFile.
	// A failed sync is never repeated on its file, because the kernel may have dropped the pages.
	syncSlot  chan struct{}
	writeFile *os.File
	syncError error

	mutex       sync.Mutex
	session     Session
	calendar    calendar
	synced, end Position
	fileStarts  []Position
	// writeError is that of an append or of the manifest. Like syncError, it lasts until DiscardUnsynced.
	writeError error
	// hasManifest is set while the directory has the manifest that this process wrote.
	hasManifest bool
	manifestCRC uint32
	// The record at byte readIndex of readFile starts at readPosition.
	readFile                    *os.File
	readIndex                   int64
	readFileStart, readPosition Position
}

// AppendChunk takes the chunk after the previous one, or a later one if all before it are released. One call
// may run concurrently with one call of ReadChunk or ReleaseChunks.
func (s *Spool) AppendChunk(chunk protocol.Chunk) error {
	err := s.GetWriteError()
	if err != nil {
		return err
	}
	err = s.writeRecord(chunk)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.writeError = fmt.Errorf("append to spool directory %q: %w", s.directory, err)
	}
	return s.writeError
}

func (s *Spool) GetWriteError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeError
}

// DiscardUnsynced clears the errors. The next chunk starts a file at the synced position, or later.
// It must not run concurrently with AppendChunk.
func (s *Spool) DiscardUnsynced() {
	s.syncSlot <- struct{}{}
	defer func() { <-s.syncSlot }()
	_ = s.writeFile.Close() // What is not synced is written again.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeFile, s.end, s.writeError, s.syncError = nil, s.synced, nil, nil
}

func (s *Spool) writeRecord(chunk protocol.Chunk) error {
	if _, end := s.GetPositions(); s.writeFile == nil || s.writeFileBytes >= ChunkFileBytes || chunk.Offset != end {
		err := s.startFile(chunk.Offset)
		if err != nil {
			return err
		}
	}
	s.mutex.Lock()
	synced := s.synced
	chunk.Time = s.calendar.convertToCalendar(chunk.Offset, chunk.Time, s.readCalendar())
	var changed calendarContent
	if s.calendar.markSaved() {
		changed = s.calendar.exportOffsets(s.session.AckedPosition)
	}
	s.mutex.Unlock()
	if changed.Offsets != nil {
		s.saveCalendar(changed)
	}
	encoded := encodeRecord(chunkRecord{chunk, chunk.Offset - synced})
	err := s.files.Write(s.writeFile, encoded, s.writeFileBytes)
	if err != nil {
		return err
	}
	s.writeFileBytes += int64(len(encoded))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.end = chunk.End()
	return nil
}

func (s *Spool) GetPositions() (synced, end Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.synced, s.end
}

// SyncChunks makes all appended chunks durable with one sync, and returns their end. It may run
// concurrently with every method except Close.
func (s *Spool) SyncChunks() (Position, error) {
	s.syncSlot <- struct{}{}
	defer func() { <-s.syncSlot }()
	synced, end := s.GetPositions()
	if s.syncError != nil || synced == end {
		return synced, s.syncError
	}
	err := s.files.Sync(s.writeFile)
	if err == nil {
		err = s.saveWatermark(end)
	}
	if err != nil {
		s.syncError = fmt.Errorf("sync spool directory %q: %w", s.directory, err)
		return synced, s.syncError
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.synced = end
	return end, nil
}

// startFile first deletes the acked files, so the directory exceeds the unacked bytes of that
// moment by at most two files.
func (s *Spool) startFile(start Position) (err error) {
	_, err = s.SyncChunks()
	if err != nil {
		return err
	}
	s.syncSlot <- struct{}{}
	defer func() { <-s.syncSlot }()
	_ = s.writeFile.Close() // It is synced, or nil.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.synced, s.end = start, start
	// A locked file does not delay the broadcast: the next call deletes it.
	err = s.deleteAckedFiles()
	if err != nil && !isFileLocked(err) {
		return err
	}
	// A file with this name has no synced record.
	s.writeFile, err = s.files.openFile(s.getFilePath(start), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	s.writeFileBytes = 0
	if !slices.Contains(s.fileStarts, start) {
		s.fileStarts = append(s.fileStarts, start)
	}
	return s.files.syncDirectory(s.directory)
}

// deleteAckedFiles requires the mutex.
func (s *Spool) deleteAckedFiles() error {
	ackedCount := max(s.findFile(s.session.AckedPosition), 0)
	if s.session.AckedPosition >= s.end {
		ackedCount = len(s.fileStarts)
	}
	if ackedCount == 0 {
		return nil
	}
	err := s.updateManifest()
	if err != nil {
		return err
	}
	if s.readFileStart <= s.fileStarts[ackedCount-1] { // Windows cannot delete an open file.
		s.closeReadFile()
	}
	for _, start := range s.fileStarts[:ackedCount] {
		err := s.files.removeIfPresent(s.getFilePath(start))
		if err != nil {
			return err
		}
		s.fileStarts = s.fileStarts[1:]
	}
	return nil
}

// findFile returns the index of the file that contains target, or -1. It requires the mutex.
func (s *Spool) findFile(target Position) int {
	index, _ := slices.BinarySearch(s.fileStarts, target+1)
	return index - 1
}

func (s *Spool) ReadChunk(start Position) (protocol.Chunk, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findFile(start)
	if index < 0 {
		return protocol.Chunk{}, s.newDamageError(start)
	}
	if fileStart := s.fileStarts[index]; s.readFile == nil || s.readFileStart != fileStart || s.readPosition != start {
		err := s.seekRecord(fileStart, start)
		if err != nil {
			return protocol.Chunk{}, markDamage(err)
		}
	}
	record, err := readRecord(io.NewSectionReader(s.readFile, s.readIndex, MaxRecordHeaderBytes+protocol.MaxPayloadBytes), start)
	if _, isPathError := errors.AsType[*os.PathError](err); isPathError {
		return protocol.Chunk{}, markDamage(err)
	} else if err != nil {
		return protocol.Chunk{}, s.newDamageError(start)
	}
	s.readPosition, s.readIndex = record.End(), s.readIndex+record.getSize()
	record.Time = s.calendar.convertToClock(start, record.Time)
	return record.Chunk, nil
}

// FindOldestWriteTime returns the result of clock.Read for the first unacked chunk, or for now if that is unknown.
func (s *Spool) FindOldestWriteTime() time.Time {
	oldest, err := s.ReadChunk(s.session.AckedPosition)
	if err != nil || oldest.Time == 0 { // The attempt to send the chunk reports the error.
		return clock.Read()
	}
	return s.calendar.clock.ConvertMilliseconds(oldest.Time)
}

// seekRecord sets readIndex to 0 if the file has no valid record at start, so that the read fails.
func (s *Spool) seekRecord(fileStart, start Position) (err error) {
	s.closeReadFile()
	s.readFile, err = s.files.openFile(s.getFilePath(fileStart), os.O_RDONLY)
	if errors.Is(err, os.ErrNotExist) {
		return s.newDamageError(start)
	}
	s.readFileStart, s.readPosition, s.readIndex = fileStart, start, 0
	if err != nil || start == fileStart {
		return err
	}
	content, err := io.ReadAll(s.readFile)
	for index, record := range scanRecords(content, fileStart) {
		if record.Offset == start {
			s.readIndex = index
			return nil
		}
	}
	return err
}

// markDamage wraps ErrDamaged around the error of a medium that cannot be read.
func markDamage(err error) error {
	failed, isFound := errors.AsType[*os.PathError](err)
	if errors.Is(err, syscall.EIO) || isFound && failed.Op == "read" && !isFileLocked(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func (s *Spool) newDamageError(start Position) error {
	return fmt.Errorf("%w: the chunk at position %d is corrupt, or its file in %q is truncated or missing", ErrDamaged, start, s.directory)
}

func (s *Spool) closeReadFile() {
	_ = s.readFile.Close() // It is read-only, or nil.
	s.readFile = nil
}

func (s *Spool) ReleaseChunks(session Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.session = session
}

func (s *Spool) SaveSession(session Session) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.session = session
	return retryWhileLocked(s.updateManifest)
}

// Close deletes the session if isFinished is set, which requires that every chunk is released.
func (s *Spool) Close(isFinished bool) error {
	defer s.CloseFiles()
	if isFinished {
		return retryWhileLocked(s.deleteSession)
	}
	_, err := s.SyncChunks()
	return err
}

// deleteSession needs no free space, and is idempotent.
func (s *Spool) deleteSession() error {
	_ = s.writeFile.Close() // Its content is released.
	s.closeReadFile()
	err := cmp.Or(s.deleteAckedFiles(), s.files.syncDirectory(s.directory))
	if err != nil {
		return err
	}
	if s.watermarkFile != nil {
		// A full disk may refuse this. It only keeps a crash before the last removal from looking like damage.
		_ = errors.Join(s.saveWatermark(0), s.watermarkFile.Close())
		s.watermarkFile = nil
	}
	_ = s.ackedFile.Close() // Windows cannot delete an open file.
	err = cmp.Or(s.files.removeIfPresent(s.getPath(timesFileName)), s.files.removeIfPresent(s.getPath(calendarFileName)),
		s.files.removeIfPresent(s.getPath(AckedFileName)), s.removeManifest())
	if err != nil {
		return err
	}
	err = s.files.removeIfPresent(s.getPath(WatermarkFileName))
	if err != nil || s.session.HasAckedWholeInput() {
		return err // The backup stays for loadFinishedUpload.
	}
	return s.files.removeIfPresent(s.getPath(BackupFileName))
}

func (s *Spool) CloseFiles() {
	for _, file := range []*os.File{s.writeFile, s.readFile, s.watermarkFile, s.ackedFile} {
		_ = file.Close() // It may be nil or closed. Only a sync reports durability.
	}
	_ = closeLockedFile(s.lockFile) // The lock ends with the process at the latest.
	if s.runLockFile != nil {
		_ = closeLockedFile(s.runLockFile)
	}
}

func (s *Spool) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *Spool) getFilePath(start Position) string {
	return s.getPath(fmt.Sprintf(chunkFileFormat, start))
}

// GetSession returns the state that was last recovered, saved or released.
func (s *Spool) GetSession() Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.session
}

// GetClock returns the clock of the Time of each chunk that is appended or read.
func (s *Spool) GetClock() clock.WriteClock { return s.calendar.clock }
