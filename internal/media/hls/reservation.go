package hls

import (
	"context"
	"sync"

	"github.com/covey-live/baton/internal/serverkit/budget"
)

// reservations admits the text of the playlists that are being sent. Replies with one Selection
// share their pages, and therefore one reservation.
type reservations struct {
	memory      *budget.Budget
	mutex       sync.Mutex
	bySelection map[Selection]*reservation
}

type reservation struct {
	holderCount int
	acquireOnce func() (release func(), err error)
}

// ReserveText admits a reply with byteCount bytes of the playlist of selection, until release is called.
func (s *Service) ReserveText(selection Selection, byteCount int) (release func(), err error) {
	if selection.Kind == Live {
		return func() {}, nil
	}
	r := &s.reservations
	r.mutex.Lock()
	held := r.bySelection[selection]
	if held == nil {
		held = &reservation{acquireOnce: sync.OnceValues(func() (func(), error) {
			ctx, cancel := context.WithTimeout(context.Background(), budget.QueueTimeout)
			defer cancel()
			return r.memory.AcquireUnits(ctx, min(byteCount, maxTextBytes), float64(byteCount))
		})}
		r.bySelection[selection] = held
	}
	held.holderCount++
	r.mutex.Unlock()

	releaseMemory, acquireErr := held.acquireOnce()
	release = func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		held.holderCount--
		if held.holderCount == 0 {
			delete(r.bySelection, selection)
			if acquireErr == nil {
				releaseMemory()
			}
		}
	}
	if acquireErr != nil {
		release()
		return nil, errTooManyReplays
	}
	return release, nil
}
