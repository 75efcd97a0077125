package main

// Model V: a stream and the live log of its first session (V1 to V4). Models A and B show that each
// log is a register with fenced writers, so here a Prepare, a fence and a commit are one step each.
// A proposal may reach only a minority, and a later Prepare may or may not find it.
//
// Each epoch is one takeover of the stream, by session 1 or by session 2, which replaces it. Session 2
// also stands for an end, a deletion and a key reset.

const (
	liveEpochCount = 4
	liveChunkCount = 3
)

const (
	lateLiveCommit  = "a replaced session committed to its live log"
	refusedOwner    = "the live log refuses the latest owner of its session"
	foreignChunk    = "the stream has a chunk of another session"
	discardedChunk  = "the publisher discarded a chunk that the stream lacks"
	deletedLiveData = "a chunk of the live log was deleted before the stream committed it"
)

var (
	noV1StreamEpoch  = defineOption("noV1StreamEpoch")
	noV2Fence        = defineOption("noV2Fence")
	fenceAfterChosen = defineOption("fenceAfterChosen")
	permanentFence   = defineOption("permanentFence")
	liveCommitIsAck  = defineOption("liveCommitIsAck")
	noV3Session      = defineOption("noV3Session")
	noV4SessionEnd   = defineOption("noV4SessionEnd")
)

type liveConfig struct{ Options }

type livePhase uint8

const (
	liveUnused livePhase = iota
	livePrepared
	liveProposed
	liveChosen
)

type liveTakeover struct {
	phase   livePhase
	session uint8
	// needsFence is set if the record that the Prepare found has the other session.
	needsFence bool
}

type liveState struct {
	takeovers [liveEpochCount + 1]liveTakeover
	// promised and chosen are epochs of the stream. streamEpoch is that in the live log's record.
	promised, chosen, streamEpoch uint8
	// liveWriter is the epoch of the stream whose owner may commit to the live log, or 0.
	liveWriter uint8
	// writers and authors hold, for each chunk of the stream, the session that wrote it and the one that produced it.
	writers, authors [liveChunkCount]uint8
	length           uint8
	// These are bitmasks of the chunks of session 1.
	liveCommitted, liveDeleted, discarded uint8
	hasSucceeded, hasLateCommit           bool
}

func (*liveConfig) CreateInitialState() liveState {
	state := liveState{promised: 1, chosen: 1}
	state.takeovers[1] = liveTakeover{phase: liveChosen, session: 1}
	return state
}

func (*liveConfig) Canonicalize(state liveState) liveState { return state }

func (config *liveConfig) EmitSuccessors(state *liveState, emit func(Step, liveState)) {
	for epoch := uint8(1); epoch <= liveEpochCount; epoch++ {
		config.emitPrepares(state, epoch, emit)
		config.emitTakeoverSteps(state, epoch, emit)
	}
	config.emitChunkSteps(state, emit)
}

func (*liveConfig) emitPrepares(state *liveState, epoch uint8, emit func(Step, liveState)) {
	for base := state.chosen; epoch > state.promised && base < epoch; base++ {
		found := state.takeovers[base]
		for session := found.session; found.phase >= liveProposed && session <= 2; session++ { // L4 refuses a replaced session.
			next := *state
			next.promised, next.takeovers[epoch] = epoch, liveTakeover{livePrepared, session, session != found.session}
			emit(Step{"session %d wins epoch %d, and finds the record of epoch %d", int(session), int(epoch), int(base)}, next)
		}
	}
}

func (config *liveConfig) emitTakeoverSteps(state *liveState, epoch uint8, emit func(Step, liveState)) {
	takeover, next := state.takeovers[epoch], *state
	fencePhase := livePrepared
	if config.Has(fenceAfterChosen) {
		fencePhase = liveChosen
	}
	switch {
	case takeover.phase == fencePhase && takeover.needsFence && !config.Has(noV2Fence):
		if epoch >= state.streamEpoch {
			next.takeovers[epoch].needsFence, next.streamEpoch, next.liveWriter = false, epoch, 0
			if config.Has(permanentFence) {
				next.streamEpoch = liveEpochCount + 1
			}
			emit(Step{"epoch %d fences the live log", int(epoch), 0, 0}, next)
		}
	case takeover.phase == livePrepared:
		next.takeovers[epoch].phase = liveProposed
		emit(Step{"a minority accepts the record of epoch %d", int(epoch), 0, 0}, next)
	case takeover.phase == liveProposed && epoch == state.promised:
		next.takeovers[epoch].phase, next.chosen = liveChosen, epoch
		emit(Step{"the record of epoch %d is chosen", int(epoch), 0, 0}, next)
	case takeover.phase == liveChosen && takeover.session == 2:
		next.hasSucceeded = true
		emit(Step{"epoch %d reports its success", int(epoch), 0, 0}, next)
	case takeover.phase == liveChosen && (epoch >= state.streamEpoch || config.Has(noV1StreamEpoch)):
		next.streamEpoch, next.liveWriter = epoch, epoch
		emit(Step{"the owner of epoch %d takes the live log over", int(epoch), 0, 0}, next)
	}
}

func (config *liveConfig) emitChunkSteps(state *liveState, emit func(Step, liveState)) {
	retained := state.liveCommitted &^ state.liveDeleted
	for index := range liveChunkCount {
		bit, next := uint8(1)<<index, *state
		if state.liveWriter != 0 && state.liveCommitted < bit {
			next.liveCommitted, next.hasLateCommit = state.liveCommitted|bit, state.hasSucceeded
			emit(Step{"the live log commits chunk %d", index, 0, 0}, next)
		}
		next = *state
		if state.writers[index] == 1 || config.Has(liveCommitIsAck) && state.liveCommitted&bit != 0 {
			next.discarded |= bit
			emit(Step{"the publisher discards chunk %d", index, 0, 0}, next)
		}
		next = *state
		if retained&bit != 0 && (state.writers[index] == 1 || config.Has(noV4SessionEnd) && state.writers[index] != 0) {
			next.liveDeleted |= bit
			emit(Step{"chunk %d of the live log is deleted", index, 0, 0}, next)
		}
	}
	if state.length == liveChunkCount {
		return
	}
	session, next := state.takeovers[state.chosen].session, *state
	next.writers[state.length], next.authors[state.length], next.length = session, session, state.length+1
	emit(Step{"session %d sends chunk %d", int(session), int(state.length), 0}, next)
	if hasBit(retained, int(state.length)) && (session == 1 || config.Has(noV3Session)) {
		next.authors[state.length] = 1
		emit(Step{"the owner of session %d copies chunk %d", int(session), int(state.length), 0}, next)
	}
}

func (*liveConfig) CheckState(state *liveState) string {
	switch {
	case state.hasLateCommit:
		return lateLiveCommit
	case state.chosen == state.promised && state.takeovers[state.chosen].session == 1 && state.streamEpoch > state.chosen:
		return refusedOwner
	case state.writers != state.authors:
		return foreignChunk
	}
	for index, writer := range state.writers {
		if writer != 1 && hasBit(state.discarded, index) {
			return discardedChunk
		}
		if writer != 1 && hasBit(state.liveDeleted, index) {
			return deletedLiveData
		}
	}
	return ""
}
