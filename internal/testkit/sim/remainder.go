package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	// FirstDirectSeed starts the range, up to twice its value, of the seeds in which a node has the only copy of
	// the unacked chunks of a session that it refuses, as for a direct encoder.
	FirstDirectSeed = 1 << 44
	// remainderRetryInterval separates the attempts of a remainderWriter.
	remainderRetryInterval = 200 * time.Millisecond
)

// replacementFault is frequent from FirstDirectSeed on.
var replacementFault = faultType{name: "replacement", inject: (*injector).startSession}

func (s *simulation) hasDirectInput() bool { return s.config.Seed/FirstDirectSeed == 1 }

// remainderWriter models the fenced direct session of a node. Its spool outlasts a restart. It implements ingest.Encoder.
type remainderWriter struct {
	cluster *Cluster
	stream  *oracle.Stream
	node    *world.Node
	hello   ingest.Hello
	// unacked is empty once the writer is done.
	unacked []protocol.Chunk
	// attemptEnv is that of the boot with an attempt in progress, or nil.
	attemptEnv *env.Env
	session    *ingest.RemainderSession
}

// startRemainder gives node the unacked chunks of e, whose session has resumed.
func (e *encoder) startRemainder(node *world.Node) *remainderWriter {
	w := &remainderWriter{cluster: e.cluster, stream: e.stream, node: node, unacked: e.listChunks(e.acked, e.produced)}
	w.hello = ingest.Hello{Stream: e.stream.Name, State: ingest.ResumeState{Session: e.state.Session, AdmittedAt: 1}, RemainderEpoch: e.state.Epoch}
	w.handleTick()
	return w
}

func (w *remainderWriter) handleTick() {
	if len(w.unacked) == 0 {
		return
	}
	if w.node.IsRunning() && w.attemptEnv != w.node.Env {
		w.attemptEnv = w.node.Env
		w.cluster.runOnEngine(w.node, w.startAttempt)
	}
	w.cluster.AfterFunc(remainderRetryInterval, w.handleTick)
}

// startAttempt lists the remainder again, as a node does after a restart.
func (w *remainderWriter) startAttempt(e *engine.Engine) {
	e.Ingest.CreateRemainder(w.stream.Name, w.hello.RemainderEpoch, w.unacked, func(storedCount int, err error) {
		if err != nil && !protocol.GetCode(err).IsRetryable() {
			storedCount = len(w.unacked)
		}
		w.discardChunks(storedCount)
		if err != nil || len(w.unacked) == 0 {
			w.attemptEnv = nil
			return
		}
		w.hello.Attempt++
		w.hello.AckedOffset = w.unacked[0].Offset
		w.session = e.Ingest.ConnectRemainder(w.hello, w)
	})
}

func (w *remainderWriter) discardChunks(count int) {
	w.stream.ObserveDiscard(w.unacked[:count])
	w.unacked = w.unacked[count:]
}

func (w *remainderWriter) Resume(_ ingest.ResumeState, committed protocol.Offset) {
	w.Ack(committed)
	session, chunks := w.session, w.unacked
	w.node.Env.Post(func() { // The Owner is in the middle of its takeover.
		for _, chunk := range chunks {
			session.Write(chunk)
		}
	})
}

func (w *remainderWriter) Ack(committed protocol.Offset) {
	count := 0
	for count < len(w.unacked) && w.unacked[count].End() <= committed {
		count++
	}
	w.stream.CheckRemainderAck(w.hello.RemainderEpoch, w.unacked[:count])
	w.discardChunks(count)
	if count > 0 && len(w.unacked) == 0 {
		w.cluster.oracle.Counters["direct_remainders"]++
		w.node.Env.Post(w.session.Disconnect)
	}
}

func (*remainderWriter) UpdateState(ingest.ResumeState) {}

func (w *remainderWriter) Close(err error) {
	if !protocol.GetCode(err).IsRetryable() {
		oracle.Failf(oracle.Conservation, "stream %q: the remainder of epoch %d was refused for good: %v", w.stream.Name, w.hello.RemainderEpoch, err)
	}
	w.attemptEnv = nil
}

// checkRemainderWriters returns an error while an active member has a remainder to write.
func (s *simulation) checkRemainderWriters(stream *streamWorkload) error {
	for _, w := range stream.remainderWriters {
		member, _ := s.oracle.GetLatestMap().FindNode(w.node.ID)
		if len(w.unacked) > 0 && w.node.IsRunning() && member.State == topology.NodeActive {
			return fmt.Errorf("node %s has %d chunks for the remainder of epoch %d", w.node.ID, len(w.unacked), w.hello.RemainderEpoch)
		}
	}
	return nil
}

// auditRemainders checks the stream's live logs, as a status on node lists them, for oracle.Conservation.
func (c *Cluster) auditRemainders(node *world.Node, stream *oracle.Stream) {
	result := errNoReply
	c.runOnEngine(node, func(e *engine.Engine) {
		e.Ingest.ResolveRecord(stream.Name, func(chosen record.Record, resolveErr error) {
			e.Reads.ListLiveLogs(stream.Name, chosen, func(listed []protocol.LiveLogStatus, err error) {
				result = errors.Join(resolveErr, err)
				if result == nil {
					stream.CheckConservation(listed)
				}
			})
		})
	})
	c.RunUntil(baseRecoveryTimeout, func() bool { return !errors.Is(result, errNoReply) })
	if result != nil {
		oracle.Failf(oracle.Conservation, "the live logs of stream %q cannot be listed through %s: %v", stream.Name, node.ID, result)
	}
}
