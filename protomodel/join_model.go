package main

// Model J: one node that is a member of consecutive groups of a shard, and joins them under W4.
//
// A chain is a sequence of boots with one base boot. Any chain may run at any time, as after a rollback of
// the disk to the state that a stale witness describes. Model B covers the quorums, so here a
// registration and a handover are atomic, and only the latest group answers. Chains and generations count from 1.

const joinChainCount, joinGroupCount = 2, 4

type joinConfig struct{ Options }

type joinIdentity struct{ generation, incarnation, chain uint8 }

type joinChain struct {
	generation, incarnation uint8
	isResumable             bool
	earlier                 joinIdentity
}

type joinState struct {
	chains [joinChainCount + 1]joinChain
	// namedChains has, by generation, the chain that the move names.
	namedChains [joinGroupCount + 1]uint8
	// The other fields describe the latest group.
	generation, highestIncarnation, lastVoter uint8
	admitted                                  joinIdentity
	hasForgottenVote                          bool
}

func (config *joinConfig) CreateInitialState() joinState { return joinState{generation: 1} }

func (config *joinConfig) Canonicalize(state joinState) joinState { return state }

func (config *joinConfig) EmitSuccessors(state *joinState, emit func(Step, joinState)) {
	config.emitMove(state, 0, emit)
	for chain := uint8(1); chain <= joinChainCount; chain++ {
		config.emitMove(state, chain, emit)
		config.emitMapChanges(state, chain, emit)
		if state.chains[chain].generation == state.generation {
			config.emitVotes(state, chain, emit)
		}
	}
}

func (config *joinConfig) emitMove(state *joinState, named uint8, emit func(Step, joinState)) {
	if state.generation == joinGroupCount {
		return
	}
	next, previous := *state, state.admitted
	next.admitted = joinIdentity{state.generation, state.highestIncarnation, named}
	if previous != (joinIdentity{}) && (state.highestIncarnation == 0 || config.Has(noW4Replace)) &&
		(named == 0 || previous.chain == 0 || previous.chain == named) {
		next.admitted = joinIdentity{previous.generation, previous.incarnation, max(named, previous.chain)}
	}
	next.generation, next.highestIncarnation, next.lastVoter = state.generation+1, 0, 0
	next.namedChains[next.generation] = named
	emit(Step{"the shard moves to generation %d, naming chain %d", int(next.generation), int(named), 0}, next)
}

func (config *joinConfig) emitMapChanges(state *joinState, chain uint8, emit func(Step, joinState)) {
	next, stored := *state, state.chains[chain]
	if stored.isResumable {
		stored.earlier = joinIdentity{generation: stored.generation, incarnation: stored.incarnation}
	}
	for generation := stored.generation + 1; generation <= state.generation; generation++ {
		next.chains[chain] = joinChain{generation: generation, earlier: stored.earlier}
		emit(Step{"chain %d gets the finished map of generation %d", int(chain), int(generation), 0}, next)
		if state.namedChains[generation] == chain {
			next.chains[chain].isResumable = true
			emit(Step{"chain %d gets the map that names it for generation %d", int(chain), int(generation), 0}, next)
		}
	}
}

func (config *joinConfig) emitVotes(state *joinState, chain uint8, emit func(Step, joinState)) {
	next, stored, admitted := *state, state.chains[chain], state.admitted
	next.chains[chain].isResumable, next.lastVoter = true, chain
	isAdmitted := admitted != (joinIdentity{}) && (admitted.chain == 0 || admitted.chain == chain || config.Has(noW4BaseBoot)) &&
		(stored.earlier.generation > admitted.generation ||
			(stored.earlier.generation == admitted.generation || config.Has(noW4Generation)) && (stored.earlier.incarnation == admitted.incarnation || config.Has(noW4Incarnation)))
	if resumed := next; (stored.isResumable || isAdmitted) && stored.incarnation == state.highestIncarnation {
		resumed.hasForgottenVote = state.lastVoter != 0 && state.lastVoter != chain
		emit(Step{"chain %d votes without a catch-up", int(chain), 0, 0}, resumed)
	}
	if state.highestIncarnation <= joinChainCount {
		next.highestIncarnation++
		next.chains[chain].incarnation = next.highestIncarnation
		emit(Step{"chain %d catches up and votes", int(chain), 0, 0}, next)
	}
}

func (config *joinConfig) CheckState(state *joinState) string {
	if state.hasForgottenVote {
		return "a member votes without the votes of another boot"
	}
	return ""
}
