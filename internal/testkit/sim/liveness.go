package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxResumeTime and maxReadLag are the limits of promises 5 and 4.
	maxResumeTime = 2 * time.Second
	maxReadLag    = 3 * time.Second
	// baseRecoveryTimeout is several times the longest timer on the path, the 10 s for which a slow
	// disk stays excluded.
	baseRecoveryTimeout = 40 * time.Second
	// settlingTime lets the delayed packets arrive, and the takeovers that they start time out.
	settlingTime = maxResidualDelay + maxResumeTime
	// liveReaderLag is the lag below which a reader has caught up after the faults.
	liveReaderLag = time.Second
	// maxReplicaLag is exceeded without faults only by a replica that its owner has dropped.
	maxReplicaLag = time.Second
	pollInterval  = 200 * time.Millisecond
	// visitInterval is the documented rate of a sweep and of a scrub pass: ten copies per second.
	visitInterval = 100 * time.Millisecond
)

var errNoReply = errors.New("a request has no reply")

// pendingRequest is a client request that its node must answer, unless that boot crashes.
type pendingRequest struct {
	node       *world.Node
	env        *env.Env
	isAnswered bool
}

// trackRequest returns the completion of a request to node, which awaitRecovery waits for.
func (s *simulation) trackRequest(node *world.Node) (done func(error)) {
	request := &pendingRequest{node: node, env: node.Env}
	s.requests = append(s.requests, request)
	return func(error) { request.isAnswered = true }
}

// waitUntil runs the world until check returns nil. It reports a violation after timeout.
func (s *simulation) waitUntil(timeout time.Duration, check func() error) {
	deadline := s.Now() + timeout
	for err := check(); err != nil; err = check() {
		if s.Now() >= deadline {
			oracle.Failf(oracle.Progress, "after %v without faults: %v", timeout, err)
		}
		s.RunFor(pollInterval)
		s.checkReadLag()
	}
}

// waitForStreams is waitUntil for a check that must hold for all streams at once.
func (s *simulation) waitForStreams(check func(*streamWorkload) error) {
	s.waitUntil(s.recoveryTimeout, func() error {
		for _, stream := range s.streams {
			err := check(stream)
			if err != nil {
				return fmt.Errorf("stream %q: %w", stream.Name, err)
			}
		}
		return nil
	})
}

// awaitRecovery checks that every node, request, publisher and reader makes progress, and that
// every segment returns to three copies.
func (s *simulation) awaitRecovery() {
	s.waitUntil(s.recoveryTimeout, s.checkNodes)
	s.RunFor(settlingTime)
	s.waitUntil(s.recoveryTimeout, s.checkNodes)
	s.awaitNewChunks()
	s.awaitLiveReaders()
	s.waitForStreams(s.checkRemainderWriters)
	for _, node := range s.Nodes {
		s.awaitScrub(node)
	}
	s.waitForStreams(func(stream *streamWorkload) error {
		return cmp.Or(s.checkPlacement(stream), s.checkRegionSpread(stream), stream.checkReaders(s.Now()-liveReaderLag), s.oracle.CheckReplication(record.ReplicaCount))
	})
}

// awaitScrub gives the scrubber the rest of its pass, and one complete pass, to find silent corruption.
// Each is limited to recoveryTimeout, plus visitInterval for each copy that the node has at its start.
func (s *simulation) awaitScrub(node *world.Node) {
	const progressGauge = "baton_scrub_progress_ratio"
	for range 2 {
		progress := node.GetGauge(progressGauge)
		s.waitUntil(s.recoveryTimeout+time.Duration(len(node.Disk.ListSegments()))*visitInterval, func() error {
			previous := progress
			progress = node.GetGauge(progressGauge)
			if progress >= previous && node.Disk.HasUndetectedCorruption() && s.oracle.CheckReplication(record.ReplicaCount) != nil {
				return fmt.Errorf("node %s has a corrupt chunk, and its scrubber is at progress %.2f", node.ID, progress)
			}
			return nil
		})
	}
}

func (s *simulation) checkNodes() error {
	if s.pendingCommandCount > 0 {
		return fmt.Errorf("%d membership commands have no effect on some node", s.pendingCommandCount)
	}
	for _, node := range s.selectNodes((*world.Node).IsRunning) {
		err := s.checkMembership(node)
		if err != nil {
			return err
		}
		if !s.isCaughtUp(node) {
			return fmt.Errorf("node %s has not caught up: %+v", node.ID, s.GetEngine(node).Lease.GetStatus())
		}
	}
	for _, request := range s.requests {
		if !request.isAnswered && request.node.IsRunning() && request.node.Env == request.env {
			return fmt.Errorf("node %s: %w", request.node.ID, errNoReply)
		}
	}
	return nil
}

// awaitNewChunks waits until each stream that is not abandoned has one publisher, which got an ack
// on its current connection, and until all readers have that offset.
func (s *simulation) awaitNewChunks() {
	since := s.Now()
	s.waitForStreams(func(stream *streamWorkload) error {
		publishers, previous := stream.listPublishers(), stream.GetAckedOffsetAt(since)
		if stream.isAbandoned {
			return nil
		}
		if len(publishers) != 1 {
			return fmt.Errorf("%d publishers are running, expected 1", len(publishers))
		}
		if current := publishers[0].connection; current == nil || publishers[0].isEndRequested || current.acked <= max(previous, current.resumeOffset) {
			return fmt.Errorf("the publisher has no ack above offset %d", previous)
		}
		return nil
	})
	since = s.Now()
	s.waitForStreams(func(stream *streamWorkload) error { return stream.checkReaders(since) })
}

// checkReaders returns an error unless every reader has what was acked at the given time.
func (w *streamWorkload) checkReaders(ackedAt time.Duration) error {
	for _, r := range w.readers {
		if acked := w.GetAckedOffsetAt(ackedAt); !r.isStopped && r.offset < acked {
			return fmt.Errorf("the reader on %s is at offset %d, but %d was acked by %v", r.node.ID, r.offset, acked, ackedAt)
		}
	}
	return nil
}

// checkPlacement returns an error unless the stream's open segment, if any, survives a site outage.
func (s *simulation) checkPlacement(stream *streamWorkload) error {
	open := stream.GetRecord().Open
	isObsolete := func(replica record.Replica) bool { return s.GetNode(replica.Node).Env.Boot != replica.Boot }
	switch {
	case open == nil:
		return nil
	case stream.isAbandoned:
		return fmt.Errorf("segment %v has no publisher, but is not sealed", open.ID)
	case len(open.Replicas) < record.ReplicaCount || slices.ContainsFunc(open.Replicas, isObsolete):
		return fmt.Errorf("the owner has not rolled segment %v with replicas %v", open.ID, open.Replicas)
	default:
		return nil
	}
}

// checkReplicaLag returns an error if the stream's open segment has too few replicas within maxReplicaLag.
func (s *simulation) checkReplicaLag(stream *streamWorkload) error {
	open := stream.GetRecord().Open
	isBehind := func(replica record.Replica) bool {
		end := open.Start
		for _, chunk := range s.GetNode(replica.Node).Disk.ListChunks(record.SegmentKey{Stream: stream.Name, ID: open.ID}) {
			end = chunk.End()
		}
		return end < stream.GetAckedOffsetAt(s.Now()-maxReplicaLag)
	}
	requiredCount := record.ReplicaCount
	if s.config.Options.Ingest.OmitsThirdCopy {
		requiredCount = record.WriteQuorum
	}
	if open != nil && len(slices.DeleteFunc(slices.Clone(open.Replicas), isBehind)) < requiredCount {
		return fmt.Errorf("segment %v has fewer than %d replicas within %v of its acks", open.ID, requiredCount, maxReplicaLag)
	}
	return nil
}

// checkNormalOperation applies the time limits of promises 4 and 5, in half of the runs with one
// site down. Every encoder moves to a random node and ends its stream, which is then read in full.
func (s *simulation) checkNormalOperation() {
	s.Tracef("phase: normal operation")
	s.isStrict = true
	hasOutage := s.DrawBool(0.5)
	if hasOutage {
		s.stopNodes(s.drawOutage())
		s.restartSurvivingProcess()
	} else { // An outage must also meet trailing replicas, so it does not wait for them.
		s.waitForStreams(s.checkReplicaLag)
	}
	for _, stream := range s.streams {
		s.startReader(stream)
		for _, p := range stream.listPublishers() {
			if p.connection != nil {
				p.connection.isAbandoned = true
			}
			p.tailEnd, p.tailCopyTime = p.produced, s.computeCopyTime(p.produced-p.acked)
			p.reconnect()
		}
	}
	s.awaitNewChunks()
	if s.DrawBool(0.25) {
		s.checkPreemption()
	}
	s.endStreams()
	for _, stream := range s.streams {
		s.auditStream(stream)
	}
	s.auditBroadcasts()
	if !hasOutage {
		s.awaitLiveCleanup()
	}
	if !hasOutage && s.DrawBool(0.25) { // Cleanup takes a full sweep, which doubles the cost of a run.
		s.awaitCleanup()
	}
}

func (s *simulation) stopNodes(nodes []*world.Node) {
	for _, node := range nodes {
		s.crashNode(node)
	}
	s.stopReaders(func(r *reader) bool { return slices.Contains(nodes, r.node) })
}

func (s *simulation) stopReaders(isSelected func(*reader) bool) {
	for _, stream := range s.streams {
		for _, r := range stream.readers {
			r.isStopped = r.isStopped || isSelected(r)
		}
	}
}

func (s *simulation) endStreams() {
	var ending []*streamWorkload
	for _, stream := range s.streams {
		for _, p := range stream.listPublishers() {
			p.isEndRequested, stream.isAbandoned, ending = true, true, append(ending, stream)
		}
	}
	s.waitForStreams(func(stream *streamWorkload) error {
		isReading := func(r *reader) bool { return !r.isStopped && !r.isAtEnd }
		if len(stream.listPublishers()) > 0 || slices.Contains(ending, stream) && slices.ContainsFunc(stream.readers, isReading) {
			return errors.New("the end has not reached the publisher and every reader")
		}
		return nil
	})
}

func (s *simulation) auditStream(stream *streamWorkload) {
	node, start, result := s.drawClientNode(), stream.GetRecord().StartOffset, errNoReply
	s.readStream(node, stream.Stream, func(_ read.Snapshot, err error) { result = err })
	s.RunUntil(s.recoveryTimeout, func() bool { return !errors.Is(result, errNoReply) })
	switch {
	case result == nil || protocol.GetCode(result) == protocol.CodeNotFound: // The oracle has found its cause.
	case stream.GetRecord().StartOffset > start:
		s.auditStream(stream) // Retention overtook the read.
	default:
		oracle.Failf(oracle.Durability, "stream %q cannot be read in full through %s: %v", stream.Name, node.ID, result)
	}
}

func (s *simulation) awaitCleanup() {
	s.Tracef("phase: cleanup")
	s.stopReaders(func(*reader) bool { return true })
	start, sweepTimeout := s.Now(), s.computeSweepTimeout()
	s.waitUntil(s.recoveryTimeout, func() error { return s.oracle.CheckCleanup(sweepTimeout <= s.recoveryTimeout) })
	s.waitUntil(start+sweepTimeout-s.Now(), func() error { return s.oracle.CheckCleanup(true) })
}

// computeSweepTimeout bounds the time until a sweep visits every copy, which is how an abandoned
// segment is found: the rest of the current pass, the delays between passes, and one complete pass.
func (s *simulation) computeSweepTimeout() time.Duration {
	const maxStartDelayFactor = 6
	maxCopyCount := 0
	for _, node := range s.Nodes {
		maxCopyCount = max(maxCopyCount, len(node.Disk.ListSegments()))
	}
	options := s.scenario.repair
	return 2*time.Duration(maxCopyCount)*visitInterval + options.SweepInterval + maxStartDelayFactor*options.AuditDelay
}

// reportDisruption is called when a publisher loses its connection.
func (s *simulation) reportDisruption(stream *oracle.Stream, node *world.Node, cause string) {
	s.Tracef("%s encoder: stream %s abandons the connection: %s", node.ID, stream.Name, cause)
	if s.isStrict {
		oracle.Failf(oracle.Resumption, "stream %q: the connection to %s failed in normal operation: %s", stream.Name, node.ID, cause)
	}
}

func (s *simulation) checkReadLag() {
	if !s.isStrict {
		return
	}
	for _, stream := range s.streams {
		err := stream.checkReaders(s.Now() - maxReadLag + pollInterval)
		if err != nil {
			oracle.Failf(oracle.CommittedReads, "stream %q at %v: %v", stream.Name, s.Now(), err)
		}
	}
}
