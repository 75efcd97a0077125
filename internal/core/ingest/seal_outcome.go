package ingest

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// effect says whether a rejected proposal was nevertheless extended by a chosen record.
// The effect of several proposals is the highest of theirs.
type effect uint8

const (
	effectAbsent effect = iota
	effectUnknown
	effectPresent
)

// sealProposal describes a proposal of a sealHandler. session and wasEnded are from before its change.
type sealProposal struct {
	revision record.Revision
	end      protocol.Offset
	session  record.SessionID
	wasEnded bool
}

// resolveOutcome follows a failure after a rejected proposal. The new session that causes a conflict may have
// extended that proposal. A later chosen record shows whether it did, and the proposal can take no effect after it (L1).
func (g *sealHandler) resolveOutcome(failure error) {
	if g.findEffect == nil || protocol.GetCode(failure) != protocol.CodeConflict {
		g.done(record.Record{}, protocol.MarkOutcomeUnknown(failure))
		return
	}
	g.service.ResolveRecord(g.stream, func(chosen record.Record, err error) {
		found := effectUnknown
		if err == nil && chosen.Revision.IsAfter(g.latest.revision) {
			found = effectAbsent
			for _, rejected := range g.rejected {
				found = max(found, g.findEffect(rejected, chosen))
			}
		}
		switch found {
		case effectPresent:
			g.done(chosen, nil)
		case effectAbsent:
			g.done(record.Record{}, failure)
		case effectUnknown:
			g.done(record.Record{}, protocol.MarkOutcomeUnknown(failure))
		}
	})
}

// findDeletionEffect also counts a later deletion, which covers all that rejected would have deleted.
func findDeletionEffect(rejected sealProposal, chosen record.Record) effect {
	if chosen.DeletionEpoch >= rejected.revision.Epoch {
		return effectPresent
	}
	return effectAbsent
}

// findEndEffect looks at the broadcast that has the last byte before rejected. It may have left the record.
func findEndEffect(rejected sealProposal, chosen record.Record) effect {
	history := chosen.GetHistory()
	if rejected.wasEnded || chosen.Session == rejected.session {
		return effectAbsent
	}
	if rejected.end <= chosen.StartOffset { // No byte remains to show it, and the session is refused either way.
		return effectPresent
	}
	for _, listed := range history.Broadcasts {
		switch {
		case listed.Start >= rejected.end:
		case !listed.EndsBy(rejected.end):
			return effectAbsent
		case listed.End == rejected.end && !history.IsIncomplete(listed):
			return effectPresent
		case listed.End == rejected.end && history.FinalizedEnd < listed.End:
			return effectAbsent
		}
	}
	return effectUnknown
}
