package revocation

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
)

const (
	// freshnessTimeout bounds the time for which a node accepts a token after its confirmed revocation (R3).
	freshnessTimeout = 30 * time.Second
	// minRefreshTime is the last part of freshnessTimeout. It has a timer of its own, so that a node
	// which was paused can refresh its copy before it closes its connections.
	minRefreshTime = 5 * time.Second
)

// markFresh records that the copy has every revocation that was confirmed before startedAt.
func (s *Service) markFresh(startedAt time.Duration, generation uint64) {
	if generation > s.getVerifiedGeneration() {
		s.saveVerifiedCopy(generation)
	}
	remaining := startedAt + freshnessTimeout - s.env.Now()
	if remaining <= 0 || startedAt < s.freshAt {
		return
	}
	s.freshAt = startedAt
	if s.staleTimer != nil {
		s.staleTimer.Stop()
	}
	s.verifier.SetFreshnessTimeout(remaining)
	s.verifier.SetStale(false)
	s.staleTimer = s.env.AfterElapsed(max(remaining-minRefreshTime, 0), func() {
		s.staleTimer = s.env.AfterElapsed(min(remaining, minRefreshTime), func() {
			s.env.Logger.Warn("the revocation list could not be verified; this node refuses access tokens until it can", "timeout", freshnessTimeout)
			s.verifier.SetStale(true) // R3: an unverified copy expires.
		})
	})
}

// getVerifiedGeneration is 0 from any evidence of a rollback until the next verification (W5).
func (s *Service) getVerifiedGeneration() uint64 {
	return min(s.verified.Generation, s.values.GetVerifiedCopy().Generation)
}

// getReportedGeneration is also 0 until the majority of one group could have shown such evidence. It awaits no
// further group, since copies serve the nodes that cannot reach every shard.
func (s *Service) getReportedGeneration() uint64 {
	if pendingCount, finishedCount := s.values.CountBootChecks(); pendingCount > 0 && finishedCount == 0 {
		return 0
	}
	return s.getVerifiedGeneration()
}

func (s *Service) saveVerifiedCopy(generation uint64) {
	version := s.pages[rootName].version
	s.verified = lease.VerifiedCopy{Generation: generation, Version: version}
	s.values.SetVerifiedCopy(s.verified, func() { s.syncedVersion = max(s.syncedVersion, version) })
}

// findSettledGeneration excludes the groups whose predecessors may still confirm a revocation.
func findSettledGeneration(clusterMap *topology.Map) uint64 {
	generation := clusterMap.Version
	for _, shard := range clusterMap.Shards {
		if shard.Move != nil {
			generation = min(generation, shard.Group.Generation-1)
		}
	}
	return generation
}

// checkFreshness polls the copies of the acceptors if the reads of the list fail or are late.
func (s *Service) checkFreshness() {
	isOverdue := s.staleTimer == nil || s.env.Now() > s.freshAt+pollInterval+lease.RoundTimeout
	if s.hasTriedRead && !s.isPolling && (isOverdue || s.hasReadFailed && s.getVerifiedGeneration() < s.env.Topology.Map().Version) {
		s.pollCopies()
	}
}

// pollCopies verifies this node's copy with those of a majority of a third of the shards (R2).
func (s *Service) pollCopies() {
	poll, startedAt, isCopying := s.newCopyPoll(), s.env.Now(), false
	poll.onReply = func(node topology.NodeID) {
		if !isCopying && !s.hasVersion(poll.replies[node].Version) {
			isCopying = true
			poll.pendingCount++
			s.copyPages(node, []string{rootName}, func(error) {
				isCopying = false
				poll.completeCall()
			})
		}
	}
	poll.isSufficient = func() bool {
		version := s.pages[rootName].version
		return s.hasVersion(version) && poll.isShardQuorum(poll.countShards(func(node topology.NodeID, generation uint64) bool {
			reply := poll.replies[node]
			return reply != nil && reply.MapVersion == poll.clusterMap.Version && reply.Version <= version &&
				reply.VerifiedGeneration >= generation // R2: only a verified copy counts.
		}))
	}
	s.isPolling = true
	poll.start(0, func(isSufficient bool) {
		s.isPolling = false
		if isSufficient {
			s.markFresh(startedAt, poll.clusterMap.Version)
		}
	})
}

// hasVersion reports whether this node has at least that version of the root, and all of its pages.
func (s *Service) hasVersion(version uint64) bool {
	return s.pages[rootName].version >= version && len(s.listOutdatedPages()) == 0
}
