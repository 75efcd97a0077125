package repair

import (
	"errors"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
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

func (s *Service) auditSegment(stream string, sealed record.Descriptor, done func(auditedSegment)) {
	s.auditReplicas(stream, sealed, func(topology.NodeID) bool { return false }, done)
}

// auditReplicas does not ask the nodes whose copies are known to be complete. It may call done at once.
func (s *Service) auditReplicas(stream string, sealed record.Descriptor, isKnownComplete func(topology.NodeID) bool, done func(auditedSegment)) {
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
		s.auditCopy(replica.Node, auditedCopy{audited.getKey(), sealed.Start, sealed.End}, func(state copyState) {
			audited.states[index] = state
			completeOne()
		})
	}
	completeOne()
}

func (s *Service) auditCopy(node topology.NodeID, audited auditedCopy, done func(copyState)) {
	if s.env.Topology.Map().IsLost(node) {
		done(copyDamaged)
		return
	}
	if !s.node.Peers.GetStatus(node).IsReachable {
		done(copyUnknown)
		return
	}
	batch := s.audits[node]
	if batch == nil {
		batch = &auditBatch{timer: s.env.AfterFunc(auditBatchDelay, func() { s.sendAudits(node) })}
		s.audits[node] = batch
	}
	batch.copies, batch.callbacks = append(batch.copies, audited), append(batch.callbacks, done)
	if len(batch.copies) == maxBatchEntries {
		s.sendAudits(node)
	}
}

func (s *Service) sendAudits(node topology.NodeID) {
	batch := s.audits[node]
	delete(s.audits, node)
	batch.timer.Stop()
	s.requestAudits(node, batch.copies, batch.callbacks, s.env.Now()+auditTimeout)
}

// requestAudits repeats the request until deadline while the node replies that it has not started it.
func (s *Service) requestAudits(node topology.NodeID, copies []auditedCopy, callbacks []func(copyState), deadline time.Duration) {
	env.Call(s.env.Router, node, &auditRequest{copies}, callTimeout, func(from env.Sender, reply *auditReply, err error) {
		if err == nil && len(reply.States) == 0 && s.env.Now() < deadline {
			s.requestAudits(node, copies, callbacks, deadline)
			return
		}
		if err == nil && len(reply.States) > 0 {
			s.node.Peers.RecordStorageState(from, reply.Storage)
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

// serveAudit drops a request that has waited for pollInterval, since every coordinator may ask at once.
func (s *Service) serveAudit(_ env.Sender, request *auditRequest, respond func(*auditReply)) {
	if s.node.Chunks.GetHealth().IsStalled {
		respond(&auditReply{slices.Repeat([]copyState{copyDamaged}, len(request.Copies)), s.inventory.advertised})
		return
	}
	isDropped := false
	timer := s.env.AfterFunc(pollInterval, func() {
		isDropped = true
		respond(&auditReply{})
	})
	s.lookups.addJob(request, 0, func(release func()) {
		timer.Stop()
		if isDropped {
			s.env.Post(release)
			return
		}
		s.lookUpCopies(request.Copies, func(states []copyState) {
			release()
			s.inventory.HasCopies = s.inventory.HasCopies || slices.Contains(states, copyComplete)
			s.saveInventory(func() { respond(&auditReply{states, s.inventory.advertised}) })
		})
	})
}

func (s *Service) lookUpCopies(copies []auditedCopy, done func([]copyState)) {
	starts := make([]env.SegmentStart, len(copies))
	for index, audited := range copies {
		starts[index] = env.SegmentStart{Key: audited.Key, Start: audited.Start}
	}
	s.env.Metrics.Add(auditedCopiesCounter, len(copies))
	s.node.Chunks.FindEnds(starts, func(ends []protocol.Offset, err error) {
		states, isFailed := make([]copyState, len(copies)), s.node.Chunks.GetHealth().Failed
		for index, audited := range copies {
			switch {
			case errors.Is(err, env.ErrQueueFull):
				states[index] = copyUnknown
			case err != nil || isFailed || ends[index] < audited.End || s.isDamaged(audited.Key):
				states[index] = copyDamaged
			default:
				states[index] = copyComplete
			}
		}
		done(states)
	})
}
