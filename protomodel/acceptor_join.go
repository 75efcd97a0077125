package main

// Joining a new group under W3 in model B. The first members of the old and the new group are one node,
// whose base boot the move names. The witness is reduced to its result: a restart is verified or not.

const intactDiskFormat = "restart member %d, intact disk"

// emitNodeRestart restarts both members of the shared node on the same disk, and any other member alone.
func (config *acceptorConfig) emitNodeRestart(state *acceptorState, index int, emit func(Step, acceptorState)) {
	switch {
	case !config.Join || index%config.GroupSize != 0:
		config.emitRestart(state, index, emit)
	case index == 0:
		wasResumable := state.members[config.GroupSize].disk.resumable
		config.emitRestart(state, 0, func(oldStep Step, restarted acceptorState) {
			restarted.restartCount--
			config.emitRestart(&restarted, config.GroupSize, func(step Step, next acceptorState) {
				if step.Format != oldStep.Format {
					return
				}
				disk := &next.members[config.GroupSize].disk
				disk.resumable = wasResumable && config.Has(noJoinBaseBoot)
				emit(oldStep, next)
				disk.resumable = wasResumable
				if step.Format == intactDiskFormat {
					emit(Step{intactDiskFormat + ", verified", 0, 0, 0}, next)
				}
			})
		})
	}
}

// emitJoin lets the shared node learn of the move after a catch-up in the old group.
func (config *acceptorConfig) emitJoin(state *acceptorState, emit func(Step, acceptorState)) {
	next := *state
	old, joining := &next.members[0], &next.members[config.GroupSize]
	if (old.phase == caughtUp || config.Has(noJoinCatchUp)) && !old.disk.retired && joining.phase == learning && joining.disk == (acceptorDisk{}) {
		old.disk.retired, joining.disk.resumable, joining.quorum = true, true, quorum{}
		emit(Step{"member 0 learns of the move, and joins as member %d", config.GroupSize, 0, 0}, next)
	}
}

// emitInheritance copies the state and the handover marker from one other member of the new group.
func (config *acceptorConfig) emitInheritance(state *acceptorState, index int, emit func(Step, acceptorState)) {
	for peer := config.GroupSize; config.Join && peer < config.getMemberCount(); peer++ {
		if source := state.members[peer].disk; peer != index && (source.initialized || config.Has(noInheritMarker)) {
			next := *state
			config.mergeDisk(&next.members[index].disk, acceptorDisk{promised: source.promised, record: source.record, initialized: true})
			emit(Step{"member %d inherits from member %d", index, peer, 0}, next)
		}
	}
}
