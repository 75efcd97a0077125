package ingest

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/protocol"
)

const (
	// placementCheckInterval, doubled at most by jitter, spreads out the rolls that follow the loss
	// of a replica. Commits continue on the other two meanwhile.
	placementCheckInterval = time.Second
	// An owner that commits nothing for isolationTimeout closes its connection if heartbeats show
	// no quorum, and after maxCommitStall in any case, so that the encoder tries another node.
	isolationTimeout = 800 * time.Millisecond
	maxCommitStall   = 8 * time.Second
)

// versions is the state with which an Owner proposes the later records of its epoch.
type versions struct {
	chosen record.Record

	isRollDue        bool
	rollAtOffset     protocol.Offset
	rollAt           time.Duration
	checkPlacementAt time.Duration

	// Descriptors up to moveRequestedThrough are on their way to their registers, and those up to
	// movedThrough have arrived.
	movedThrough, moveRequestedThrough protocol.Offset
	movedHistory                       record.HistoryProgress

	trimOffset protocol.Offset
	// confirmTrim answers the latest trim request.
	confirmTrim func()
}

// HandleTick implements segment.WriterObserver.
func (o *Owner) HandleTick() {
	o.health.recordSample(rateSample{o.service.env.Now(), o.acked})
	o.session.RecordTick(o.GetLateness())
	o.writer.SetPriority(o.session.GetPriority())
	if o.encoder != nil { // One chunk may take longer to arrive.
		o.recordInputWithin(maxInputSilence)
	}
	o.detectSilence()
	o.detectIsolation()
	o.writeQueuedChunks()
	if o.getReceivedEnd() > o.acked {
		o.stalledFor += segment.SweepInterval
	}
	if o.stalledFor >= maxCommitStall && o.session.IsPreempted() { // After no_quorum it would resume, and bypass admission.
		o.session.Shed()
		return
	}
	err := o.checkStall()
	if err != nil {
		o.sealWithoutWriteQuorum()
		o.close(err)
		return
	}
	o.isRollDue = o.state == ownerWriting && o.shouldRoll() && o.service.checkQuorum(o.hello.Stream) == nil
	o.proposeNextVersion()
}

// sealWithoutWriteQuorum seals at the committed offset (S5) if only disk space is missing. No recovery
// could copy a tail then, so the acked bytes of an open segment would be unreadable.
func (o *Owner) sealWithoutWriteQuorum() {
	if o.state.isProposing() || o.service.peers.CanReachWriteQuorum() || o.service.checkLeaseQuorum(o.hello.Stream) != nil {
		return
	}
	next := o.buildNextRecord()
	o.sealSegment(&next)
	next.EndConnection(protocol.CodeNoQuorum, o.service.getUnixMilliseconds())
	o.proposeVersion(next)
}

func (o *Owner) checkStall() error {
	switch {
	case o.stalledFor >= maxCommitStall, o.service.peers.LacksMediaLanes() && !o.hasInputPaused(): // It may still commit within its region.
		return o.service.newWriteQuorumError(o.hello.Stream)
	case o.stalledFor >= isolationTimeout && !o.service.peers.IsCongested():
		return o.service.checkQuorum(o.hello.Stream)
	default:
		return nil
	}
}

// shouldRoll implements the conditions of S5.
func (o *Owner) shouldRoll() bool {
	env := o.service.env
	now := env.Now()
	if committed := o.writer.GetCommitted(); committed >= o.rollAtOffset || now >= o.rollAt && committed > o.chosen.SealedEnd {
		return true
	}
	if o.writer.GetUncommittedAge() >= flow.LateThreshold && o.service.peers.CanReplaceSilentReplica(o.chosen.Open.Replicas) {
		return true // Only commits pay for the retry budget, and these wait for the roll.
	}
	responsiveCount, failedCount := o.writer.CountReplicas()
	isCheckDue := now >= o.checkPlacementAt || o.writer.GetUncommittedAge() >= o.lateness.threshold
	if responsiveCount >= record.WriteQuorum && (!isCheckDue || failedCount == 0 && o.service.peers.IsShortageGeneral() && !o.service.flow.CanRetry()) {
		return false
	}
	o.checkPlacementAt = now + env.AddJitter(placementCheckInterval)
	if o.service.options.OmitsThirdCopy && o.service.peers.CanRestoreOwnCopy(o.chosen.Open.Replicas) {
		return true // Without that copy, every byte crosses three links.
	}
	return failedCount > 0 || o.service.peers.CanImprove(o.chosen.Open.Replicas, o.isCopyLate)
}

// proposeNextVersion starts the most urgent change of the record, if any.
func (o *Owner) proposeNextVersion() {
	switch sealed := o.chosen.Sealed; {
	case o.state == ownerSuspended:
		o.continueSuspension()
	case o.state != ownerWriting: // L2: one version in flight
	case (o.encoder == nil || o.isEndRequested) && o.writer.GetCommitted() == o.getReceivedEnd():
		next := o.buildNextRecord()
		o.sealSegment(&next)
		next.Ended = o.isEndRequested
		o.recordConnectionEnd(&next)
		o.proposeVersion(next)
	case o.shouldSuspend(o.chosen):
		o.proposeSuspension()
	case o.isRollDue:
		o.rollSegment()
	case len(o.connection.corrections) > 0 || o.confirmTrim != nil || o.needsHistoryVersion() ||
		len(sealed) >= compactionThreshold && sealed[len(sealed)-1].End <= o.movedThrough:
		o.proposeVersion(o.buildNextRecord())
	}
}

func (o *Owner) buildNextRecord() record.Record {
	next := o.chosen
	next.Revision.Version++
	next.DropSealedThrough(o.movedThrough)
	next.DropMovedHistory(o.movedHistory)
	next.Trim(o.trimOffset)
	o.applyCorrections(&next)
	o.connection.corrections = nil
	return next
}

// sealSegment stops committing, and seals at the committed offset (S5). It returns the rest.
func (o *Owner) sealSegment(next *record.Record) (uncommitted []protocol.Chunk) {
	uncommitted = o.writer.Close()
	next.SealOpenSegment(o.writer.GetCommitted(), o.writer.GetCommittedFlags(), o.service.GetTime())
	next.SetSealedLast(o.writer.GetCommittedLast())
	o.writer = nil
	return uncommitted
}

func (o *Owner) rollSegment() {
	s := o.service
	o.isRollDue = false
	replicas := s.chooseReplicas(peers.Placement{Load: o.session.GetLoad(), Current: o.chosen.Open.Replicas})
	if replicas == nil {
		return
	}
	s.env.Metrics.Add(&rolls, 1)
	next := o.buildNextRecord()
	uncommitted := o.sealSegment(&next)
	s.flow.RecordRetry((len(replicas) - 1) * (protocol.CountPayloadBytes(uncommitted) + flow.StreamOverhead))
	next.OpenSegment(replicas)
	o.writer = s.writers.OpenWriter(o.hello.Stream, *next.Open, o)
	for _, chunk := range uncommitted {
		o.writer.Write(chunk)
	}
	o.proposeVersion(next)
}

func (o *Owner) proposeVersion(next record.Record) {
	s, previous := o.service, o.chosen.Open
	o.state = ownerProposing
	s.proposeRecord(o.hello.Stream, next, o.acked, o.times.first, nil, func(chosen record.Record, vote lease.Vote) {
		if vote.Outcome == lease.Granted && chosen.Open != previous {
			s.writers.ReleaseSegment(o.hello.Stream, previous, chosen.SealedEnd)
		}
		switch {
		case !o.state.isProposing() || o.epoch != next.Revision.Epoch: // It has closed, or was preempted.
		case vote.Outcome == lease.Granted:
			o.applyChosenRecord(chosen)
			if o.encoder != nil && chosen.Open != nil && chosen.Open != previous {
				o.encoder.UpdateState(o.getResumeState())
			}
			o.continueAfterRecord()
		case vote.Outcome == lease.NoQuorum:
			o.close(protocol.Errorf(protocol.CodeNoQuorum, "no majority accepted revision %v of stream %q", chosen.Revision, o.hello.Stream))
		default:
			s.env.Metrics.Add(&segment.FencedWrites, 1)
			o.HandleFence()
		}
	})
}

// applyChosenRecord applies a newly chosen record of this owner.
func (o *Owner) applyChosenRecord(chosen record.Record) {
	o.chosen, o.state = chosen, o.state.getStateAfter(chosen)
	o.service.OnOwnedRecord(o.hello.Stream, chosen)
	if chosen.Open != nil && chosen.Open.ID == chosen.Revision {
		o.writer.MarkChosen(o)
		o.scheduleRoll()
	}
	if o.confirmTrim != nil && chosen.StartOffset >= o.trimOffset {
		o.confirmTrim()
		o.confirmTrim = nil
	}
	if chosen.SealedEnd > o.moveRequestedThrough {
		o.moveRequestedThrough = chosen.SealedEnd
		chosen.DropSealedThrough(o.movedThrough)
		o.service.moveDescriptors(o.hello.Stream, chosen.Sealed, func(end protocol.Offset) { o.movedThrough = max(o.movedThrough, end) })
	}
}

func (o *Owner) continueAfterRecord() {
	switch {
	case o.state == ownerSuspended:
		o.continueSuspension()
	case o.state == ownerSealed:
		o.close(nil)
	case o.writer != nil:
		o.HandleProgress()
	}
}

func (o *Owner) scheduleRoll() {
	env, options := o.service.env, o.service.options
	fraction := 1 - env.Random.Float64()/4
	o.rollAtOffset = o.chosen.SealedEnd + protocol.Offset(max(1, fraction*float64(options.MaxSegmentBytes)))
	o.rollAt = env.Now() + time.Duration(fraction*float64(options.MaxSegmentAge))
	o.checkPlacementAt = env.Now() + env.AddJitter(placementCheckInterval)
}
