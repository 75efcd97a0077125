package read

import (
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// gappedStore lacks the header of the chunk at missingOffset.
type gappedStore struct {
	env.ChunkStore
	missingOffset protocol.Offset
}

func (s gappedStore) ReadHeaders(key record.SegmentKey, from, end protocol.Offset, maxCount int, done func([]protocol.ChunkHeader, error)) {
	if from <= s.missingOffset {
		end = min(end, s.missingOffset)
	}
	s.ChunkStore.ReadHeaders(key, from, end, maxCount, done)
}

// HideHeader makes this node's scans of headers stop before the chunk at offset, as a corrupt header does.
func (s *Service) HideHeader(offset protocol.Offset) {
	s.dependencies.Chunks = gappedStore{s.dependencies.Chunks, offset}
}
