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
}

// addCorrection records that corrected follows current on the same timeline.
func (h *shiftHistory) addCorrection(current, corrected record.Anchor, now int64) {
	shift := corrected.Time - max(current.ConvertTimestamp(corrected.Timestamp), current.Time)
	if h.corrections, h.total = record.AppendAnchor(h.corrections, corrected), max(h.total+shift, 0); shift > 0 {
		h.alignedAt = now
	}
}

// isCatchingUp reports whether lead follows a forward correction, and has grown faster or further than
// that of a fast clock, which steps back remove.
func (h *shiftHistory) isCatchingUp(lead, now int64) bool {
	return h.total > 0 && lead > max(maxLead, min((now-h.alignedAt)/catchUpDivisor, maxLag)) // T4: a fast clock revokes nothing
}

// dropSealed keeps the correction that the segment at sealedEnd inherits.
func (h *shiftHistory) dropSealed(sealedEnd protocol.Offset) {
	h.corrections = h.corrections[max(record.CountAnchorsBelow(h.corrections, sealedEnd)-1, 0):]
}

// revokeShifts removes up to lead from the latest corrections, of which current is the last. The
// result replaces them from its offset.
func (h *shiftHistory) revokeShifts(current record.Anchor, lead, now int64) record.Anchor {
	if h.total-lead <= maxLead { // No later lead would remove the rest.
		lead = h.total
	}
	current.Time, h.total, h.alignedAt = current.Time-lead, h.total-lead, now
	revised := current
	for _, earlier := range slices.Backward(h.corrections) {
		limit := current.ConvertTimestamp(earlier.Timestamp)
		if earlier.Time <= limit {
			break
		}
		revised = record.Anchor{Offset: earlier.Offset, Timestamp: earlier.Timestamp, Time: limit}
	}
	h.corrections = record.AppendAnchor(h.corrections, revised)
	return revised
}
