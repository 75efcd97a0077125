package ingest

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// minSteadyMilliseconds after a jump include a report, and enough samples of the link.
	minSteadyMilliseconds = 3000
	// The least lag of the first settlingMilliseconds after a jump excludes the jitter of its chunk.
	settlingMilliseconds = 1000
	// maxJitterMilliseconds is the variation of the lag on a link without a backlog.
	maxJitterMilliseconds = 250
)

// findPendingPause returns the correction of a jump that has not had its two windows, if the lag has
// been steady from there to lastArrival, and nothing shows a backlog.
func (d *driftDetector) findPendingPause(current record.Anchor, lastArrival int64) (corrected record.Anchor, found bool) {
	h, duration := d.lags, lastArrival-d.lags.jump.Time
	isSteady := h.jumpGain*catchUpDivisor <= duration-settlingMilliseconds && h.lastLag-h.jumpLag <= max(maxJitterMilliseconds, duration/catchUpDivisor)
	if h.jump.Time == 0 || duration < minSteadyMilliseconds || !isSteady || // T2: a pending pause is steady
		h.hadBacklog { // T2: a pending pause is no backlog
		return corrected, false
	}
	corrected = h.jump
	corrected.Time = max(current.ConvertTimestamp(corrected.Timestamp)+h.jumpLag-d.backlog, current.Time)
	return corrected, true
}

// interruptsLags reports whether header starts a timeline or follows a pause, so that no window can confirm an earlier jump.
// A source that has dropped its backlog to catch up was only delayed.
func (t *anchorTracker) interruptsLags(header protocol.ChunkHeader, now int64) bool {
	lag := now - t.current.ConvertTimestamp(header.Timestamp)
	growth := lag - t.drift.lags.lastLag
	hasCaughtUp := growth < -maxLag && lag >= -maxLag
	return growth > maxLag || header.Flags&protocol.FlagDiscontinuity != 0 && !hasCaughtUp
}

// correctPendingPause applies the result of findPendingPause.
func (t *anchorTracker) correctPendingPause() {
	if corrected, found := t.drift.findPendingPause(t.current, t.previous.Time); found {
		t.mediaEndTime += measureShift(t.current, corrected)
		t.shifts.addCorrection(t.current, corrected, t.previous.Time)
		t.addAnchor(corrected)
	}
}
