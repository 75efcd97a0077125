package read

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
)

// relocationHedgeDelay covers a quorum read and a fetch, each at the longest round trip.
const relocationHedgeDelay = 400 * time.Millisecond

// listRelocationAttempts returns the attempts that follow those for the copies of source.Segment.
// Repair, archiving or retention may have deleted all of those, and a dead replica would then delay
// the failure of the fetch, and thus its retry, by fetchTimeout.
//
// The first attempt reads the descriptor register, and runs listAttempts for any new copy. The second
// reads the record, and ends the fetch without a result if the log no longer has source.
func listRelocationAttempts[T any](st *stream, source SegmentRange, listAttempts func(SegmentRange) []attempt[T]) []attempt[T] {
	fetchNewCopies := func(done func(T, error)) runningAttempt {
		var running runningAttempt
		isCanceled := false
		st.findNewCopies(source, func(relocated SegmentRange) {
			if !isCanceled {
				running = runHedged(st.env, listAttempts(relocated), done)
			}
		})
		return cancelFunc(func() {
			isCanceled = true
			if running != nil {
				running.cancel()
			}
		})
	}
	checkRecord := func(done func(T, error)) runningAttempt {
		st.recordQueries.requestResult(func(_ record.Record, err error) {
			var zero T
			if err == nil && st.isObsolete(source) {
				err = errObsoleteRange
			}
			done(zero, cmp.Or(err, errNoSource))
		})
		return nil
	}
	return []attempt[T]{{"new copies", relocationHedgeDelay, fetchNewCopies}, {"lease record", fetchTimeout, checkRecord}}
}

// findNewCopies returns source with only the copies that its descriptor has gained, possibly none.
func (st *stream) findNewCopies(source SegmentRange, done func(SegmentRange)) {
	st.service.dependencies.Lease.ListDescriptors(st.name, source.From, 1, func(page []record.Descriptor, err error) {
		if err != nil || len(page) == 0 || page[0].ID != source.Segment.ID || page[0].Version <= source.Segment.Version {
			done(SegmentRange{})
			return
		}
		st.descriptors = page // The other cached descriptors are probably stale too.
		untried := page[0]
		untried.Archived = untried.Archived && !source.Segment.Archived
		untried.Replicas = slices.DeleteFunc(slices.Clone(untried.Replicas), func(replica record.Replica) bool {
			return slices.Contains(source.Segment.Replicas, replica)
		})
		done(SegmentRange{st.name, untried, source.From, min(source.End, untried.End)}) // S6: below the sealed end.
	})
}

// isObsolete reports that the record shows source.From to be trimmed, deleted, or in a tail that a
// takeover has moved to another segment.
func (st *stream) isObsolete(source SegmentRange) bool {
	if checkOffset(st.name, st.record, source.From) != nil {
		return true
	}
	if source.From >= st.record.SealedEnd {
		return !st.isOpenSegment(source.Segment.ID)
	}
	current, found := st.findRange(source.From, source.End)
	return found && current.Segment.ID != source.Segment.ID
}
