package main

// The restart witness in model A (W1, W2).

// matchesWitness reports whether a restarted node answers a fence authoritatively.
func (config *segmentConfig) matchesWitness(segment *segment, node int) bool {
	return (hasBit(segment.covered, node) || config.Has(noW2Boots)) &&
		(segment.getLength(segment.stored[node]) >= segment.witnessed[node] || config.Has(counterWithoutLengths))
}

func (config *segmentConfig) emitWitnessSteps(state *segmentState, id uint8, node int, emit func(Step, segmentState)) {
	segment := &state.segments[id]
	if config.Has(noW1BeforeAck) && !hasBit(segment.restarted, node) && segment.witnessed[node] < segment.acknowledged[node] {
		next := *state
		next.segments[id].witnessed[node] = segment.acknowledged[node]
		emit(Step{"witness of node %d records segment %d", node, int(id), 0}, next)
	}
	if segment.witnessed[node] == 0 {
		return
	}
	latest := config.getLatestChosen(state)
	if config.getRank(latest) >= config.getRank(id) && state.records[latest].open != id || config.Has(noW1ReleaseEvidence) {
		next := *state
		next.segments[id].witnessed[node] = 0
		emit(Step{"witness of node %d releases segment %d", node, int(id), 0}, next)
	}
}

// emitWitnessOutcomes emits a restart of node, which leads from previous to restarted, as a reboot and
// as a restart of the process alone.
func (config *segmentConfig) emitWitnessOutcomes(previous *segmentState, node int, step Step, restarted segmentState, emit func(Step, segmentState)) {
	rebooted, bit := restarted, uint8(1)<<node
	for id := range restarted.segments {
		rebooted.segments[id].covered &^= bit
		rebooted.segments[id].witnessed[node] = 0
		restarted.segments[id].covered |= restarted.segments[id].replicas & bit &^ previous.segments[id].restarted
	}
	emit(step, rebooted)
	// A count of syncs detects an empty disk, but not a chunk that is missing because it is corrupt.
	if !config.Witness || config.Has(counterWithoutLengths) && step.Format == emptyDiskFormat {
		return
	}
	step.Format += ", with its witness"
	emit(step, restarted)
	for id := range restarted.segments {
		if segment := &restarted.segments[id]; previous.segments[id].buffered[node] != 0 && !hasBit(segment.lost, node) {
			segment.stored[node] |= previous.segments[id].buffered[node]
			emit(Step{step.Format + " and unacknowledged writes", step.First, step.Second, 0}, restarted)
		}
	}
}
