package ingest

import "github.com/covey-live/baton/internal/core/lease/record"

// proposeWithoutTailCopy continues a takeover that finds no write quorum for a new segment. Trims
// and deletions must not need one, because they are what frees full disks.
func (o *opening) proposeWithoutTailCopy() {
	goal, isSeal := o.goal.(sealGoal)
	changed := o.next
	if isSeal {
		goal.change(&changed)
	}
	switch {
	case isSeal && changed.Deleted:
		// The same record trims the tail, so its offsets are neither read nor reused.
		o.next.SealedEnd = o.recovered.GetEnd()
		o.next.SealedFlags = o.next.SealedFlags.Add(record.CountFlags(o.recovered.Tail))
	case isSeal && !changed.Ended:
		// The segment stays open, and a later takeover recovers it again.
		revision := o.next.Revision
		o.next = o.base
		o.next.Revision = revision
	default:
		o.fail(o.newWriteQuorumError(o.stream))
		return
	}
	o.propose()
}

// awaitsTailCopy reports a record whose open segment is fenced, and has no owner any more.
func awaitsTailCopy(latest record.Record) bool {
	return latest.Open != nil && latest.Open.ID.Epoch < latest.Revision.Epoch
}
