package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// auditBatchDelay collects the audits of concurrent inspections into one request per node.
	auditBatchDelay = 50 * time.Millisecond
	// maxConcurrentLookups is the number of cores that a node spends on audits.
	maxConcurrentLookups = 4
	// auditTimeout limits the repetitions of a request that a node does not start. Its copies are then unknown.
	auditTimeout = 30 * time.Second
)

// copyState is the result of auditing one copy, in rising order of usefulness.
type copyState uint8

const (
	// copyDamaged is missing, short, unreadable, or on a failed disk or a lost node.
	copyDamaged copyState = iota
	// copyUnknown is on a node that did not answer, or is overloaded.
	copyUnknown
	copyComplete
)

// auditedSegment is a descriptor with the state of each of its copies.
type auditedSegment struct {
	record.Descriptor
	stream string
	// states has one entry for each of Replicas.
	states []copyState
}

func (a auditedSegment) getState(node topology.NodeID) copyState {
	return a.states[slices.IndexFunc(a.Replicas, func(replica record.Replica) bool { return replica.Node == node })]
}

func (a auditedSegment) getKey() record.SegmentKey {
	return record.SegmentKey{Stream: a.stream, ID: a.ID}
}

func (a auditedSegment) selectReplicas(replicas []record.Replica, state copyState) []record.Replica {
	return filterReplicas(replicas, func(node topology.NodeID) bool { return a.getState(node) == state })
}

func (a auditedSegment) countCompleteCopies() (count int) {
	for _, state := range a.states {
		if state == copyComplete {
			count++
		}
	}
	return count
}

// auditBatch is an auditRequest that has not been sent.
type auditBatch struct {
	copies    []auditedCopy
	callbacks []func(copyState)
	timer     env.Timer
}

// auditor asks replicas for the state of their copies, in batches.
type auditor struct {
	*nodeContext

	audits map[topology.NodeID]*auditBatch
}

func (a *auditor) auditSegment(stream string, sealed record.Descriptor, done func(auditedSegment)) {
	a.auditReplicas(stream, sealed, func(topology.NodeID) bool { return false }, done)
}

// auditReplicas does not ask the nodes whose copies are known to be complete. It may call done at once.
func (a *auditor) auditReplicas(stream string, sealed record.Descriptor, isKnownComplete func(topology.NodeID) bool, done func(auditedSegment)) {
	audited := auditedSegment{Descriptor: sealed, stream: stream, states: make([]copyState, len(sealed.Replicas))}
	pendingCount := len(sealed.Replicas) + 1
	completeOne := func() {
		pendingCount--
		if pendingCount == 0 {
			done(audited)
		}
	}
	for index, replica := range sealed.Replicas {
		if isKnownComplete(replica.Node) {
			audited.states[index] = copyComplete
			completeOne()
			continue
		}
		a.auditCopy(replica.Node, auditedCopy{audited.getKey(), sealed.Start, sealed.End}, func(state copyState) {
			audited.states[index] = state
			completeOne()
		})
	}
	completeOne()
}

func (a *auditor) auditCopy(node topology.NodeID, audited auditedCopy, done func(copyState)) {
	if a.env.Topology.Map().IsLost(node) {
		done(copyDamaged)
		return
	}
	if !a.node.Peers.GetStatus(node).IsReachable {
		done(copyUnknown)
		return
	}
	batch := a.audits[node]
	if batch == nil {
		batch = &auditBatch{timer: a.env.AfterFunc(auditBatchDelay, func() { a.sendAudits(node) })}
		a.audits[node] = batch
	}
	batch.copies, batch.callbacks = append(batch.copies, audited), append(batch.callbacks, done)
	if len(batch.copies) == maxBatchEntries {
		a.sendAudits(node)
	}
}

func (a *auditor) sendAudits(node topology.NodeID) {
	batch := a.audits[node]
	delete(a.audits, node)
	batch.timer.Stop()
	a.requestAudits(node, batch.copies, batch.callbacks, a.env.Now()+auditTimeout)
}

// requestAudits repeats the request until deadline while the node replies that it has not started it.
func (a *auditor) requestAudits(node topology.NodeID, copies []auditedCopy, callbacks []func(copyState), deadline time.Duration) {
	env.Call(a.env.Router, node, &auditRequest{copies}, callTimeout, func(from env.Sender, reply *auditReply, err error) {
		if err == nil && len(reply.States) == 0 && a.env.Now() < deadline {
			a.requestAudits(node, copies, callbacks, deadline)
			return
		}
		if err == nil && len(reply.States) > 0 {
			a.node.Peers.RecordStorageState(from, reply.Storage)
		}
		for index, done := range callbacks {
			if err == nil && index < len(reply.States) {
				done(reply.States[index])
			} else {
				done(copyUnknown)
			}
		}
	})
}
