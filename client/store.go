package client

import (
	"fmt"
	"sort"
	"sync"

	"github.com/covey-live/baton/protocol"
)

// position counts the payload bytes written to a Publisher. A chunk has a position from the
// moment it is written, but a stream offset only after the first Resume of its session.
type position = protocol.Offset

// sessionState is what a Publisher needs to resume, apart from the unacked chunks.
type sessionState struct {
	ResumeToken string `json:"resume_token"`
	Attempt     uint32 `json:"attempt"`
	// HasResumed is set by the first Resume. From then on AckedPosition is at AckedOffset.
	HasResumed    bool            `json:"has_resumed"`
	AckedOffset   protocol.Offset `json:"acked_offset"`
	AckedPosition position        `json:"acked_position"`
	// HasUnspooledChunks is set while chunks that the spool lacks may be sent.
	HasUnspooledChunks bool `json:"has_unspooled_chunks,omitempty"`
	// EndPosition, if not 0, ends the session once it is acked. Later chunks belong to the next one: a
	// process that stopped with HasUnspooledChunks may have sent other bytes at their offsets.
	EndPosition position    `json:"end_position,omitempty"`
	Input       inputRecord `json:"input,omitzero"`
	// NewInputEnd is the end of the last chunk that began a new input of an idle Publisher. It cannot
	// lose or repeat a byte, so it is outside the manifest's CRC, and earlier releases may drop it.
	NewInputEnd position `json:"new_input_end,omitempty"`
}

// reset makes the next Hello request a new session, which starts with the unacked chunks.
func (s *sessionState) reset() {
	*s = sessionState{Attempt: s.Attempt, AckedPosition: s.AckedPosition, HasUnspooledChunks: s.HasUnspooledChunks, Input: s.Input}
}

// isSessionRefused reports whether err means that the session can never resume.
func isSessionRefused(err error) bool {
	code := protocol.GetCode(err)
	return code == protocol.CodeSessionReplaced || code == protocol.CodeStreamEnded
}

// diskQueue holds chunks on disk. One appendChunk call may run concurrently with one call of the other methods.
type diskQueue interface {
	// appendChunk takes the chunk after the previous one, or a later one if all before it are released.
	appendChunk(chunk protocol.Chunk) error
	readChunk(start position) (protocol.Chunk, error)
	// releaseChunks allows the queue to drop the chunks below session.AckedPosition.
	releaseChunks(session sessionState)
}

// chunkStore holds the unacked chunks, whose Offset fields are positions. Each enters memory, and
// leaves it once it is acked or disk has it. It is safe for concurrent use.
type chunkStore struct {
	// disk may be nil.
	disk diskQueue

	mutex sync.Mutex
	// chunks are contiguous, and end with the last one written.
	chunks []protocol.Chunk
}

func (s *chunkStore) appendChunk(chunk protocol.Chunk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chunks = append(s.chunks, chunk)
}

func (s *chunkStore) readChunk(start position) (protocol.Chunk, error) {
	switch chunk, found := s.findInMemory(start); {
	case found && chunk.Offset == start:
		return chunk, nil
	case s.disk != nil:
		return s.disk.readChunk(start)
	default:
		return protocol.Chunk{}, fmt.Errorf("no buffered chunk starts at position %d", start)
	}
}

// findInMemory returns the first chunk in memory that starts at or after start.
func (s *chunkStore) findInMemory(start position) (chunk protocol.Chunk, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.countChunksBelow(start); index < len(s.chunks) {
		return s.chunks[index], true
	}
	return protocol.Chunk{}, false
}

func (s *chunkStore) countMemoryBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.chunks) == 0 {
		return 0
	}
	return int64(s.chunks[len(s.chunks)-1].End() - s.chunks[0].Offset)
}

// releaseChunks tells disk first, so that it knows of the ack before its next chunk skips any.
func (s *chunkStore) releaseChunks(session sessionState) {
	if s.disk != nil {
		s.disk.releaseChunks(session)
	}
	s.dropFromMemory(session.AckedPosition)
}

func (s *chunkStore) dropFromMemory(end position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := s.countChunksBelow(end)
	clear(s.chunks[:count])
	s.chunks = s.chunks[count:]
}

func (s *chunkStore) countChunksBelow(end position) int {
	return sort.Search(len(s.chunks), func(index int) bool { return s.chunks[index].Offset >= end })
}
