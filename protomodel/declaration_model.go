package main

// Model D: two declarations of lost nodes that must not both take effect, on the 5 acceptors of the map.
//
// Node d coordinates declaration d, which names node 3+d. A named node may be cut off and not dead, so it
// can reply to the other declaration. Each field of a node is a bitmask of declarations. Disks stay intact.

const declarationNodeCount = 5

const (
	notStarted = iota
	polling
	storing
	finished
)

type declarationConfig struct{ Options }

type declarationNode struct {
	// pending and stored are synced. applied is in memory, and spreads by gossip.
	pending, stored, applied uint8
}

type declaration struct {
	phase, replies uint8
	// seesPending is set if a node other than its coordinator has reported the other declaration as pending.
	seesPending, seesConflict bool
}

type declarationState struct {
	nodes        [declarationNodeCount]declarationNode
	declarations [2]declaration
}

func (config *declarationConfig) CreateInitialState() declarationState { return declarationState{} }

func (config *declarationConfig) Canonicalize(state declarationState) declarationState { return state }

func (current declaration) isRunning() bool {
	return current.phase == polling || current.phase == storing
}

func (config *declarationConfig) EmitSuccessors(state *declarationState, emit func(Step, declarationState)) {
	for id := range state.declarations {
		config.emitCoordinatorSteps(state, id, emit)
		for node := range state.nodes {
			config.emitReply(state, id, node, emit)
			config.emitOutcome(state, id, node, emit)
		}
	}
}

func (config *declarationConfig) emitCoordinatorSteps(state *declarationState, id int, emit func(Step, declarationState)) {
	next := *state
	current, coordinator := &next.declarations[id], &next.nodes[id]
	switch current.phase {
	case notStarted:
		current.phase = polling
		emit(Step{"declaration %d starts", id, 0, 0}, next)
	case polling:
		hasQuorum := (countBits(current.replies) > declarationNodeCount/2 || config.Has(noLossMajority)) && hasBit(current.replies, id)
		// The reply of the other coordinator overrides what other nodes have stored.
		if hasQuorum && !current.seesConflict && (!current.seesPending || hasBit(current.replies, 1-id)) {
			*current = (declaration{phase: storing})
			if config.Has(noLossSync) {
				coordinator.applied |= 1 << id
			}
			emit(Step{"declaration %d passes its checks", id, 0, 0}, next)
		}
	case storing:
		coordinator.applied |= 1 << id
		current.phase, coordinator.stored = finished, coordinator.applied
		emit(Step{"declaration %d is synced and applied", id, 0, 0}, next)
	}
	next = *state
	if current.isRunning() {
		*current, coordinator.applied = declaration{phase: finished}, coordinator.stored
		emit(Step{"declaration %d ends with a refusal or a restart of its coordinator", id, 0, 0}, next)
	}
}

func (config *declarationConfig) emitReply(state *declarationState, id, node int, emit func(Step, declarationState)) {
	next, other := *state, 1-id
	current, receiver := &next.declarations[id], &next.nodes[node]
	if current.phase != polling || hasBit(current.replies, node) || node == 3+id {
		return
	}
	receiver.stored = receiver.applied
	if node != id && !config.Has(noLossPending) {
		receiver.pending |= 1 << id
	}
	current.replies |= 1 << node
	current.seesPending = current.seesPending || hasBit(receiver.pending, other)
	current.seesConflict = current.seesConflict || hasBit(receiver.applied, other) || node == other && state.declarations[other].isRunning()
	emit(Step{"node %d replies to declaration %d", node, id, 0}, next)
}

// emitOutcome spreads an applied declaration to node, and lets node delete a pending one.
func (config *declarationConfig) emitOutcome(state *declarationState, id, node int, emit func(Step, declarationState)) {
	next := *state
	receiver := &next.nodes[node]
	if hasBit(state.getApplied(), id) {
		receiver.applied |= 1 << id
		receiver.stored = receiver.applied
		emit(Step{"declaration %d spreads to node %d", id, node, 0}, next)
	}
	next = *state
	if !hasBit(receiver.pending, id) {
		return
	}
	receiver.pending &^= 1 << id
	if config.Has(expirePendingLoss) {
		emit(Step{"declaration %d expires at node %d", id, node, 0}, next)
	}
	if !state.declarations[id].isRunning() {
		receiver.applied |= state.nodes[id].applied
		receiver.stored = receiver.applied
		emit(Step{"node %d gets the outcome of declaration %d from its coordinator", node, id, 0}, next)
	}
}

func (state *declarationState) getApplied() (applied uint8) {
	for _, node := range state.nodes {
		applied |= node.applied
	}
	return applied
}

func (config *declarationConfig) CheckState(state *declarationState) string {
	if countBits(state.getApplied()) > 1 {
		return "two conflicting declarations took effect"
	}
	return ""
}
