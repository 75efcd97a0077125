package ingest

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/protocol"
)

const (
	// quorumTimeout limits the wait for promises and fence replies, so that a refusal reaches the
	// encoder within 2 s. Slow disks or moving a tail may take longer; their own timeouts bound them.
	quorumTimeout = 1500 * time.Millisecond
	// rivalBackoff, doubled at most by jitter, lets a competing takeover finish its two rounds.
	rivalBackoff = 120 * time.Millisecond
)

// takeoverGoal is what distinguishes a takeover for an encoder from one without.
type takeoverGoal interface {
	// needsOpenSegment reports whether the record that follows base has an open segment.
	needsOpenSegment(base record.Record) bool
	// completeRecord sets the session and state of the record to propose, whose log ends at end.
	// If it has an open segment, writer may be written to until handleRetry or a failure.
	completeRecord(next *record.Record, end protocol.Offset, writer *segment.Writer)
	handleRetry()
	// handleTakeover is called once, unless the takeover is stopped first.
	handleTakeover(chosen record.Record, err error)
}

// takeover wins an epoch, recovers the open segment, and has the first record of the epoch chosen.
type takeover struct {
	*Service
	goal   takeoverGoal
	stream string
	claim  lease.Claim
	// epoch rises with each retry. Callbacks of an earlier epoch are ignored.
	epoch protocol.Epoch
	// ackedOffset is the least end that the recovered log must have.
	ackedOffset protocol.Offset

	// refusing is the record that made the claim obsolete, if any.
	refusing record.Record

	recovery *segment.Recovery
	// fenced lists every recovery that was started, the current one included.
	fenced []*segment.Recovery
	// opening is the second half of the takeover; nil until the log is recovered.
	opening    *opening
	timeout    env.Timer
	isTimedOut bool
	isStopped  bool
}

// start sends the Prepare and, in parallel, the fence for hint, if any, unless checkQuorum fails.
func (t *takeover) start(hint *record.Descriptor, checkQuorum func(stream string) error) {
	t.timeout = t.env.AfterFunc(quorumTimeout, t.handleTimeout)
	if err := checkQuorum(t.stream); err != nil {
		t.env.Post(func() { t.fail(err) })
		return
	}
	if t.takeFirstEpoch(t.stream, t.claim.Session) && t.epoch == firstEpoch {
		t.env.Post(func() {
			if t.isCurrent(firstEpoch) {
				t.recoverLog(record.Record{})
			}
		})
		return
	}
	t.fenceSegment(hint)
	t.sendPrepare()
}

func (t *takeover) isCurrent(epoch protocol.Epoch) bool { return !t.isStopped && t.epoch == epoch }

func (t *takeover) sendPrepare() {
	epoch := t.epoch
	t.lease.Prepare(t.stream, epoch, t.claim, func(vote lease.Vote) {
		if t.isCurrent(epoch) {
			t.handlePrepareVote(vote)
		}
	})
}

func (t *takeover) handlePrepareVote(vote lease.Vote) {
	switch vote.Outcome {
	case lease.Granted:
		t.recoverLog(vote.Record)
	case lease.Refused:
		t.refusing = vote.Record
		t.fail(explainRefusal(t.stream, t.claim, vote.Record))
	case lease.Preempted, lease.NoQuorum:
		if vote.Record.Session == t.claim.Session { // L4: raise the token's epoch
			t.claim.TokenEpoch = max(t.claim.TokenEpoch, vote.Record.Revision.Epoch)
		}
		t.retry(vote.Promised, vote.Promised > vote.Record.Revision.Epoch)
	}
}

// fenceSegment directs the recovery at open, keeping the replies if it already was.
func (t *takeover) fenceSegment(open *record.Descriptor) {
	if t.recovery != nil && (open == nil || open.ID != t.recovery.GetSegmentID()) {
		t.recovery.Stop()
		t.recovery = nil
	}
	if t.recovery == nil && open != nil {
		t.recovery = segment.StartRecovery(t.env, t.stream, *open)
		t.fenced = append(t.fenced, t.recovery)
	}
}

func (t *takeover) recoverLog(base record.Record) {
	t.fenceSegment(base.Open)
	if base.Open == nil {
		t.checkRecoveredLog(base, segment.Recovered{Cut: base.SealedEnd})
		return
	}
	t.recovery.Await(func(recovered segment.Recovered, err error) {
		t.recovery = nil
		if err != nil {
			t.retry(0, false)
			return
		}
		t.checkRecoveredLog(base, recovered)
	})
}

func (t *takeover) checkRecoveredLog(base record.Record, recovered segment.Recovered) {
	epoch, end := t.epoch, recovered.GetEnd()
	if t.ackedOffset > end {
		t.confirmDataLoss(end)
		return
	}
	t.shortenRecord(t.stream, base, func(base record.Record) {
		if t.isCurrent(epoch) {
			t.opening = &opening{takeover: t, base: base, recovered: recovered}
			t.opening.start()
		}
	})
}

// confirmDataLoss refuses only if no later owner exists, which could have moved the missing tail.
func (t *takeover) confirmDataLoss(end protocol.Offset) {
	epoch := t.epoch
	t.lease.Read(t.stream, func(snapshot lease.Snapshot, err error) {
		switch {
		case !t.isCurrent(epoch):
		case err != nil:
			t.fail(err)
		case snapshot.Promised > epoch:
			t.retry(snapshot.Promised, true)
		default:
			t.env.Metrics.Add(&dataLossRefusals, 1)
			t.fail(protocol.Errorf(protocol.CodeDataLoss, "stream %q ends at offset=%d, below acked_offset=%d", t.stream, end, t.ackedOffset))
		}
	})
}

// raiseEpoch picks an epoch above promised. Many nodes may start the same conditional takeover at
// once; their epochs are random, so that the highest wins and the others yield.
func (t *takeover) raiseEpoch(promised protocol.Epoch) {
	t.epoch = max(t.epoch, promised) + 1
	if t.claim.Observed != nil {
		t.epoch += protocol.Epoch(t.env.Random.IntN(maxEpochStride))
	}
}

// retry starts again with an epoch above promised. A conditional takeover yields to a higher one.
func (t *takeover) retry(promised protocol.Epoch, hasRival bool) {
	t.discardOpening()
	if t.isTimedOut {
		t.fail(t.explainTimeout())
		return
	}
	if t.claim.Observed != nil && promised > t.epoch {
		t.fail(protocol.Errorf(protocol.CodeConflict, "stream %q is being taken over with epoch=%d", t.stream, promised))
		return
	}
	t.env.Metrics.Add(&takeoverRetries, 1)
	t.raiseEpoch(promised)
	if !hasRival {
		t.sendPrepare()
		return
	}
	backoff := rivalBackoff
	if t.claim.Observed != nil {
		backoff *= 2 // No encoder waits, and the rival does the same work.
	}
	t.env.AfterFunc(t.env.AddJitter(backoff), func() {
		if !t.isStopped {
			t.sendPrepare()
		}
	})
}

func (t *takeover) handleTimeout() {
	t.isTimedOut = true
	if t.opening != nil || t.recovery != nil && t.recovery.IsReadingTail() || t.lease.IsAwaitingSyncs(t.stream) {
		t.timeout = t.env.AfterFunc(quorumTimeout, t.handleTimeout)
		return
	}
	t.fail(t.explainTimeout())
}

func (t *takeover) explainTimeout() error {
	if t.recovery == nil || !t.recovery.IsAwaited() {
		return protocol.Errorf(protocol.CodeNoQuorum, "node %s won no majority of the acceptors %v of stream %q within %v",
			t.env.Self, t.lease.GetAcceptors(t.stream), t.stream, quorumTimeout)
	}
	awaited := t.recovery.ListAwaitedNodes()
	t.recordAwaitedNodes(awaited)
	return protocol.Errorf(protocol.CodeNoQuorum, "recovery of stream %q awaits the replicas %v of segment %v", t.stream, awaited, t.recovery.GetSegmentID())
}

func (t *takeover) fail(err error) {
	if !t.isStopped {
		t.stop()
		t.goal.handleTakeover(record.Record{}, err)
	}
}

func (t *takeover) stop() {
	t.isStopped = true
	t.timeout.Stop()
	t.fenceSegment(nil)
	t.discardOpening()
}

func (t *takeover) discardOpening() {
	if t.opening != nil {
		t.opening.closeWriter()
		t.opening = nil
		t.goal.handleRetry()
	}
}
