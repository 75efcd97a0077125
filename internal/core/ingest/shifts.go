package ingest

import (
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// shiftHistory keeps the forward corrections of a timeline revocable (T4). A delay before the publisher
// looks like a slow or stopped clock while it lasts, but only a delay is made up later. Its times are in milliseconds.
type shiftHistory struct {
	// corrections are the anchors since the timeline's first that cover the open segment, ascending.
	corrections []record.Anchor
	// total is what the corrections have added to the dates, and no step back has removed.
	total int64
	// alignedAt is the time of the last forward correction or revocation, which left no lead.
	alignedAt int64
	steps     stepHistory
}

// stepHistory describes the steps back since total was 0. They belong to a fast clock or to a catch-up.
type stepHistory struct {
	// firstAt is the time of the first, or 0. firstTotal is the total that it left.
	firstAt, firstTotal int64
	lastOffset          protocol.Offset
}

// addCorrection records that corrected follows current on the same timeline, and reports a step back of a catch-up.
func (h *shiftHistory) addCorrection(current, corrected record.Anchor, now int64) (isCatchUpStep bool) {
	if h.total == 0 {
		h.steps = stepHistory{}
	}
	shift := corrected.Time - max(current.ConvertTimestamp(corrected.Timestamp), current.Time)
	if h.corrections, h.total = record.AppendAnchor(h.corrections, corrected), max(h.total+shift, 0); shift > 0 {
		h.alignedAt = now
		return false
	}
	if h.steps.lastOffset = corrected.Offset; h.steps.firstAt == 0 {
		h.steps.firstAt, h.steps.firstTotal = now, h.total
	}
	return h.exceedsClockDrift(now)
}

// exceedsClockDrift reports whether the dates have moved back faster, since the first step, than a fast clock needs.
func (h *shiftHistory) exceedsClockDrift(now int64) bool {
	return (h.steps.firstTotal-h.total)*catchUpDivisor > now-h.steps.firstAt
}

// isCatchingUp reports whether lead follows a forward correction, and has grown faster or further than
// that of a fast clock, which steps back remove.
func (h *shiftHistory) isCatchingUp(lead, now int64) bool {
	return h.total > 0 && lead > max(maxLead, min((now-h.alignedAt)/catchUpDivisor, maxLag)) // T4: a fast clock revokes nothing
}

// dropSealed keeps the correction that the segment at sealedEnd inherits.
func (h *shiftHistory) dropSealed(sealedEnd protocol.Offset) {
	h.corrections = dropSealedAnchors(h.corrections, sealedEnd)
}

func dropSealedAnchors(anchors []record.Anchor, sealedEnd protocol.Offset) []record.Anchor {
	return anchors[max(record.CountAnchorsBelow(anchors, sealedEnd)-1, 0):]
}

// revokeShifts removes up to lead from the latest corrections, of which current is the last. The
// result replaces them from its offset.
func (h *shiftHistory) revokeShifts(current record.Anchor, lead, now int64) record.Anchor {
	if h.total-lead <= maxLead { // No later lead would remove the rest.
		lead = h.total
	}
	current.Time, h.total, h.alignedAt = current.Time-lead, h.total-lead, now
	return h.alignCorrections(current, now)
}

// alignCorrections moves back the latest corrections that give later dates than current, except those before
// a step of a fast clock. The result replaces them from its offset.
func (h *shiftHistory) alignCorrections(current record.Anchor, now int64) record.Anchor {
	revised := current
	for _, earlier := range slices.Backward(h.corrections[:record.CountAnchorsBelow(h.corrections, current.Offset)]) {
		limit := current.ConvertTimestamp(earlier.Timestamp)
		if earlier.Time <= limit || earlier.Offset < h.steps.lastOffset && !h.exceedsClockDrift(now) {
			break
		}
		revised = record.Anchor{Offset: earlier.Offset, Timestamp: earlier.Timestamp, Time: limit}
	}
	h.corrections = record.AppendAnchor(h.corrections, revised)
	return revised
}
