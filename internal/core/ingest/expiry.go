package ingest

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// leaseDuration is how long a replica waits for its segment's owner before it seals.
	leaseDuration  = 5 * time.Second
	expiryInterval = 500 * time.Millisecond
	// expiryRetryDelay, doubled at most by jitter, paces the retries for a blocked segment.
	expiryRetryDelay = time.Second
	// maxConcurrentExpiries keeps the cleanup after an outage from competing with takeovers.
	maxConcurrentExpiries = 256
)

func (s *Service) expireLeases() {
	if s.env.IsRecovering(liveOwnerAge) {
		return
	}
	timeout := leaseDuration + s.env.ReplyMargin
	if s.env.ShouldYield(s.env.Now()) { // The encoder's own takeover, or the renewal, may be in a queue.
		timeout = leaseDuration + env.MaxYieldDuration
	}
	for _, key := range s.replica.ListExpiredSegments(timeout) {
		if len(s.expiring) < maxConcurrentExpiries && !s.expiring[key] {
			s.expireLease(key)
		}
	}
}

// expireLease releases a segment once a chosen record has closed it, and has one chosen if needed.
func (s *Service) expireLease(key record.SegmentKey) {
	s.expiring[key] = true
	s.ResolveRecordFrom(key.Stream, key.ID, func(chosen record.Record, err error) {
		if err == nil && chosen.HasClosedSegment(key.ID) {
			s.replica.ReleaseSegment(key)
			delete(s.expiring, key)
			return
		}
		s.env.AfterFunc(s.env.AddJitter(expiryRetryDelay), func() { delete(s.expiring, key) })
	})
}
