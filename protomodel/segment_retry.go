package main

// Retries in model A (S5). A later proposer stands for the next epoch of a takeover whose proposal has no known outcome.

// emitRetry lets the proposer at index continue a takeover that has proposed, and may have sent early data.
func (config *segmentConfig) emitRetry(state *segmentState, index int, emit func(Step, segmentState)) {
	for previous := 0; config.Retries && previous < index; previous++ {
		if old := state.proposers[previous]; old.kind == resume && old.phase == proposed {
			next, id := *state, uint8(2*previous+1)
			if !config.Has(noS5RetryStop) {
				next.proposers[previous] = takeover{phase: retried}
			}
			next.proposers[index] = takeover{phase: preparing, kind: resume, session: old.session, ownRecord: id, ownEnd: old.end}
			emit(Step{"p%d: retry of record %d", index, int(id), 0}, next)
		}
	}
}

// omitsEarlyData reports whether proposer seals the segment of its base at ownEnd, whatever the replicas hold.
func (config *segmentConfig) omitsEarlyData(proposer *takeover) bool {
	return proposer.ownRecord != 0 && (proposer.base == proposer.ownRecord || config.Has(noS5RetryOwnRecord))
}
