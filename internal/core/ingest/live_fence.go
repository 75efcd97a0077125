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

// liveRecoveryTimeout exceeds the longest wide-area round trip plus a sync.
const liveRecoveryTimeout = 300 * time.Millisecond

// liveFence is the result of a takeover's latest onFenceLiveLog.
type liveFence struct {
	epoch protocol.Epoch
	// end is the offset in the stream at which the live log ends.
	end protocol.Offset
}

// replacesSession reports whether the record to propose ends the session of base for good.
func (t *takeover) replacesSession() bool {
	if _, isSeal := t.handler.(*sealHandler); !isSeal {
		return t.claim.Session != t.base.Session
	}
	return t.previewSealChange().Session != t.base.Session
}

// previewSealChange returns base, with the change that the takeover makes if it is a seal.
func (t *takeover) previewSealChange() record.Record {
	changed := t.base
	if seal, isSeal := t.handler.(*sealHandler); isSeal && seal.applyChange != nil {
		seal.applyChange(&changed)
	}
	return changed
}

func (t *takeover) needsLiveFence() bool {
	_, isUnfenced := t.base.GetUnfencedLiveLog()
	return isUnfenced && t.liveFence.epoch != t.epoch && t.replacesSession() // V2: each epoch fences before it proposes
}

// onFenceLiveLog stops the commits to the live log of base, and makes it refuse every earlier epoch of the stream (V2).
// If this takeover then fails, the session can use that log again from its next epoch on.
func (t *takeover) onFenceLiveLog() {
	log, _ := t.base.GetUnfencedLiveLog()
	isStale, name, epoch := t.newStalenessCheck(), protocol.FormatLiveLogName(t.stream, log.Epoch), t.epoch
	handleFence := func(fenced record.Record, err error) {
		switch {
		case isStale():
		case protocol.GetCode(err) == protocol.CodeLeaseLost: // The stream has a later epoch.
			t.retry(0, stateBackOff)
		case err == nil && fenced.Open == nil:
			t.completeLiveFence(fenced.Live.GetStreamEnd(fenced.SealedEnd))
		case err == nil, t.base.Ended: // The session commits nothing more, and an unknown end keeps its remainder.
			t.completeLiveFence(math.MaxUint64)
		default:
			t.fail(protocol.Errorf(protocol.CodeUnavailable, "the live log of stream %q could not be fenced: %w", t.stream, err))
		}
	}
	t.restartQuorumTimer()
	t.lease.Read(name, func(snapshot lease.Snapshot, err error) {
		if err != nil || isStale() {
			handleFence(record.Record{}, err)
			return
		}
		change := recordChange{apply: func(next *record.Record) { next.Live.StreamEpoch = epoch }, tailFallback: t.tailFallback}
		t.sealStream(name, snapshot, lease.NewLiveLogClaim(epoch), change, handleFence).isLiveFence = true
	})
}

// scheduleBlockedLogCheck lets the fence of a live log succeed without its end. The segment then stays open for a later recovery.
func (t *takeover) scheduleBlockedLogCheck() {
	isStale := t.newStalenessCheck()
	t.env.AfterFunc(liveRecoveryTimeout, func() {
		switch {
		case isStale():
		case t.recovery.HasStoppedCommits():
			t.recovery.Await(nil)
			t.discardTailCopy()
			t.recovered, t.isEndUnknown = segment.Recovered{}, true
			t.enterState(statePropose)
		default:
			t.scheduleBlockedLogCheck()
		}
	})
}

func (t *takeover) completeLiveFence(end protocol.Offset) {
	t.liveFence = liveFence{t.epoch, end}
	t.restartQuorumTimer()
	t.enterState(stateRecoverLog)
}

// closeLiveLogs precedes the handler's changes to next, whose log ends at the recovered end.
func (t *takeover) closeLiveLogs(next *record.Record) {
	if len(next.LiveLogs) > 0 && t.replacesSession() {
		next.CloseLiveLog(t.recovered.End, t.liveFence.end, t.previewSealChange())
	}
}

// rememberDroppedLiveLogs follows the handler's changes to next. A retry may find next as its base.
func (t *takeover) rememberDroppedLiveLogs(next record.Record) {
	for _, log := range t.base.LiveLogs {
		if _, isListed := next.FindLiveLog(log.Epoch); !isListed && !slices.Contains(t.droppedLiveEpochs, log.Epoch) {
			t.droppedLiveEpochs = append(t.droppedLiveEpochs, log.Epoch)
		}
	}
}

// trimDroppedLiveLogs trims the logs that chosen no longer lists (V4), which makes repair free them.
// An inspection of the stream cannot find them. After a failure, the next scan of its shard does.
func (t *takeover) trimDroppedLiveLogs(chosen record.Record) {
	for _, epoch := range t.droppedLiveEpochs {
		if _, isListed := chosen.FindLiveLog(epoch); !isListed {
			t.TrimStream(protocol.FormatLiveLogName(t.stream, epoch), math.MaxUint64, func(error) {})
		}
	}
}

// completeLiveRecord adds the live log of a live-first session to next, or a range to the record of such a log.
func (o *Owner) completeLiveRecord(next *record.Record, end protocol.Offset) {
	if start := o.hello.liveStart; start != nil {
		next.Live.StreamEpoch = start.streamEpoch
		next.Live.StartRange(end, start.offset, start.committed)
		return
	}
	_, isOpen := next.GetOpenLiveLog()
	if o.hello.IsLiveFirst && !isOpen && !next.Ended {
		next.AddLiveLog()
	}
}
