package repair

import (
	"errors"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// readableEndStore counts the chunks behind a persistent read error as missing, so that repair replaces them.
type readableEndStore struct{ env.ChunkStore }

func (s readableEndStore) FindEnd(key record.SegmentKey, start protocol.Offset, verify bool, done func(protocol.Offset, error)) {
	s.ChunkStore.FindEnd(key, start, verify, func(end protocol.Offset, err error) {
		if errors.Is(err, env.ErrPersistentReadError) {
			err = nil
		}
		done(end, err)
	})
}
