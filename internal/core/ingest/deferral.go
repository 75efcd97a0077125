package ingest

import (
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// deferralMilliseconds plus one window is the 90 s after which a drift is corrected.
	deferralMilliseconds = 80_000
	// After backfillDelayMilliseconds, live players have passed the deferred chunks. Chromium finds its next
	// segment by date, and fails if an earlier one has taken that date.
	backfillDelayMilliseconds = 30_000
)

// shiftDeferral withholds the corrections of a lag that has grown by over 5% of the time (T5). A delay before
// the publisher and a slow encoder have the same arrivals, and a sealed correction cannot be revoked.
type shiftDeferral struct {
	// startedAt is the time since which every lag has exceeded maxLag, or 0.
	startedAt int64
	// confirmedAt is the time at which a lag had lasted deferralMilliseconds, or 0. No later one is deferred.
	confirmedAt int64
	// corrections are the deferred ones, and then those applied since confirmedAt. Their offsets and shifts ascend.
	corrections []record.Anchor
}

// observeLag takes a lag that includes the backlog.
func (d *shiftDeferral) observeLag(lag, now int64) {
	switch {
	case d.confirmedAt != 0:
	case lag <= maxLag:
		*d = shiftDeferral{}
	case d.startedAt == 0:
		d.startedAt = now
	}
}

// tryDefer reports whether the shift of current from arrival on has to wait.
func (d *shiftDeferral) tryDefer(current, arrival record.Anchor, shift int64) bool {
	duration := arrival.Time - d.startedAt
	if d.confirmedAt != 0 || len(d.corrections) == 0 && (shift-maxLag)*catchUpDivisor <= duration { // T5: a clock's drift is not deferred
		return false
	}
	d.corrections = slices.DeleteFunc(d.corrections, func(deferred record.Anchor) bool { return measureShift(current, deferred) > shift })
	if duration >= deferralMilliseconds {
		d.confirmedAt = arrival.Time
		return false
	}
	if count := len(d.corrections); count == 0 || shift > measureShift(current, d.corrections[count-1])+maxLag {
		arrival.Time = current.ConvertTimestamp(arrival.Timestamp) + shift
		d.corrections = append(d.corrections, arrival)
	}
	return true
}

// addCorrection takes each applied correction of current.
func (d *shiftDeferral) addCorrection(current, corrected record.Anchor) {
	if d.confirmedAt == 0 || len(d.corrections) == 0 || measureShift(current, corrected) <= 0 {
		d.corrections = nil
	} else {
		d.corrections = record.AppendAnchor(d.corrections, corrected)
	}
}

// takeBackfill returns the anchors from the first deferred correction to the current one, once they are due.
func (d *shiftDeferral) takeBackfill(now int64) (backfill []record.Anchor) {
	if d.confirmedAt != 0 && now-d.confirmedAt >= backfillDelayMilliseconds { // T5: live players pass first
		backfill, d.corrections = d.corrections, nil
	}
	return backfill
}

// dropSealed keeps the correction that the segment at sealedEnd would inherit.
func (d *shiftDeferral) dropSealed(sealedEnd protocol.Offset) {
	d.corrections = dropSealedAnchors(d.corrections, sealedEnd)
}

// measureShift returns what corrected adds to the dates of current.
func measureShift(current, corrected record.Anchor) int64 {
	return corrected.Time - current.ConvertTimestamp(corrected.Timestamp)
}
