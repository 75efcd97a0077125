package main

// Symmetry reduction: Canonicalize renames interchangeable acceptors or nodes in the order of a sort
// key. Any renaming is sound; the key only determines how many symmetric states share one hash.

// permutation maps a new index to an old index.
type permutation [maxMembers]int

var identity = permutation{0, 1, 2, 3, 4, 5}

// sortRange orders the indexes in [from, to) by keys.
func (order *permutation) sortRange(keys *[maxMembers]uint64, from, to int) {
	for next := from + 1; next < to; next++ {
		for index := next; index > from && keys[order[index]] < keys[order[index-1]]; index-- {
			order[index], order[index-1] = order[index-1], order[index]
		}
	}
}

func (order *permutation) permuteMasks(masks ...*uint8) {
	for _, mask := range masks {
		source := *mask
		*mask = 0
		for index := 0; source != 0 && index < maxMembers; index++ {
			*mask |= source >> order[index] & 1 << index
		}
	}
}

func (order *permutation) permuteSlices(slices ...[]uint8) {
	for _, values := range slices {
		var source [maxMembers]uint8
		copy(source[:], values)
		for index := range values {
			values[index] = source[order[index]]
		}
	}
}

func extendKey(key *uint64, values ...uint8) {
	for _, value := range values {
		*key = *key*1099511628211 + uint64(value)
	}
}

func (config *segmentConfig) Canonicalize(state segmentState) segmentState {
	var acceptorKeys, nodeKeys [maxMembers]uint64
	segments, records := state.segments[1:2*len(config.Epochs)+1], state.records[1:2*len(config.Epochs)+1]
	proposers := state.proposers[:len(config.Epochs)]
	for index := range 3 {
		extendKey(&acceptorKeys[index], state.promised[index], state.accepted[index])
		for id := range proposers {
			extendKey(&acceptorKeys[index], proposers[id].promises>>index&1, records[2*id].acceptedBy>>index&1, records[2*id+1].acceptedBy>>index&1)
		}
	}
	for node := range config.NodeCount {
		extendKey(&nodeKeys[node], state.fencedRank[node])
		for id := range segments {
			segment, proposer := &segments[id], &proposers[id/2]
			extendKey(&nodeKeys[node], segment.restarted>>node&1, segment.stored[node], segment.buffered[node], segment.acknowledged[node],
				segment.watermark[node], segment.witnessed[node], segment.covered>>node&1, proposer.replies>>node&1, proposer.lengths[node])
		}
	}
	acceptors, nodes := identity, identity
	acceptors.sortRange(&acceptorKeys, 0, 3)
	nodes.sortRange(&nodeKeys, 0, config.NodeCount)
	acceptors.permuteSlices(state.promised[:], state.accepted[:])
	nodes.permuteSlices(state.fencedRank[:])
	for id := range segments {
		acceptors.permuteMasks(&records[id].acceptedBy)
		if segment := &segments[id]; segment.replicas != 0 {
			nodes.permuteMasks(&segment.replicas, &segment.restarted, &segment.lost, &segment.covered)
			nodes.permuteSlices(segment.stored[:], segment.buffered[:], segment.acknowledged[:], segment.watermark[:], segment.witnessed[:])
		}
	}
	for id := range proposers {
		acceptors.permuteMasks(&proposers[id].promises)
		nodes.permuteMasks(&proposers[id].replies, &proposers[id].authoritative)
		nodes.permuteSlices(proposers[id].lengths[:])
	}
	return state
}

func (order *permutation) permuteQuorum(quorum *quorum) {
	if quorum.replies != 0 {
		order.permuteMasks(&quorum.replies)
		order.permuteSlices(quorum.incarnations[:], quorum.merged.vector[:])
	}
}

func (config *acceptorConfig) Canonicalize(state acceptorState) acceptorState {
	var keys [maxMembers]uint64
	memberCount, order, source := config.getMemberCount(), identity, state.members
	for index := range memberCount {
		member := &source[index]
		extendKey(&keys[index], member.phase, member.restartCount, member.highestSent, member.disk.incarnation, member.disk.promised, member.disk.record,
			member.snapshot.promised, member.snapshot.version.boot, member.disk.version.boot, uint8(countBits(member.quorum.replies)), state.reader.replies>>index&1)
		for id := range config.Epochs {
			extendKey(&keys[index], state.proposers[id].quorum.replies>>index&1)
		}
		var vectorSum, replyCount uint8
		for peer := range memberCount {
			vectorSum, replyCount = vectorSum+member.disk.vector[peer], replyCount+source[peer].quorum.replies>>index&1
		}
		extendKey(&keys[index], vectorSum, replyCount)
	}
	fixedCount := 0
	if config.Directed || config.Join {
		fixedCount = 1
	}
	order.sortRange(&keys, fixedCount, config.GroupSize)
	order.sortRange(&keys, config.GroupSize+fixedCount, memberCount)
	for index := range memberCount {
		member := &state.members[index]
		*member = source[order[index]]
		order.permuteSlices(member.disk.vector[:], member.snapshot.vector[:])
		order.permuteQuorum(&member.quorum)
	}
	for id := range config.Epochs {
		order.permuteQuorum(&state.proposers[id].quorum)
	}
	order.permuteQuorum(&state.reader)
	return state
}

func (config *sessionConfig) Canonicalize(state sessionState) sessionState {
	var keys [maxMembers]uint64
	for index := range 3 {
		extendKey(&keys[index], state.promised[index], state.accepted[index])
		for _, request := range state.hellos {
			extendKey(&keys[index], request.promises>>index&1, request.acceptedBy>>index&1)
		}
	}
	order := identity
	order.sortRange(&keys, 0, 3)
	order.permuteSlices(state.promised[:], state.accepted[:])
	for id := range state.hellos {
		order.permuteMasks(&state.hellos[id].promises, &state.hellos[id].acceptedBy)
	}
	return state
}
