package client

import (
	"cmp"
	"fmt"
	"slices"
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
}

// reset makes the next Hello request a new session, which starts with the unacked chunks.
func (s *sessionState) reset() { *s = sessionState{Attempt: s.Attempt, AckedPosition: s.AckedPosition} }

// isSessionRefused reports whether err means that the session can never resume.
func isSessionRefused(err error) bool {
	code := protocol.GetCode(err)
	return code == protocol.CodeSessionReplaced || code == protocol.CodeStreamEnded
}

// chunkStore holds the unacked chunks, whose Offset fields are positions. One appendChunk call
// may run concurrently with one call of the other methods.
type chunkStore interface {
	appendChunk(chunk protocol.Chunk) error
	// saveSession returns once session is as durable as the store.
	saveSession(session sessionState) error
	readChunk(start position) (protocol.Chunk, error)
	// releaseChunks allows the store to drop the chunks below session.AckedPosition.
	releaseChunks(session sessionState)
}

type memoryStore struct {
	mutex  sync.Mutex
	chunks []protocol.Chunk
}

func (s *memoryStore) appendChunk(chunk protocol.Chunk) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chunks = append(s.chunks, chunk)
	return nil
}

func (s *memoryStore) readChunk(start position) (protocol.Chunk, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, found := s.findChunk(start)
	if !found {
		return protocol.Chunk{}, fmt.Errorf("no buffered chunk starts at position %d", start)
	}
	return s.chunks[index], nil
}

func (s *memoryStore) releaseChunks(session sessionState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, _ := s.findChunk(session.AckedPosition)
	clear(s.chunks[:index])
	s.chunks = s.chunks[index:]
}

func (s *memoryStore) findChunk(start position) (index int, found bool) {
	return slices.BinarySearchFunc(s.chunks, start, func(chunk protocol.Chunk, start position) int { return cmp.Compare(chunk.Offset, start) })
}

func (s *memoryStore) saveSession(sessionState) error { return nil }
