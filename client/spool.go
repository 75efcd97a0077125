package client

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/covey-live/baton/protocol"
)

// Version 1 of a spool directory holds:
//
//	lock                     locked by the process that uses the directory
//	session.json             a spoolManifest, replaced atomically
//	POSITION.chunks          records, the first of which starts at the 20-digit POSITION
//	unacked-OFFSET-*.bin     the payload that a refused session left unacked; only the user deletes it
//
// A record is a chunk header whose offset is a position, the big-endian CRC-32C of that header, and
// the payload. Each record is synced before the next is written and before it is sent, so only the
// last record of the last file can be torn, and no node has seen it. Any other invalid record is
// corruption. A file is deleted only after the manifest shows that all of it is acked.
const (
	spoolVersion      = 1
	lockFileName      = "lock"
	manifestFileName  = "session.json"
	chunkFileFormat   = "%020d.chunks"
	recordHeaderBytes = protocol.ChunkHeaderBytes + 4
	// chunkFileBytes is the size at which the next file starts: 5.6 s of a 6 Mbps stream.
	chunkFileBytes = 4 << 20
)

type spoolManifest struct {
	Version int    `json:"version"`
	Stream  string `json:"stream"`
	sessionState
}

// spool is the chunkStore on disk. Its memory is 8 bytes per file.
type spool struct {
	directory, stream string
	lockFile          *os.File

	// These belong to appendChunk. A failed write or sync is never retried.
	writeFile      *os.File
	writeFileBytes int64
	writeError     error
	end            position

	mutex      sync.Mutex
	session    sessionState
	fileStarts []position
	// The next record of readFile starts at readPosition.
	readFile                    *os.File
	readFileStart, readPosition position
}

func openSpool(directory, stream string) (*spool, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lockFile, err := openLockedFile(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock the directory, which only one publisher may use: %w", err)
	}
	s := &spool{directory: directory, stream: stream, lockFile: lockFile}
	if err := s.recoverState(); err != nil {
		return nil, errors.Join(err, s.close(false))
	}
	return s, nil
}

func (s *spool) recoverState() error {
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		var start position
		if _, err := fmt.Sscanf(entry.Name(), chunkFileFormat, &start); err == nil && entry.Name() == fmt.Sprintf(chunkFileFormat, start) {
			s.fileStarts = append(s.fileStarts, start)
		}
	}
	switch err := s.loadManifest(); {
	case errors.Is(err, fs.ErrNotExist) && len(s.fileStarts) == 0:
		return errors.Join(s.writeManifest(), syncDirectory(filepath.Dir(filepath.Clean(s.directory))))
	case err != nil:
		return err
	}
	s.end = s.session.AckedPosition
	if len(s.fileStarts) == 0 {
		return nil
	}
	return s.recoverLastFile()
}

func (s *spool) loadManifest() error {
	data, err := os.ReadFile(filepath.Join(s.directory, manifestFileName))
	if err != nil {
		return err
	}
	var manifest spoolManifest
	switch err := json.Unmarshal(data, &manifest); {
	case err != nil:
		return fmt.Errorf("decode %s: %w", manifestFileName, err)
	case manifest.Version != spoolVersion:
		return fmt.Errorf("%s has version %d, expected %d", manifestFileName, manifest.Version, spoolVersion)
	case manifest.Stream != s.stream:
		return fmt.Errorf("it holds a session of stream %q, not %q", manifest.Stream, s.stream)
	}
	s.session = manifest.sessionState
	return nil
}

// recoverLastFile removes a torn record, and syncs the rest, which a killed process may not have.
func (s *spool) recoverLastFile() (err error) {
	s.end = s.fileStarts[len(s.fileStarts)-1]
	if s.writeFile, err = os.OpenFile(s.getFilePath(s.end), os.O_RDWR, 0); err != nil {
		return err
	}
	for reader := bufio.NewReader(s.writeFile); ; {
		chunk, err := readRecord(reader, s.end)
		if isError[*fs.PathError](err) {
			return err
		}
		if err != nil {
			break
		}
		s.end = chunk.End()
		s.writeFileBytes += recordHeaderBytes + int64(chunk.Length)
	}
	tail, err := io.ReadAll(io.NewSectionReader(s.writeFile, s.writeFileBytes, chunkFileBytes+protocol.MaxFrameBytes))
	if err != nil {
		return err
	}
	if s.end < s.session.AckedPosition || containsNextRecord(tail, s.end) {
		return fmt.Errorf("%s is corrupt at byte %d", s.writeFile.Name(), s.writeFileBytes)
	}
	return errors.Join(s.writeFile.Truncate(s.writeFileBytes), s.writeFile.Sync(), syncDirectory(s.directory))
}

// containsNextRecord reports whether the invalid record at the start of tail, whose position is
// start, has a successor. It was then synced, and is corrupt rather than torn.
func containsNextRecord(tail []byte, start position) bool {
	for length := 1; 2*recordHeaderBytes+length <= len(tail); length++ {
		if isRecordHeader(tail[recordHeaderBytes+length:], start+position(length)) {
			return true
		}
	}
	return false
}

func isRecordHeader(data []byte, start position) bool {
	return position(binary.BigEndian.Uint64(data)) == start &&
		binary.BigEndian.Uint32(data[protocol.ChunkHeaderBytes:]) == protocol.ComputeCRC(data[:protocol.ChunkHeaderBytes])
}

func encodeRecord(chunk protocol.Chunk) []byte {
	record := protocol.AppendChunkHeader(make([]byte, 0, recordHeaderBytes+len(chunk.Payload)), chunk.ChunkHeader)
	return append(binary.BigEndian.AppendUint32(record, protocol.ComputeCRC(record)), chunk.Payload...)
}

func readRecord(reader io.Reader, start position) (protocol.Chunk, error) {
	var encoded [recordHeaderBytes]byte
	if _, err := io.ReadFull(reader, encoded[:]); err != nil {
		return protocol.Chunk{}, err
	}
	if !isRecordHeader(encoded[:], start) {
		return protocol.Chunk{}, errors.New("invalid record header")
	}
	header, err := protocol.DecodeChunkHeader(encoded[:])
	if err != nil {
		return protocol.Chunk{}, err
	}
	chunk := protocol.Chunk{ChunkHeader: header, Payload: make([]byte, header.Length)}
	if _, err := io.ReadFull(reader, chunk.Payload); err != nil {
		return protocol.Chunk{}, err
	}
	return chunk, chunk.Verify()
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
	count, err := s.writeFile.WriteAt(encodeRecord(chunk), s.writeFileBytes)
	if err != nil {
		return err
	}
	s.writeFileBytes += int64(count)
	s.end = chunk.End()
	return s.writeFile.Sync()
}

// startFile first deletes the acked files, so the directory exceeds the unacked bytes of that
// moment by at most two files.
func (s *spool) startFile() (err error) {
	_ = s.writeFile.Close() // It is synced, or nil.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.deleteAckedFiles(); err != nil {
		return err
	}
	if s.writeFile, err = os.OpenFile(s.getFilePath(s.end), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	s.fileStarts, s.writeFileBytes = append(s.fileStarts, s.end), 0
	return syncDirectory(s.directory)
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
		if err := os.Remove(s.getFilePath(start)); err != nil {
			return err
		}
		// If only a later deletion survived a power loss, this file would look like the last one.
		if err := syncDirectory(s.directory); err != nil {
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

func (s *spool) readChunk(start position) (chunk protocol.Chunk, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findFile(start)
	if index < 0 {
		return chunk, fmt.Errorf("spool directory %q has no file for position %d", s.directory, start)
	}
	if fileStart := s.fileStarts[index]; s.readFile == nil || s.readFileStart != fileStart || s.readPosition > start {
		s.closeReadFile()
		if s.readFile, err = os.Open(s.getFilePath(fileStart)); err != nil {
			return chunk, err
		}
		s.readFileStart, s.readPosition = fileStart, fileStart
	}
	for s.readPosition <= start {
		if chunk, err = readRecord(s.readFile, s.readPosition); err != nil {
			return chunk, fmt.Errorf("read position %d of %s: %w", s.readPosition, s.readFile.Name(), err)
		}
		s.readPosition = chunk.End()
	}
	if chunk.Offset != start {
		return chunk, fmt.Errorf("no chunk of %s starts at position %d", s.readFile.Name(), start)
	}
	return chunk, nil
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
	return s.writeManifest()
}

func (s *spool) writeManifest() error {
	path := filepath.Join(s.directory, manifestFileName)
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = json.NewEncoder(file).Encode(spoolManifest{spoolVersion, s.stream, s.session})
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDirectory(s.directory)
}

func (s *spool) exportUnackedBytes() (path string, err error) {
	if s.session.AckedPosition == s.end {
		return "", nil
	}
	file, err := os.CreateTemp(s.directory, fmt.Sprintf("unacked-%d-*.bin", s.session.AckedOffset))
	if err != nil {
		return "", err
	}
	if err := errors.Join(s.copyUnackedBytes(file), file.Sync(), file.Close(), syncDirectory(s.directory)); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	s.releaseChunks(sessionState{AckedPosition: s.end})
	return file.Name(), nil
}

func (s *spool) copyUnackedBytes(output io.Writer) error {
	for start := s.session.AckedPosition; start < s.end; {
		chunk, err := s.readChunk(start)
		if err != nil {
			return err
		}
		if _, err := output.Write(chunk.Payload); err != nil {
			return err
		}
		start = chunk.End()
	}
	return nil
}

func (s *spool) close(isEnded bool) error {
	defer s.lockFile.Close()
	_ = s.writeFile.Close() // It is synced, or nil.
	s.closeReadFile()
	if !isEnded {
		return nil
	}
	s.end = s.session.AckedPosition // A record whose sync failed was never accepted.
	if err := s.deleteAckedFiles(); err != nil {
		return err
	}
	return os.Remove(filepath.Join(s.directory, manifestFileName))
}

func (s *spool) getFilePath(start position) string {
	return filepath.Join(s.directory, fmt.Sprintf(chunkFileFormat, start))
}

func syncDirectory(path string) error {
	if runtime.GOOS == "windows" { // It cannot sync a directory; NTFS journals the entries.
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
