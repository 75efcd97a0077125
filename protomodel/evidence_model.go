package main

import "slices"

// Model D-evidence: the evidence that lets a declaration of a lost node pass without --accept-data-loss.
//
// One segment has three replicas in three sites. Node 0 is declared lost, and keeps its disk. The other two may
// lose their copies, and a record that two of the three accepted, any number of times.
// One copy at a time may have corruption that no read has found.

const evidenceNodeCount = 3

type evidenceConfig struct{ Options }

type evidenceNode struct {
	hasCopy, hasRecord bool
	// isCorrupt is set for a copy that only the index has.
	isCorrupt bool
	// isCatchingUp is set from a start that the witness did not verify until the merge of L5.
	isCatchingUp bool
	// isSilent is set while the node is stopped, or cut off from the coordinator.
	isSilent bool
	// isUnconfirmed is set from a start that the witness did not verify until the end of an audit.
	isUnconfirmed bool
	// hasMissedBoot is set from a start on an old disk that a stale witness verified until a peer's reply (W5).
	hasMissedBoot bool
	// hasLostDisk and hasDamagedCopy are losses that the node has detected.
	hasLostDisk, hasDamagedCopy bool
}

type evidenceState struct {
	nodes               [evidenceNodeCount]evidenceNode
	isAcked, isDeclared bool
}

func (config *evidenceConfig) CreateInitialState() evidenceState {
	return evidenceState{}
}

func (config *evidenceConfig) Canonicalize(state evidenceState) evidenceState { return state }

func (config *evidenceConfig) EmitSuccessors(state *evidenceState, emit func(Step, evidenceState)) {
	if state.isDeclared {
		return
	}
	for index := range state.nodes {
		change := func(isEnabled bool, format string, edit func(*evidenceNode)) {
			if isEnabled {
				next := *state
				edit(&next.nodes[index])
				next.nodes[index].isCorrupt = next.nodes[index].isCorrupt && next.nodes[index].hasCopy
				emit(Step{format, index, 0, 0}, next)
			}
		}
		change(true, "node %d stops or starts", func(node *evidenceNode) { node.isSilent = !node.isSilent })
		if index > 0 {
			config.emitDiskSteps(state, state.nodes[index], change)
		}
		if !state.isAcked {
			next := *state
			next.isAcked, next.nodes[index].hasCopy, next.nodes[(index+1)%evidenceNodeCount].hasCopy = true, true, true
			next.nodes[index].hasRecord, next.nodes[(index+1)%evidenceNodeCount].hasRecord = true, true
			emit(Step{"nodes %d and %d ack the segment", index, (index + 1) % evidenceNodeCount, 0}, next)
		}
	}
	hasAllReports := config.reportsIntactDisk(state.nodes[1]) && config.reportsIntactDisk(state.nodes[2])
	canErase := state.countCompleteCopies() >= 2 && !state.nodes[1].isCatchingUp && !state.nodes[2].isCatchingUp
	isLastCopyRead := state.hasIntactSurvivingCopy() || !state.hasCorruptCopy() || config.Has(noReadOfLastCopy)
	if state.isAcked && state.nodes[0].isSilent && (hasAllReports || canErase) && isLastCopyRead {
		next := *state
		next.isDeclared = true
		emit(Step{"node 0 is declared lost", 0, 0, 0}, next)
	}
}

func (config *evidenceConfig) emitDiskSteps(state *evidenceState, current evidenceNode, change func(bool, string, func(*evidenceNode))) {
	change(true, "node %d reboots", func(node *evidenceNode) { node.isUnconfirmed, node.isCatchingUp = true, true })
	change(true, "node %d reboots on an old or empty disk", func(node *evidenceNode) {
		node.hasCopy, node.hasLostDisk, node.hasDamagedCopy, node.isUnconfirmed = false, false, false, true
		node.hasRecord, node.isCatchingUp = false, true
	})
	change(true, "the witness of node %d detects an old disk", func(node *evidenceNode) {
		node.hasCopy, node.hasRecord, node.hasLostDisk, node.isCatchingUp = false, false, true, true
	})
	change(true, "node %d starts on an old disk, with a witness that missed a boot", func(node *evidenceNode) {
		*node = evidenceNode{isSilent: node.isSilent, isCatchingUp: true, hasMissedBoot: true}
	})
	change(current.hasMissedBoot, "node %d learns of its higher incarnation", func(node *evidenceNode) {
		node.hasMissedBoot, node.isUnconfirmed = false, node.isUnconfirmed || !config.Has(noW5BaseBoot)
	})
	hasSilentNode := slices.ContainsFunc(state.nodes[:], func(node evidenceNode) bool { return node.isSilent })
	change(!hasSilentNode && !current.hasMissedBoot, "node %d catches up", func(node *evidenceNode) {
		node.hasRecord, node.isCatchingUp = slices.ContainsFunc(state.nodes[:], func(peer evidenceNode) bool { return peer.hasRecord }), false
	})
	change(current.hasCopy, "node %d finds its copy corrupt", func(node *evidenceNode) { node.hasCopy, node.hasDamagedCopy = false, true })
	change(current.hasCopy && !state.hasCorruptCopy(), "the copy of node %d becomes corrupt", func(node *evidenceNode) { node.isCorrupt = true })
	hasSource := slices.ContainsFunc(state.nodes[:], func(node evidenceNode) bool { return node.hasCopy && !node.isCorrupt && !node.isSilent })
	change(hasSource, "repair completes the copy of node %d", func(node *evidenceNode) { node.hasCopy, node.isCorrupt, node.hasDamagedCopy = true, false, false })
	isAuditFinished := !state.isAcked || state.countCompleteCopies() >= 2 || config.Has(noAuditOfRecentSegments)
	isAuditFinished = isAuditFinished && (!current.isCatchingUp || config.Has(noCatchUpBeforeAudit))
	change(isAuditFinished, "the audit of node %d finishes", func(node *evidenceNode) { node.isUnconfirmed, node.hasLostDisk = false, false })
	change(config.Has(peersConfirmDisk), "peers that missed the acks confirm the disk of node %d", func(node *evidenceNode) { node.isUnconfirmed = false })
}

func (config *evidenceConfig) reportsIntactDisk(node evidenceNode) bool {
	if node.isSilent {
		return config.Has(noReportFromEveryNode)
	}
	isConfirmed := !node.isUnconfirmed && (!node.hasMissedBoot || config.Has(noW5PeerReply))
	return isConfirmed && !node.hasLostDisk && (!node.hasDamagedCopy || config.Has(noReportOfDamage))
}

func (state *evidenceState) hasCorruptCopy() bool {
	return slices.ContainsFunc(state.nodes[:], func(node evidenceNode) bool { return node.isCorrupt })
}

func (state *evidenceState) hasIntactSurvivingCopy() bool {
	return slices.ContainsFunc(state.nodes[1:], func(node evidenceNode) bool { return node.hasCopy && !node.isCorrupt })
}

// countCompleteCopies is the result of a scan, which can ask only the nodes that reply.
func (state *evidenceState) countCompleteCopies() (copyCount int) {
	for _, node := range state.nodes {
		if node.hasCopy && !node.isSilent {
			copyCount++
		}
	}
	return copyCount
}

func (config *evidenceConfig) CheckState(state *evidenceState) string {
	if state.isDeclared && !state.hasIntactSurvivingCopy() {
		return "no copy remains after a declaration without the flag"
	}
	if state.isDeclared && state.nodes[0].hasRecord && !state.nodes[1].hasRecord && !state.nodes[2].hasRecord {
		return "only the declared node has the record after a declaration without the flag"
	}
	return ""
}
