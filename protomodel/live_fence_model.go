package main

// Model V-blocked: the fence of a live log whose end cannot be recovered (V2). Its writer still runs, and
// any replica may restart on any disk. Each chunk is appended and acknowledged in one step.

const blockedChunkCount = 2

var (
	noV2FenceQuorum    = defineOption("noV2FenceQuorum")
	appendAfterRestart = defineOption("appendAfterRestart")
)

type liveFenceConfig struct {
	Options
	ReplicaCount int
}

type liveFenceState struct {
	// acked is what the writer has heard from each replica.
	acked [3]uint8
	// These are bitmasks of replicas. A restart clears the fence, which is in memory.
	fenced, restarted, replied uint8
	// writtenAtSuccess is the value of written when hasSucceeded was set.
	written, writtenAtSuccess uint8
	hasSucceeded              bool
}

func (*liveFenceConfig) CreateInitialState() liveFenceState { return liveFenceState{} }

func (*liveFenceConfig) Canonicalize(state liveFenceState) liveFenceState { return state }

func (config *liveFenceConfig) EmitSuccessors(state *liveFenceState, emit func(Step, liveFenceState)) {
	if next := *state; state.written < blockedChunkCount {
		next.written++
		emit(Step{"the writer sends chunk %d", int(state.written), 0, 0}, next)
	}
	for replica := range config.ReplicaCount {
		bit, next := uint8(1)<<replica, *state
		isRejected := state.fenced&bit != 0 || state.restarted&bit != 0 && !config.Has(appendAfterRestart)
		if !isRejected && state.acked[replica] < state.written {
			next.acked[replica]++
			emit(Step{"replica %d acknowledges chunk %d", replica, int(state.acked[replica]), 0}, next)
		}
		next = *state
		next.restarted, next.fenced = state.restarted|bit, state.fenced&^bit
		emit(Step{"replica %d restarts", replica, 0, 0}, next)
		next = *state
		next.fenced, next.replied = state.fenced|bit, state.replied|bit
		emit(Step{"replica %d answers the fence", replica, 0, 0}, next)
	}
	requiredCount := config.ReplicaCount - 1 // N - W + 1
	if config.Has(noV2FenceQuorum) {
		requiredCount--
	}
	if next := *state; !state.hasSucceeded && countBits(state.replied) >= requiredCount {
		next.hasSucceeded, next.writtenAtSuccess = true, state.written
		emit(Step{"the replacement succeeds", 0, 0, 0}, next)
	}
}

func (*liveFenceConfig) CheckState(state *liveFenceState) string {
	copyCount := 0
	for _, acked := range state.acked {
		if acked > state.writtenAtSuccess {
			copyCount++
		}
	}
	if state.hasSucceeded && copyCount >= 2 {
		return lateLiveCommit
	}
	return ""
}
