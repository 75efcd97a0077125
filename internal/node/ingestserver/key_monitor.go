package ingestserver

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

// keyCheckInterval costs a node with 670 standby connections 22 quorum reads per second.
const keyCheckInterval = 30 * time.Second

// keyRetryInterval replaces keyCheckInterval after a check that reached no quorum.
const keyRetryInterval = 5 * time.Second

// keyMonitor finds out that the stream key of a connection without a session was reset. A standby must
// answer at once, and without a quorum, so it neither waits for a check nor reports one that failed.
type keyMonitor struct {
	generation uint64
	checkedAt  time.Time
	// failure gets the result of the last check, unless that is nil.
	failure chan error
}

// pollKey returns the revocation that an earlier check of generation has found, and starts a check if one is due.
func (m *keyMonitor) pollKey(generation uint64, startCheck func(done func(error))) error {
	isSameKey := generation == m.generation
	if isSameKey && len(m.failure) > 0 {
		err := <-m.failure
		if protocol.GetCode(err) == protocol.CodeTokenRevoked {
			return err
		}
		m.checkedAt = m.checkedAt.Add(keyRetryInterval - keyCheckInterval)
	}
	if generation == 0 || isSameKey && time.Since(m.checkedAt) < keyCheckInterval {
		return nil
	}
	failure := make(chan error, 1)
	*m = keyMonitor{generation: generation, checkedAt: time.Now(), failure: failure}
	startCheck(func(err error) {
		if err != nil {
			failure <- err
		}
	})
	return nil
}
