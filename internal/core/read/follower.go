package read

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/protocol"
)

const (
	// followerIdleTimeout is how long live chunks keep arriving after the last read or renewal.
	followerIdleTimeout = subscriptionLifetime
	// stallTimeout is the time without a chunk after which a follower resolves a snapshot, and then
	// the interval between snapshots. That finds a record that the watch skipped and a watermark that
	// no replica received, and replaces a dead owner, within the 3 s that readers are promised.
	stallTimeout = time.Second
	// isolationTimeout is the time without a chunk or a snapshot after which waiting reads fail, so
	// that their clients reach another node within those 3 s. It is stallTimeout if heartbeats show the isolation.
	isolationTimeout = 2 * time.Second
	// proposalQueryInterval exceeds the time of a snapshot whose owner answers.
	proposalQueryInterval = 400 * time.Millisecond
)

// follower receives the live chunks of one stream, for all readers on this node and for the nodes
// that use this one as their relay.
type follower struct {
	stream       *stream
	upstream     upstream
	cancelWatch  func()
	waitingReads []*read

	neededAt       time.Duration
	receivingUntil time.Duration
	// confirmedAt is the time of the last chunk or snapshot.
	confirmedAt time.Duration
	isResolving bool
	// proposalQueryAt is when queryProposal is next due, while isResolving lasts.
	proposalQueryAt    time.Duration
	isQueryingProposal bool
}

// startFollowing keeps live chunks arriving. A new subscription starts at from.
func (st *stream) startFollowing(from protocol.Offset) {
	now := st.env.Now()
	if st.follower == nil {
		st.follower = &follower{stream: st, upstream: upstream{stream: st, nextOffset: from, lag: lagCheck{queriedAt: now, laggingUntil: map[topology.NodeID]time.Duration{}}}, confirmedAt: now}
		st.follower.cancelWatch = st.service.dependencies.Lease.Watch(st.name, st.applyRecord)
		st.follower.upstream.handleSegmentChange()
	}
	st.follower.neededAt = now
}

func (s *Service) handlePush(from env.Sender, message *push) {
	st := s.streamsByName[message.key.Stream]
	if st == nil || st.follower == nil || st.mayBeLost(message.key.ID) {
		return
	}
	f, now := st.follower, s.env.Now()
	st.raiseWatermark(message.key.ID, message.watermark)
	st.recordEarlyWatermark(message.key.ID, message.watermark)
	if len(message.chunks) > 0 {
		s.pushedChunks.insertChunks(st.cacheKey, message.chunks, now)
		if st.isOpenSegment(message.key.ID) { // Chunks of a later segment must not hide a missed record.
			f.confirmedAt, f.receivingUntil = now, now+stallTimeout
			st.recordExpiresAt = now + maxRecordAge
		}
	}
	f.upstream.handlePush(from.Node, message)
	st.relayPush(message)
	if len(message.chunks) > 0 {
		advanceFetches(message.chunks, slices.Clone(st.fetches)) // The reply of a fetch queues behind a backlog of pushes.
	}
	f.wakeReads()
}

func (f *follower) takeWaitingReads() []*read {
	reads := f.waitingReads
	f.waitingReads = nil
	return reads
}

func (f *follower) wakeReads() {
	for _, waiting := range f.takeWaitingReads() {
		waiting.advance()
	}
}

func (f *follower) handleTick(now time.Duration) {
	if len(f.waitingReads) == 0 && now-f.neededAt > followerIdleTimeout {
		f.cancelWatch()
		f.upstream.cancelSubscriptions()
		f.stream.follower = nil
		return
	}
	f.upstream.handleTick(now)
	if now-f.confirmedAt >= stallTimeout {
		f.handleStall()
	}
	// A snapshot may raise the watermark past a push that is in flight. Waking every read here would
	// fetch those chunks a second time.
	for _, waiting := range f.takeWaitingReads() {
		if now >= waiting.pollDeadline {
			waiting.advance()
		} else {
			f.waitingReads = append(f.waitingReads, waiting)
		}
	}
}

func (f *follower) handleStall() {
	st := f.stream
	if !f.isResolving {
		f.isResolving, f.proposalQueryAt = true, st.env.Now()+proposalQueryInterval
		st.snapshotQueries.requestResult(f.handleSnapshot)
	} else if st.record.Open != nil && !f.isQueryingProposal && st.env.Now() >= f.proposalQueryAt+st.env.ReplyMargin {
		f.queryProposal()
	}
	err := st.checkQuorum()
	if err != nil {
		f.failReads(err)
	}
}

// queryProposal takes the watermark from a roll that the owner could not confirm. A snapshot awaits the outcome of
// that roll for seconds, but an owner seals only at its committed offset (S5), whether or not the record is chosen.
func (f *follower) queryProposal() {
	st := f.stream
	f.isQueryingProposal = true
	st.service.dependencies.Lease.Read(st.name, func(reported lease.Snapshot, _ error) {
		f.isQueryingProposal, f.proposalQueryAt = false, st.env.Now()+proposalQueryInterval
		for _, sealed := range reported.Record.Sealed {
			if sealed.ID.Epoch == reported.Record.Revision.Epoch && st.isOpenSegment(sealed.ID) && sealed.End > st.watermark {
				st.raiseWatermark(sealed.ID, sealed.End)
				f.wakeReads()
			}
		}
	})
}

// checkQuorum returns an error if no chunks arrive, and heartbeats show no majority of the acceptors.
func (st *stream) checkQuorum() error {
	if acceptors := st.env.Topology.Map().GetAcceptors(st.name); !st.isReceiving() && !st.service.dependencies.Peers.IsMajorityReachable(acceptors) {
		return protocol.Errorf(protocol.CodeNoQuorum, "node %s receives no chunk of stream %q, and reaches no majority of its acceptors %v", st.env.Self, st.name, acceptors)
	}
	return nil
}

// failReads includes those that have waited stallTimeout for a gap behind the live end. A node that receives but
// cannot send learns of such gaps, and would wait for fetchTimeout.
func (f *follower) failReads(err error) {
	for _, waiting := range f.takeWaitingReads() {
		waiting.done(nil, err)
	}
	for _, running := range slices.Clone(f.stream.fetches) {
		if running.mode == urgentFetch && f.stream.env.Now()-running.addedAt >= stallTimeout {
			running.stop()
			running.releaseWaiters(err)
		}
	}
}

func (f *follower) handleSnapshot(_ Snapshot, err error) {
	f.isResolving = false
	switch now := f.stream.env.Now(); {
	case err == nil:
		f.confirmedAt = now
		f.wakeReads()
	case now-f.confirmedAt >= isolationTimeout+f.stream.env.ReplyMargin:
		f.failReads(err)
	}
}
