package main

// The restart witness in model B (W1, W3). One member at most has a snapshot.

import "slices"

// diskVersion identifies a write of a register store. The zero value is no version.
type diskVersion struct{ boot, sequence uint8 }

func hasVersionedSnapshot(state *acceptorState) bool {
	return slices.ContainsFunc(state.members[:], func(member member) bool { return member.snapshot.version.boot != 0 })
}

// versionWrites wraps emit, so that each step that changes a disk raises its version and updates the
// witness. Versions are only compared, so the sequence rises only when another copy of it exists.
func versionWrites(previous *acceptorState, emit func(Step, acceptorState)) func(Step, acceptorState) {
	return func(step Step, next acceptorState) {
		for index := range next.members {
			member := &next.members[index]
			if next.restartCount != previous.restartCount || member.disk == previous.members[index].disk {
				continue
			}
			if member.disk.version == member.snapshot.version {
				member.disk.version.sequence++
			}
			if !member.ignoresWitness {
				member.witness = member.disk.version
			}
		}
		emit(step, next)
	}
}

func (config *acceptorConfig) matchesWitness(disk acceptorDisk, witness diskVersion) bool {
	isSameBoot := disk.version.boot == witness.boot || config.Has(counterWithoutBoot)
	return witness.boot != 0 && (isSameBoot && disk.version.sequence >= witness.sequence || disk.parent == witness)
}

// writeFirstVersion verifies the disk of a starting member, and syncs the first write of its boot.
func (config *acceptorConfig) writeFirstVersion(member *member, boot uint8) {
	disk := &member.disk
	if config.matchesWitness(*disk, member.witness) {
		disk.parent, disk.resumable = member.witness, disk.resumable || config.Has(counterWithoutCatchUp)
	} else {
		disk.parent, disk.resumable = diskVersion{}, false
	}
	disk.version.boot = boot
	if config.Has(counterWithoutBoot) {
		disk.version.sequence++
	} else {
		disk.version.sequence = 1
	}
}

// startBoot wraps emit, so that each restart of the member at index occurs with every state of its witness.
func (config *acceptorConfig) startBoot(index int, emit func(Step, acceptorState)) func(Step, acceptorState) {
	return func(step Step, restarted acceptorState) {
		emitVariant := func(suffix string, witness diskVersion, phase uint8, ignoresWitness bool) {
			next := restarted
			member := &next.members[index]
			member.witness, member.phase, member.ignoresWitness = witness, phase, ignoresWitness
			config.writeFirstVersion(member, next.restartCount+1)
			member.witness = member.disk.version
			if ignoresWitness || phase == stopped {
				member.witness = restarted.members[index].witness
			}
			emit(Step{step.Format + suffix, index, 0, 0}, next)
		}
		emitVariant("", diskVersion{}, learning, false)
		emitVariant(", with its witness", restarted.members[index].witness, learning, false)
		emitVariant(", killed before it updates its witness", restarted.members[index].witness, stopped, false)
		if config.StaleWitness {
			emitVariant(", ignoring its witness", diskVersion{}, learning, true)
		}
	}
}

// canResume implements W3: the member keeps its incarnation if a majority, itself included, knows no higher one.
func (config *acceptorConfig) canResume(member *member, index int) bool {
	return member.disk.resumable && countBits(member.quorum.replies)+1 >= config.getMajority() &&
		(member.quorum.merged.vector[index] <= member.disk.incarnation || config.Has(noW3PeerCheck))
}
