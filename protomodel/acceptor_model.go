package main

// Model B: acceptor catch-up with incarnations and crash vectors, and the shard move.
//
// Requests can be delivered at any later time. A reply is recorded on delivery, so it can be counted
// long after its sender restarted. A quorum admits only replies that are consistent under L6, which
// covers discarding a superseded reply because that reply could have been lost instead.
// A member counts as lost from a restart on an old or empty disk until its catch-up completes.
// With Move, members 0-2 are the old group and members 3-5 the new one. Each epoch has one version.

const maxMembers = 6

type acceptorConfig struct {
	Options
	GroupSize               int
	Epochs                  []uint8 // epoch of each proposer
	RestartCount            uint8
	Snapshots, Reader, Move bool // Snapshots adds rollback to any earlier disk state
	Directed                bool // restricts scheduling and restarts so that BFS reaches 8 restarts; see emitDirected
	Witness, StaleWitness   bool // restarts of the process alone, and boots that ignore the witness; see acceptor_witness.go
	Join                    bool // with Move and without Witness, one node is in both groups; see acceptor_join.go
}

type acceptorDisk struct {
	promised, record, incarnation uint8 // record is a proposer index plus 1
	retired, initialized          bool  // applied the new map version; merged the old group's state
	vector                        [maxMembers]uint8
	version, parent               diskVersion // parent is the witnessed version that the boot of version verified
	resumable                     bool        // caught up, with only verified starts since
}

type quorum struct {
	replies, caughtUpCount uint8
	incarnations           [maxMembers]uint8
	merged                 acceptorDisk
}

const (
	caughtUp = iota
	learning
	registering
	stopped // killed between the first sync of its boot and the update of the witness
)

type member struct {
	disk, snapshot             acceptorDisk
	phase, highestSent, served uint8 // highest incarnation sent in a Register; highest that voted
	lost, wiped                bool  // wiped: started on an empty disk and has not caught up since
	restartCount               uint8 // counted only in a directed search
	quorum                     quorum
	staleLearned               uint8 // 1 + result of an earlier boot's first round (noNonce only)
	witness                    diskVersion
	ignoresWitness             bool
}

type leaseProposer struct {
	history uint8 // bitmask of the proposers whose records this one extends; 0 until it wins
	quorum  quorum
}

type acceptorState struct {
	members                         [maxMembers]member
	proposers                       [3]leaseProposer
	reader                          quorum
	chosen, restartCount, violation uint8
}

func (config *acceptorConfig) getMemberCount() int {
	if config.Move {
		return 2 * config.GroupSize
	}
	return config.GroupSize
}

func (config *acceptorConfig) getMajority() int { return config.GroupSize/2 + 1 }

func (config *acceptorConfig) getGroupMask(index int) uint8 {
	return (1<<config.GroupSize - 1) << (index / config.GroupSize * config.GroupSize)
}

func (config *acceptorConfig) getRecordEpoch(record uint8) uint8 {
	if record == 0 {
		return 0
	}
	return config.Epochs[record-1]
}

func (config *acceptorConfig) mergeDisk(target *acceptorDisk, source acceptorDisk) {
	target.promised = max(target.promised, source.promised)
	if config.getRecordEpoch(source.record) > config.getRecordEpoch(target.record) {
		target.record = source.record
	}
	target.retired, target.initialized = target.retired || source.retired, target.initialized || source.initialized
	for index, incarnation := range source.vector {
		target.vector[index] = max(target.vector[index], incarnation)
	}
}

// addReply adds the reply of member sender, unless it is a duplicate, from another group, or excluded by L6.
func (config *acceptorConfig) addReply(quorum *quorum, sender int, disk acceptorDisk, skipL6 bool) bool {
	if hasBit(quorum.replies, sender) || quorum.replies&^config.getGroupMask(sender) != 0 {
		return false
	}
	quorum.replies |= 1 << sender
	quorum.incarnations[sender] = disk.incarnation
	config.mergeDisk(&quorum.merged, disk)
	for index, incarnation := range quorum.incarnations {
		if hasBit(quorum.replies, index) && incarnation < quorum.merged.vector[index] && !skipL6 {
			return false
		}
	}
	return true
}

func (config *acceptorConfig) CreateInitialState() (state acceptorState) {
	for index := range config.GroupSize {
		state.members[index].disk.initialized = true
	}
	for index := 0; config.Witness && index < config.getMemberCount(); index++ {
		member := &state.members[index]
		member.witness = diskVersion{boot: 1, sequence: 1}
		member.disk.version, member.disk.resumable = member.witness, true
	}
	if config.Join {
		state.members[config.GroupSize].disk.resumable = true
	}
	return state
}

// emitDirected permits 2 restarts per member, one recovering member besides member 0, and
// restarts the others only during the first registration round of member 0. All other rounds are atomic.
func (config *acceptorConfig) emitDirected(state *acceptorState, emit func(Step, acceptorState)) {
	recoveringIndex := 0
	for index := range config.GroupSize {
		member := &state.members[index]
		if member.quorum.replies != 0 && (index != 0 || member.phase == learning) {
			config.emitCatchUp(state, index, emit)
			return
		}
		if member.phase != caughtUp {
			recoveringIndex = index
		}
	}
	for index := range config.GroupSize {
		member := &state.members[index]
		if member.phase != caughtUp {
			config.emitCatchUp(state, index, emit)
		}
		canRestart := member.phase == caughtUp && recoveringIndex == 0
		if first := &state.members[0]; index != 0 {
			canRestart = first.phase == registering && first.restartCount == 1 &&
				(recoveringIndex == index || recoveringIndex == 0 && member.restartCount == 0)
		}
		if canRestart && member.restartCount < 2 {
			config.emitRestart(state, index, emit)
		}
	}
}

func (config *acceptorConfig) EmitSuccessors(state *acceptorState, emit func(Step, acceptorState)) {
	if config.Witness {
		emit = versionWrites(state, emit)
	}
	if config.Directed {
		config.emitDirected(state, emit)
		return
	}
	if config.Join {
		config.emitJoin(state, emit)
	}
	for index := range config.getMemberCount() {
		member := &state.members[index]
		switch {
		case member.phase == stopped:
		case member.phase != caughtUp:
			config.emitCatchUp(state, index, emit)
		case !member.disk.initialized:
			config.emitHandover(state, index, emit)
			config.emitInheritance(state, index, emit)
		case !member.disk.retired:
			config.emitVotes(state, index, emit)
		}
		for peer := range config.getMemberCount() {
			if peer != index && hasBit(config.getGroupMask(index), peer) && state.members[peer].phase != stopped && state.members[peer].disk.vector[index] < member.highestSent {
				next := *state
				next.members[peer].disk.vector[index] = member.highestSent
				emit(Step{"Register(%d) of member %d reaches member %d, reply lost", int(member.highestSent), index, peer}, next)
			}
		}
		if state.restartCount < config.RestartCount {
			config.emitNodeRestart(state, index, emit)
		}
	}
}

func (config *acceptorConfig) emitVotes(state *acceptorState, index int, emit func(Step, acceptorState)) {
	disk := state.members[index].disk
	for id, epoch := range config.Epochs {
		if state.proposers[id].history == 0 && epoch > disk.promised {
			next := *state
			proposer := &next.proposers[id]
			next.members[index].disk.promised = epoch
			isCounted := config.addReply(&proposer.quorum, index, acceptorDisk{record: disk.record, incarnation: disk.incarnation, vector: disk.vector}, config.Has(noL6Prepare))
			if isCounted {
				if countBits(proposer.quorum.replies) == config.getMajority() {
					history := uint8(1) << id
					if base := proposer.quorum.merged.record; base != 0 {
						history |= state.proposers[base-1].history
					}
					*proposer = leaseProposer{history: history}
				}
				emit(Step{"p%d: Prepare(%d) promised by member %d", id, int(epoch), index}, next)
			}
		}
		if state.proposers[id].history != 0 && epoch >= disk.promised && epoch >= config.getRecordEpoch(disk.record) {
			next := *state
			next.members[index].disk.promised, next.members[index].disk.record = epoch, uint8(id+1)
			emit(Step{"p%d: Accept reaches member %d, reply lost", id, index, 0}, next)
			replies := &next.proposers[id].quorum
			isCounted := !hasBit(state.chosen, id) && config.addReply(replies, index, acceptorDisk{incarnation: disk.incarnation, vector: disk.vector}, config.Has(noL6Accept))
			if isCounted {
				if countBits(replies.replies) == config.getMajority() {
					next.chosen, *replies = next.chosen|1<<id, quorum{}
				}
				emit(Step{"p%d: Accept acknowledged by member %d", id, index, 0}, next)
			}
		}
	}
	if config.Reader && disk.record != 0 && !hasBit(state.chosen, int(disk.record-1)) &&
		(state.reader.replies == 0 || state.reader.merged.record == disk.record) &&
		(disk.promised <= config.getRecordEpoch(disk.record) || config.Has(noL3Promise)) {
		next := *state
		isCounted := config.addReply(&next.reader, index, acceptorDisk{record: disk.record, incarnation: disk.incarnation, vector: disk.vector}, config.Has(noL6Read))
		if isCounted {
			if countBits(next.reader.replies) == config.getMajority() {
				next.chosen, next.reader = next.chosen|1<<(disk.record-1), quorum{}
			}
			emit(Step{"reader: member %d reports the record of p%d", index, int(disk.record - 1), 0}, next)
		}
	}
}

// hasEnoughPeers implements the definition of "its peers" in L5.
func (config *acceptorConfig) hasEnoughPeers(quorum *quorum) bool {
	replyCount := countBits(quorum.replies)
	switch {
	case config.Has(noL5OtherMembers):
		return replyCount+1 >= config.getMajority()
	case !config.Has(caughtUpPeers) && !config.Has(excludeWipedPeers):
		return replyCount >= config.getMajority()
	}
	return int(quorum.caughtUpCount) >= config.getMajority() || replyCount == config.GroupSize-1
}

func (config *acceptorConfig) startRegistration(member *member, index int, learned uint8) {
	member.disk.incarnation = max(member.disk.vector[index], learned) + 1
	member.disk.vector[index] = member.disk.incarnation
	member.highestSent = max(member.highestSent, member.disk.incarnation)
	member.phase, member.quorum, member.disk.resumable = registering, quorum{}, false
	if config.Has(noNonce) {
		member.staleLearned = learned + 1
	}
}

func (config *acceptorConfig) emitCatchUp(state *acceptorState, index int, emit func(Step, acceptorState)) {
	phase := state.members[index].phase
	if stale := state.members[index].staleLearned; phase == learning && stale != 0 {
		next := *state
		config.startRegistration(&next.members[index], index, stale-1)
		emit(Step{"member %d counts delayed first-round replies to an earlier boot", index, 0, 0}, next)
	}
	for peer := range config.getMemberCount() {
		if peer == index || !hasBit(config.getGroupMask(index), peer) || hasBit(state.members[index].quorum.replies, peer) || state.members[peer].phase == stopped {
			continue
		}
		next := *state
		member, source := &next.members[index], &next.members[peer]
		format := "member %d learns from member %d"
		if phase == registering {
			format = "member %d registers with member %d, incarnation %d"
			source.disk.vector[index] = max(source.disk.vector[index], member.disk.incarnation)
		}
		reply := source.disk
		if (phase == learning) != config.Has(mergeBeforeRegister) {
			reply = acceptorDisk{incarnation: reply.incarnation, vector: reply.vector}
		}
		isCounted := config.addReply(&member.quorum, peer, reply, !config.Has(l6InCatchUp))
		if !isCounted {
			continue
		}
		if config.GroupSize > 3 && (source.phase == caughtUp && config.Has(caughtUpPeers) || !source.wiped && config.Has(excludeWipedPeers)) {
			member.quorum.caughtUpCount++ // in a group of 3 both clauses of L5 require both peers
		}
		switch merged := member.quorum.merged; {
		case config.canResume(member, index):
			member.phase, member.lost, member.quorum = caughtUp, false, quorum{}
		case config.hasEnoughPeers(&member.quorum) && phase == learning:
			config.startRegistration(member, index, merged.vector[index])
			merged.vector = [maxMembers]uint8{}
			config.mergeDisk(&member.disk, merged)
		case config.hasEnoughPeers(&member.quorum):
			config.finishCatchUp(&next, member, merged)
		}
		emit(Step{format, index, peer, int(member.disk.incarnation)}, next)
	}
}

func (config *acceptorConfig) finishCatchUp(state *acceptorState, member *member, merged acceptorDisk) {
	if config.Has(noL5Promise) {
		merged.promised = 0
	}
	if config.Has(noL5Record) {
		merged.record = 0
	}
	if config.Has(noVectorMerge) {
		merged.vector = [maxMembers]uint8{}
	}
	merged.retired = merged.retired && !config.Has(noMapVersionMerge)
	merged.initialized = merged.initialized || config.Has(noHandoverMarker)
	config.mergeDisk(&member.disk, merged)
	member.phase, member.lost, member.wiped, member.quorum = caughtUp, false, false, quorum{}
	member.disk.resumable = config.Witness
	if config.Has(checkIncarnations) {
		if member.disk.incarnation <= member.served {
			state.violation = 1
		}
		member.served = member.disk.incarnation
	}
}

func (config *acceptorConfig) emitHandover(state *acceptorState, index int, emit func(Step, acceptorState)) {
	for old := range config.GroupSize {
		if state.members[old].phase == stopped {
			continue
		}
		next := *state
		member := &next.members[index]
		next.members[old].disk.retired = !config.Has(noMoveRetire)
		isIgnored := state.members[old].phase != caughtUp || !config.addReply(&member.quorum, old, state.members[old].disk, config.Has(noL6Handover))
		if isIgnored {
			continue
		}
		if merged := member.quorum.merged; countBits(member.quorum.replies) == config.getMajority() || config.Has(noMoveMajority) {
			config.mergeDisk(&member.disk, acceptorDisk{promised: merged.promised, record: merged.record, initialized: true})
			member.quorum = quorum{}
		}
		emit(Step{"old member %d hands over to new member %d", old, index, 0}, next)
	}
}

func (config *acceptorConfig) emitRestart(state *acceptorState, index int, emit func(Step, acceptorState)) {
	next := *state
	member := &next.members[index]
	if config.Snapshots && member.snapshot == (acceptorDisk{}) && !hasVersionedSnapshot(state) {
		member.snapshot = member.disk
		emit(Step{"snapshot of the disk of member %d", index, 0, 0}, next)
		member.snapshot = acceptorDisk{}
	}
	next.restartCount++
	if config.Witness {
		emit = config.startBoot(index, emit)
	}
	if config.Directed {
		member.restartCount++
	}
	// The confirmation round fails if a peer restarts before the registration round completes.
	for peer := range next.members {
		if other := &next.members[peer]; other.phase == registering && hasBit(other.quorum.replies, index) && !config.Has(noConfirm) {
			other.quorum = quorum{}
		}
	}
	member.quorum = (quorum{})
	if !config.Has(noL5) {
		member.phase = learning
	}
	emit(Step{intactDiskFormat, index, 0, 0}, next)
	otherLostCount, otherWiped := 0, false
	for peer := range config.getMemberCount() {
		if peer != index && hasBit(config.getGroupMask(index), peer) && state.members[peer].lost {
			otherLostCount, otherWiped = otherLostCount+1, state.members[peer].wiped
		}
	}
	canRollBack := otherLostCount == 0 || otherLostCount == 1 && config.Has(twoLostMembers)
	if canRollBack || otherLostCount == 1 && otherWiped && config.Has(twoWipedMembers) {
		member.lost, member.disk = true, acceptorDisk{initialized: index < config.GroupSize}
		member.wiped = config.Has(excludeWipedPeers) || config.Has(twoWipedMembers)
		emit(Step{"restart member %d, empty disk", index, 0, 0}, next)
		member.disk, member.wiped = member.snapshot, false
		if canRollBack && member.disk != (acceptorDisk{}) {
			emit(Step{"restart member %d, disk rolled back to its snapshot", index, 0, 0}, next)
		}
	}
}

func (config *acceptorConfig) CheckState(state *acceptorState) string {
	if state.violation != 0 {
		return "an incarnation number that already voted was reused"
	}
	for first, firstEpoch := range config.Epochs {
		for second, secondEpoch := range config.Epochs {
			history := state.proposers[second].history
			if first != second && firstEpoch == secondEpoch && history != 0 && state.proposers[first].history != 0 {
				return "two winners of one epoch"
			}
			if firstEpoch < secondEpoch && hasBit(state.chosen, first) && hasBit(state.chosen, second) && !hasBit(history, first) {
				return "a chosen record was lost"
			}
		}
	}
	for index := 0; config.Has(checkSuperseded) && index < config.GroupSize; index++ {
		for peer := range config.GroupSize {
			if member := &state.members[index]; member.phase == caughtUp && state.members[peer].disk.vector[index] > member.disk.incarnation {
				return "a running member is superseded and L6 discards its replies"
			}
		}
	}
	return ""
}
