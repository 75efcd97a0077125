package oracle

import (
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
)

// CheckLeaseLoss checks that a connection gets lease_lost only once its encoder has sent a later Hello, or a chosen
// record refuses it (L8).
func (h *Hello) CheckLeaseLoss() {
	s := h.stream
	isLaterAttempt := func(other Claim) bool { return other.Session == h.claim.Session && other.Attempt > h.claim.Attempt }
	isRefusal := func(chosen *record.Record) bool {
		return chosen.Session != h.claim.Session && chosen.Revision.Epoch > h.resumeEpoch ||
			h.claim.KeyGeneration != 0 && h.claim.KeyGeneration < chosen.GetMinKeyGeneration()
	}
	if !slices.ContainsFunc(s.claims, isLaterAttempt) && !s.hasChosenRecord(isRefusal) {
		s.failf(Resumption, "attempt %d lost the lease of epoch %d, but no chosen record refuses it", h.claim.Attempt, h.resumeEpoch)
	}
}
