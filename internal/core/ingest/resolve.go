package ingest

import (
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/protocol"
)

const (
	// abandonedProposalAge is how long an unconfirmed record must stay unchanged before its
	// proposer counts as gone.
	abandonedProposalAge = time.Second
	rereadDelay          = 50 * time.Millisecond
	resolveTimeout       = 4 * time.Second
)

// resolution finds the latest chosen record of a stream.
type resolution struct {
	*Service
	stream string
	// minimum is the least revision to accept from a stream without a live owner.
	minimum  record.Revision
	deadline time.Duration
	// proposerTimeout is how long an unconfirmed record may stay unchanged.
	proposerTimeout time.Duration
	// refusedClaim is that of resolveProposal, or nil.
	refusedClaim *lease.Claim
	done         func(record.Record, error)

	lastSnapshot           lease.Snapshot
	readAt, unchangedSince time.Duration
	// lastTakeover is nil, or has failed by the time of the next read.
	lastTakeover *takeover
	// highest is the highest record that a Prepare has found.
	highest record.Record
	// isCopyingTail is the latest probe's report that another takeover is copying a large tail.
	isCopyingTail bool
}

// ResolveRecord returns a chosen record that covers everything acked before the call; the zero
// value if the stream never existed. If L3 cannot confirm the latest record, or its open segment
// has no live owner, it takes the stream over without an encoder. It never disturbs a live owner.
func (s *Service) ResolveRecord(stream string, done func(record.Record, error)) {
	s.ResolveRecordFrom(stream, record.Revision{}, done)
}

// ResolveRecordFrom is like ResolveRecord, and raises the revision of a stream without a live owner to
// at least minimum, so that no proposal up to minimum can be chosen later.
func (s *Service) ResolveRecordFrom(stream string, minimum record.Revision, done func(record.Record, error)) {
	now := s.env.Now()
	r := &resolution{Service: s, stream: stream, minimum: minimum, deadline: now + resolveTimeout, unchangedSince: now, done: done, proposerTimeout: abandonedProposalAge}
	r.readRecord()
}

// resolveProposal follows a Prepare that proposed has refused. It returns a record that is chosen, or whose refusal
// of claim is final. A client waits for it within quorumTimeout, so the proposer gets half of abandonedProposalAge,
// and the lease of a closed writer is not awaited.
func (s *Service) resolveProposal(stream string, claim lease.Claim, proposed lease.Snapshot, done func(record.Record, error)) {
	now := s.env.Now()
	r := &resolution{
		Service: s, stream: stream, highest: proposed.Record, deadline: now + resolveTimeout, unchangedSince: now, done: done,
		proposerTimeout: abandonedProposalAge / 2, refusedClaim: &claim, lastSnapshot: proposed,
	}
	r.readRecord()
}

func (r *resolution) readRecord() {
	r.readAt = r.env.Now()
	r.lease.Read(r.stream, func(snapshot lease.Snapshot, err error) {
		// Reads and Prepares may keep reaching different majorities, of which only one has the latest record.
		if !snapshot.IsChosen && r.highest.Revision.IsAfter(snapshot.Record.Revision) {
			snapshot.Record = r.highest
		}
		if snapshot.Record.Revision != r.lastSnapshot.Record.Revision || snapshot.Promised > r.lastSnapshot.Promised {
			r.lastSnapshot, r.unchangedSince = snapshot, r.env.Now()
		}
		switch {
		case err != nil:
			r.done(record.Record{}, err)
		case r.refusedClaim != nil && (snapshot.IsChosen || isRefusedByFirstVersion(*r.refusedClaim, snapshot.Record)):
			r.done(snapshot.Record, nil)
		case snapshot.IsChosen && awaitsTailCopy(snapshot.Record) && !r.peers.CanReachWriteQuorum():
			r.recheckTail(snapshot)
		case snapshot.Record.Open != nil && !snapshot.IsChosen && r.refusedClaim == nil && r.hasLocalSealAfter(r.readAt): // A probe may outlast it by probeTimeout.
			r.awaitLocalSeal()
		case snapshot.Record.Open != nil:
			r.probeOpenSegment(snapshot)
		case snapshot.IsChosen && !r.minimum.IsAfter(snapshot.Record.Revision):
			r.done(snapshot.Record, nil)
		default:
			r.closeAbandonedStream(snapshot)
		}
	})
}

// recheckTail repeats a takeover that found no space for its tail only if the replicas now show that it needs none.
func (r *resolution) recheckTail(snapshot lease.Snapshot) {
	open := *snapshot.Record.Open
	if slices.ContainsFunc(open.Replicas, func(replica record.Replica) bool { return !r.peers.GetStatus(replica.Node).IsReachable }) {
		r.done(snapshot.Record, nil)
		return
	}
	recovery, deadline := segment.StartRecovery(r.env, r.stream, open, segment.FenceSender{}), r.env.Now()+quorumTimeout
	var pollReplies func()
	pollReplies = func() {
		switch {
		case len(recovery.ListAwaitedNodes()) == 0:
			recovery.Await(func(recovered segment.Recovered, err error) {
				recovery.Stop()
				canClose := err == nil && (!recovered.HasTail() || recovery.DropUnackedTail())
				if canClose {
					r.closeAbandonedStream(snapshot)
				} else {
					r.done(snapshot.Record, nil)
				}
			})
		case r.env.Now() < deadline:
			r.env.AfterFunc(rereadDelay, pollReplies)
		default:
			recovery.Stop()
			r.done(snapshot.Record, nil)
		}
	}
	pollReplies()
}

func (r *resolution) probeOpenSegment(snapshot lease.Snapshot) {
	r.probeOwner(r.stream, snapshot.Record, !snapshot.IsChosen, r.refusedClaim, func(result probeResult) { r.handleProbeResult(snapshot, result) })
}

func (r *resolution) handleProbeResult(snapshot lease.Snapshot, result probeResult) {
	writtenBack, isConfirmed := findConfirmedWriteBack(snapshot.Record)
	r.isCopyingTail = result.isCopyingTail
	switch {
	case result.isAbandoned:
		r.closeAbandonedStream(snapshot)
	case snapshot.IsChosen:
		r.done(snapshot.Record, nil)
	case result.chosen != nil:
		r.done(*result.chosen, nil)
	case isConfirmed:
		r.done(writtenBack, nil)
	case result.isRetrying && r.env.Now() < r.deadline: // The proposer is the first to know its outcome.
		r.env.AfterFunc(rereadDelay/2, func() { r.probeOpenSegment(snapshot) })
	case result.isWriterClosed:
		r.closeAbandonedStream(snapshot)
	case result.isBlocked && snapshot.Record.StartOffset < snapshot.Record.SealedEnd:
		r.writeBackRecord(snapshot)
	default:
		r.scheduleReread()
	}
}

func (r *resolution) closeAbandonedStream(snapshot lease.Snapshot) {
	if !snapshot.IsChosen && r.env.Now()-r.unchangedSince < r.proposerTimeout && !r.isBlockedByOwnPromise(snapshot) {
		r.scheduleReread()
		return
	}
	if r.hasLocalSealAfter(r.readAt) {
		r.awaitLocalSeal()
		return
	}
	r.sealEndTimes[r.stream] = math.MaxInt64
	snapshot.Promised = max(snapshot.Promised, r.minimum.Epoch)
	r.lastTakeover = r.sealStream(r.stream, snapshot, lease.NewConditionalClaim(snapshot.Record.Revision), recordChange{tailFallback: leaveSegmentOpen}, func(chosen record.Record, err error) {
		r.recordSealEnd()
		if err != nil {
			if found := r.lastTakeover.base; found.Revision.IsAfter(r.highest.Revision) {
				r.highest = found
			}
			r.scheduleReread()
			return
		}
		r.env.Metrics.Add(&expiries, 1)
		r.done(chosen, nil)
	})
}

// hasLocalSealAfter reports a takeover of another resolution of this node that had not ended at the given
// time. A snapshot of that time would lead to the same epoch, whose promises the two would split.
func (r *resolution) hasLocalSealAfter(at time.Duration) bool {
	return r.sealEndTimes[r.stream] > at && r.env.Now() < r.deadline
}

func (r *resolution) awaitLocalSeal() {
	if r.hasLocalSealAfter(r.env.Now()) {
		r.env.AfterFunc(rereadDelay/2, r.awaitLocalSeal)
	} else {
		r.readRecord()
	}
}

func (r *resolution) recordSealEnd() {
	endedAt := r.env.Now()
	r.sealEndTimes[r.stream] = endedAt
	r.env.AfterFunc(resolveTimeout, func() {
		if r.sealEndTimes[r.stream] == endedAt {
			delete(r.sealEndTimes, r.stream)
		}
	})
}

// isBlockedByOwnPromise reports that the highest promise is that of this resolution's failed takeover.
// Two takeovers can both fail: the higher one preempts the lower one's record at some acceptors, and
// is refused by it at others (L4). The higher one then retries at once, while all others wait.
// An open segment is excluded, because it may belong to an encoder's takeover in progress.
func (r *resolution) isBlockedByOwnPromise(snapshot lease.Snapshot) bool {
	return r.lastTakeover != nil && r.lastTakeover.epoch == snapshot.Promised && snapshot.Record.Open == nil
}

func (r *resolution) scheduleReread() {
	switch {
	case r.env.Now() < r.deadline:
		r.env.AfterFunc(r.env.AddJitter(rereadDelay), r.readRecord)
	case r.isCopyingTail:
		r.done(record.Record{}, protocol.Errorf(protocol.CodeUnavailable, "recovery of stream %q is still copying the tail of its open segment", r.stream))
	default:
		r.done(record.Record{}, protocol.Errorf(protocol.CodeNoQuorum, "no record of stream %q was confirmed within %v; awaited replicas: %v",
			r.stream, resolveTimeout, r.ListAwaitedNodes()))
	}
}

// isRefusedByFirstVersion reports whether reported shows that a chosen record refuses the session of claim. A later
// version is proposed only once the first of its epoch is chosen (L2), and has the same session and key.
func isRefusedByFirstVersion(claim lease.Claim, reported record.Record) bool {
	return claim.Session != 0 && reported.Revision.Version > 1 && claim.IsRefusedBy(reported)
}
