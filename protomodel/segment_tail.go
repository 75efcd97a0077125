package main

// Slow and resent tails in model A (S4). Under the rules, a takeover that discards its copy continues in a new
// epoch, which the next proposer stands for.

import "slices"

// emitIgnoredReply lets a recovery replace the longest reply with one of the second length that is not authoritative.
func (config *segmentConfig) emitIgnoredReply(state *segmentState, index int, emit func(Step, segmentState)) {
	lengths := state.proposers[index].lengths
	if !config.SlowTails || slices.Max(lengths[:]) == getSecondHighest(lengths) {
		return
	}
	next, node := *state, slices.Index(lengths[:], slices.Max(lengths[:]))
	proposer := &next.proposers[index]
	proposer.lengths[node], proposer.authoritative = getSecondHighest(lengths), proposer.authoritative&^(1<<node)
	if countBits(proposer.authoritative) >= config.ReplicaCount-1 || config.Has(noS4IgnoreQuorum) {
		emit(Step{"p%d: ignore the reply of node %d", index, node, 0}, next)
	}
}

// emitRecoveryInSameEpoch discards a copy and fences again, so the next segment has the ID of that copy.
func (config *segmentConfig) emitRecoveryInSameEpoch(state *segmentState, index int, emit func(Step, segmentState)) {
	if old := state.proposers[index]; config.Has(noS4NewEpoch) && old.phase == copying && old.cut < old.end {
		next := *state
		next.proposers[index] = takeover{phase: recovering, kind: old.kind, session: old.session, base: old.base, target: state.records[old.base].open}
		emit(Step{"p%d: discard the copy", index, 0, 0}, next)
	}
}

// rebuildTail fills created with the epoch labels of a fence reply and the payloads that the proposer's encoder
// resends. No replica need still have them. The model has no checksum, which the rule therefore does not rely on.
func (config *segmentConfig) rebuildTail(state *segmentState, index int, created *segment) (isRebuilt bool) {
	proposer := &state.proposers[index]
	if !config.Resends || created.start == created.written || proposer.kind == expiry || proposer.kind == newSession && !config.Has(noS4ResendSession) {
		return false
	}
	for offset := created.start; offset < created.written; offset++ {
		stored := state.segments[proposer.target].content[offset]
		if stored>>4 != proposer.session && proposer.kind == resume {
			return false // An encoder resends nothing below the offset of its first Resume.
		}
		label := stored & 0x0f
		if config.Has(noS4ResendLabels) {
			label = config.Epochs[index]
		}
		created.content[offset] = proposer.session<<4 | label
	}
	return true
}

// openWriter replaces the state of the writer with that of created. The replicas keep theirs.
func (segment *segment) openWriter(created *segment) {
	segment.replicas, segment.content = created.replicas, created.content
	segment.start, segment.written, segment.committed = created.start, created.written, created.committed
}

func (segment *segment) getStoredOffsets() uint8 {
	return segment.stored[0] | segment.stored[1] | segment.stored[2] | segment.stored[3]
}
