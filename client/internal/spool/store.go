package spool

import (
	"fmt"
	"sort"
	"sync"

	"github.com/covey-live/baton/protocol"
)

// Position counts the payload bytes written to a Publisher. A chunk has a position from the
// moment it is written, but a stream offset only after the first Resume of its session.
type Position = protocol.Offset

// Session is what a Publisher needs to resume, apart from the unacked chunks.
type Session struct {
	ResumeToken string `json:"resume_token"`
	Attempt     uint32 `json:"attempt"`
	// HasResumed is set by the first Resume. From then on AckedPosition is at AckedOffset.
	HasResumed    bool            `json:"has_resumed"`
	AckedOffset   protocol.Offset `json:"acked_offset"`
	AckedPosition Position        `json:"acked_position"`
	// HasUnspooledChunks is set while chunks that the spool lacks may be sent.
	HasUnspooledChunks bool `json:"has_unspooled_chunks,omitempty"`
	// EndPosition, if not 0, ends the session once it is acked. Later chunks belong to the next one: a
	// process that stopped with HasUnspooledChunks may have sent other bytes at their offsets.
	EndPosition Position    `json:"end_position,omitempty"`
	Input       InputRecord `json:"input,omitzero"`
	// NewInputEnd is the end of the last chunk that began a new input of an idle Publisher. It cannot
	// lose or repeat a byte, so it is outside the manifest's CRC, and earlier releases may drop it.
	NewInputEnd Position `json:"new_input_end,omitempty"`
}

// Reset makes the next Hello request a new session, which starts with the unacked chunks.
func (s *Session) Reset() {
	*s = Session{Attempt: s.Attempt, AckedPosition: s.AckedPosition, HasUnspooledChunks: s.HasUnspooledChunks, Input: s.Input}
}

// diskQueue holds the chunks that have left memory.
type diskQueue interface {
	ReadChunk(start Position) (protocol.Chunk, error)
	// ReleaseChunks allows the queue to drop the chunks below session.AckedPosition.
	ReleaseChunks(session Session)
}

// Store holds the unacked chunks, whose Offset fields are positions. Each enters memory, and
// leaves it once it is acked or Disk has it. It is safe for concurrent use.
type Store struct {
	// Disk may be nil.
	Disk diskQueue

	mutex sync.Mutex
	// chunks are contiguous, and end with the last one written.
	chunks []protocol.Chunk
}

func (s *Store) AppendChunk(chunk protocol.Chunk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chunks = append(s.chunks, chunk)
}

func (s *Store) ReadChunk(start Position) (protocol.Chunk, error) {
	switch chunk, found := s.FindInMemory(start); {
	case found && chunk.Offset == start:
		return chunk, nil
	case s.Disk != nil:
		return s.Disk.ReadChunk(start)
	default:
		return protocol.Chunk{}, fmt.Errorf("no buffered chunk starts at position %d", start)
	}
}

// FindInMemory returns the first chunk in memory that starts at or after start.
func (s *Store) FindInMemory(start Position) (chunk protocol.Chunk, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.countChunksBelow(start); index < len(s.chunks) {
		return s.chunks[index], true
	}
	return protocol.Chunk{}, false
}

func (s *Store) CountMemoryBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.chunks) == 0 {
		return 0
	}
	return int64(s.chunks[len(s.chunks)-1].End() - s.chunks[0].Offset)
}

// ReleaseChunks tells Disk first, so that it knows of the ack before its next chunk skips any.
func (s *Store) ReleaseChunks(session Session) {
	if s.Disk != nil {
		s.Disk.ReleaseChunks(session)
	}
	s.DropFromMemory(session.AckedPosition)
}

func (s *Store) DropFromMemory(end Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := s.countChunksBelow(end)
	clear(s.chunks[:count])
	s.chunks = s.chunks[count:]
}

// LimitMemory drops the oldest chunks below end while memory has over maxBytes, and reports whether it did.
func (s *Store) LimitMemory(maxBytes int64, end Position) bool {
	oldest, found := s.FindInMemory(0)
	excessBytes := s.CountMemoryBytes() - maxBytes
	if !found || excessBytes <= 0 {
		return false
	}
	s.DropFromMemory(min(end, oldest.Offset+Position(excessBytes)))
	return true
}

func (s *Store) countChunksBelow(end Position) int {
	return sort.Search(len(s.chunks), func(index int) bool { return s.chunks[index].Offset >= end })
}

// InputRecord says that the chunks of a spool from Start on are a prefix of the first ByteCount bytes of a
// PublisherOptions.Input. It is the zero value for any other input.
type InputRecord struct {
	Start     Position `json:"start"`
	ByteCount int64    `json:"byte_count"`
	SHA256    string   `json:"sha256"`
	// HasGap is set if the stream may have more of the input than the spool knows.
	HasGap bool `json:"has_gap,omitempty"`
	// WasFinished is set if the file has grown since all of it was acked. It is outside the manifest's CRC, like NewInputEnd.
	WasFinished bool `json:"was_finished,omitempty"`
}

// HasAckedWholeInput reports whether the stream has all of the file that the session uploads.
func (s Session) HasAckedWholeInput() bool {
	return s.Input.ByteCount > 0 && s.AckedPosition >= s.Input.Start+Position(s.Input.ByteCount) && !s.HasUnspooledChunks
}
