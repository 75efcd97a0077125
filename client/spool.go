package client

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/covey-live/baton/protocol"
)

// Version 2 of a spool directory holds:
//
//	lock                  locked by the process that uses the directory
//	session.json          a spoolManifest, replaced atomically
//	watermark             the synced position and its CRC-32C, both big-endian; absent in version 1
//	POSITION.chunks       spoolRecords, the first of which starts at the 20-digit POSITION
//	unacked-*, damaged-*  the files of a SpoolExport; only the user deletes them
//
// Invariants:
//   - A record is synced before it is sent, and a file before the next one is created.
//   - The watermark, the file names and the records each give a lower bound of the synced position.
//     An invalid or missing record below the highest bound is damage. Any other is a torn write.
//   - A file is deleted only after the manifest shows that all of it is acked or exported.
const (
	spoolVersion      = 2
	lockFileName      = "lock"
	manifestFileName  = "session.json"
	watermarkFileName = "watermark"
	chunkFileFormat   = "%020d.chunks"
	// chunkFileBytes is the size at which the next file starts: 5.6 s of a 6 Mbps stream.
	chunkFileBytes = 4 << 20
)

// spool is the chunkStore on disk. Its memory is 8 bytes per file.
type spool struct {
	files                   fileSystem
	directory, stream       string
	lockFile, watermarkFile *os.File
	// metadataError, if set, allows only exportAndClose.
	metadataError error

	// These belong to appendChunk. A failed write is never retried.
	writeFileBytes int64
	writeError     error

	// syncSlot is a mutex that is held during a sync, and while appendChunk replaces writeFile.
	// A failed sync is never retried, because the kernel may have dropped the pages.
	syncSlot  chan struct{}
	writeFile *os.File
	syncError error

	mutex       sync.Mutex
	session     sessionState
	synced, end position
	fileStarts  []position
	// The record at byte readIndex of readFile starts at readPosition.
	readFile                    *os.File
	readIndex                   int64
	readFileStart, readPosition position
}

func (s *spool) appendChunk(chunk protocol.Chunk) error {
	if s.writeError == nil {
		if err := s.writeRecord(chunk); err != nil {
			s.writeError = fmt.Errorf("append to spool directory %q: %w", s.directory, err)
		}
	}
	return s.writeError
}

func (s *spool) writeRecord(chunk protocol.Chunk) error {
	if s.writeFile == nil || s.writeFileBytes >= chunkFileBytes {
		if err := s.startFile(); err != nil {
			return err
		}
	}
	synced, _ := s.getPositions()
	count, err := s.writeFile.WriteAt(encodeRecord(spoolRecord{chunk, chunk.Offset - synced}), s.writeFileBytes)
	if err != nil {
		return err
	}
	s.writeFileBytes += int64(count)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.end = chunk.End()
	return nil
}

func (s *spool) getPositions() (synced, end position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.synced, s.end
}

// syncChunks makes all appended chunks durable with one sync, and returns their end. It may run
// concurrently with every method except close.
func (s *spool) syncChunks() (position, error) {
	s.syncSlot <- struct{}{}
	defer func() { <-s.syncSlot }()
	synced, end := s.getPositions()
	if s.syncError != nil || synced == end {
		return synced, s.syncError
	}
	err := s.files.sync(s.writeFile)
	if err == nil {
		err = s.writeWatermark(end)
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
func (s *spool) startFile() (err error) {
	if _, err := s.syncChunks(); err != nil {
		return err
	}
	s.syncSlot <- struct{}{}
	defer func() { <-s.syncSlot }()
	_ = s.writeFile.Close() // It is synced, or nil.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A locked file does not delay the broadcast: the next call deletes it.
	if err := s.deleteAckedFiles(); err != nil && !isFileLocked(err) {
		return err
	}
	if s.writeFile, err = s.files.openFile(s.getFilePath(s.end), os.O_WRONLY|os.O_CREATE|os.O_EXCL); err != nil {
		return err
	}
	s.fileStarts, s.writeFileBytes = append(s.fileStarts, s.end), 0
	return s.files.syncDirectory(s.directory)
}

// deleteAckedFiles requires the mutex.
func (s *spool) deleteAckedFiles() error {
	ackedCount := max(s.findFile(s.session.AckedPosition), 0)
	if s.session.AckedPosition == s.end {
		ackedCount = len(s.fileStarts)
	}
	if ackedCount == 0 {
		return nil
	}
	if err := s.writeManifest(); err != nil {
		return err
	}
	if s.readFileStart <= s.fileStarts[ackedCount-1] { // Windows cannot delete an open file.
		s.closeReadFile()
	}
	for _, start := range s.fileStarts[:ackedCount] {
		if err := s.files.removeIfPresent(s.getFilePath(start)); err != nil {
			return err
		}
		s.fileStarts = s.fileStarts[1:]
	}
	return nil
}

// findFile returns the index of the file that contains target, or -1. It requires the mutex.
func (s *spool) findFile(target position) int {
	index, _ := slices.BinarySearch(s.fileStarts, target+1)
	return index - 1
}

func (s *spool) readChunk(start position) (protocol.Chunk, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findFile(start)
	if index < 0 {
		return protocol.Chunk{}, s.newDamageError(start)
	}
	if fileStart := s.fileStarts[index]; s.readFile == nil || s.readFileStart != fileStart || s.readPosition != start {
		if err := s.seekRecord(fileStart, start); err != nil {
			return protocol.Chunk{}, err
		}
	}
	record, err := readRecord(io.NewSectionReader(s.readFile, s.readIndex, recordHeaderBytes+protocol.MaxPayloadBytes), start)
	if isError[*os.PathError](err) {
		return protocol.Chunk{}, err
	} else if err != nil {
		return protocol.Chunk{}, s.newDamageError(start)
	}
	s.readPosition, s.readIndex = record.End(), s.readIndex+record.getSize()
	return record.Chunk, nil
}

// seekRecord sets readIndex to 0 if the file has no valid record at start, so that the read fails.
func (s *spool) seekRecord(fileStart, start position) (err error) {
	s.closeReadFile()
	if s.readFile, err = s.files.openFile(s.getFilePath(fileStart), os.O_RDONLY); errors.Is(err, os.ErrNotExist) {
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

func (s *spool) newDamageError(start position) error {
	return fmt.Errorf("%w: the chunk at position %d is corrupt, or its file in %q is truncated or missing", ErrSpoolDamaged, start, s.directory)
}

func (s *spool) closeReadFile() {
	_ = s.readFile.Close() // It is read-only, or nil.
	s.readFile = nil
}

func (s *spool) releaseChunks(session sessionState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.session = session
}

func (s *spool) saveSession(session sessionState) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.session = session
	return retryWhileLocked(s.writeManifest)
}

// close deletes the session if isFinished is set, which requires that every chunk is released.
func (s *spool) close(isFinished bool) error {
	defer s.closeFiles()
	if isFinished {
		return retryWhileLocked(s.deleteSession)
	}
	_, err := s.syncChunks()
	return err
}

// deleteSession leaves a valid spool after each step. It is idempotent.
func (s *spool) deleteSession() error {
	_ = s.writeFile.Close() // Its content is released.
	s.closeReadFile()
	if err := cmp.Or(s.deleteAckedFiles(), s.files.syncDirectory(s.directory)); err != nil {
		return err
	}
	if s.watermarkFile != nil {
		if err := errors.Join(s.writeWatermark(0), s.files.sync(s.watermarkFile), s.watermarkFile.Close()); err != nil {
			return err
		}
		s.watermarkFile = nil
	}
	if err := cmp.Or(s.files.removeIfPresent(s.getPath(manifestFileName)), s.files.syncDirectory(s.directory)); err != nil {
		return err
	}
	return s.files.removeIfPresent(s.getPath(watermarkFileName))
}

func (s *spool) closeFiles() {
	for _, file := range []*os.File{s.writeFile, s.readFile, s.watermarkFile} {
		_ = file.Close() // It may be nil or closed. Only a sync reports durability.
	}
	_ = closeLockedFile(s.lockFile) // The lock ends with the process at the latest.
}

func (s *spool) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *spool) getFilePath(start position) string {
	return s.getPath(fmt.Sprintf(chunkFileFormat, start))
}
