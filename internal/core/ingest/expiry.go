package ingest

import (
	"math"
	"time"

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
	// stormLeaseDuration outlasts the takeovers of a storm.
	stormLeaseDuration = 2 * leaseDuration
	// expiryRoundCount covers a read and the probe of the owner.
	expiryRoundCount = 2
)

// expireLeases starts a first attempt at once, since the stream's interruption awaits it. An overdue expiry follows a
// fault of this node or of the segment, and nearly always finds that another node has closed it, so it is paced.
func (s *Service) expireLeases() {
	if s.env.IsRecovering(liveOwnerAge) {
		return
	}
	timeout := leaseDuration + s.env.ReplyMargin
	if s.env.HasOutage && s.env.ReplyMargin > 0 { // The encoder's own takeover, or the renewal, may be in a queue.
		timeout = stormLeaseDuration
	}
	for _, key := range s.replica.ListExpiredSegments(timeout) {
		acceptors := s.lease.GetAcceptors(key.Stream)
		if len(s.expiring) == maxConcurrentExpiries || s.expiring[key] || !s.peers.IsMajorityReachable(acceptors) {
			continue
		}
		s.expiring[key] = true
		if s.replica.GetRenewalAge(key) <= stormLeaseDuration+expiryRetryDelay && s.env.GetLongestPause(stormLeaseDuration) < leaseDuration {
			s.expireLease(key)
		} else {
			s.expiryPacer.RunJob(acceptors, func() { s.expireLease(key) })
		}
	}
}

// expireLease releases a segment once a chosen record has closed it, and has one chosen if needed.
func (s *Service) expireLease(key record.SegmentKey) {
	if age := s.replica.GetRenewalAge(key); age < leaseDuration || age == math.MaxInt64 { // It was renewed or released during the wait.
		delete(s.expiring, key)
		return
	}
	s.ResolveRecordFrom(key.Stream, key.ID, func(chosen record.Record, err error) {
		if err == nil && chosen.HasClosedSegment(key.ID) {
			s.replica.ReleaseSegment(key)
			delete(s.expiring, key)
			return
		}
		s.env.AfterFunc(s.env.AddJitter(expiryRetryDelay), func() { delete(s.expiring, key) })
	})
}
