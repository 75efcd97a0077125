package ingest

import (
	"cmp"
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/protocol"
)

// maxInputSilence is the longest time for which a node keeps a connection that delivers no byte.
const maxInputSilence = 10 * time.Second

// connectionState is what an Owner knows about the end of its connection.
type connectionState struct {
	// inputAt is the arrival of the last chunk, report or heartbeat, in Unix milliseconds.
	inputAt int64
	// isolatedAt is when the node last lacked a quorum while the connection made no progress, in Unix milliseconds.
	isolatedAt int64
	// unreachablePredecessor is the connection that this takeover has ended as lost only by its own heartbeats.
	unreachablePredecessor deferredEndQuery
	// cause is that of the first DisconnectWithCause, and advice why the node has asked the encoder to leave.
	cause, advice protocol.Code
	// corrections are connections of predecessors, for the next record.
	corrections []record.Connection
}

// DisconnectWithCause is Disconnect, and records why the connection ended.
func (o *Owner) DisconnectWithCause(cause error) {
	if reported, found := errors.AsType[*protocol.Error](cause); found {
		o.connection.cause = cmp.Or(o.connection.cause, reported.Code)
	}
	o.Disconnect()
}

// RecordAdvice implements standby.Publisher.
func (o *Owner) RecordAdvice(advice standby.Advice) {
	if o.writer != nil {
		o.writer.SetStandby(advice.Standby)
	}
	if o.session != nil {
		o.session.IsMoving = advice.MoveTo != ""
	}
	switch {
	case advice.IsStalled:
		o.connection.advice = protocol.CodeNoQuorum
	case advice.MoveTo != "":
		o.connection.advice = protocol.ReasonMoved
	default:
		o.connection.advice = ""
	}
}

// RecordInput notes that the encoder is connected, unless its frame may have waited for a pause of this node.
func (o *Owner) RecordInput() { o.recordInputWithin(0) }

func (o *Owner) recordInputWithin(age time.Duration) {
	if !o.service.peers.WasRecentlyPaused() {
		o.connection.inputAt = max(o.connection.inputAt, o.service.getUnixMilliseconds()-age.Milliseconds())
	}
}

// findEndReason returns "" if this node knows of no cause but the encoder or its network.
func (o *Owner) findEndReason() protocol.Code {
	switch c, s := o.connection, o.service; {
	case s.peers.WasRecentlyPaused() && (c.cause == "" || c.cause == protocol.CodeTimeout):
		return protocol.ReasonNodeLost
	case c.cause == "" && s.isDraining(s.env.Self):
		return protocol.CodeDraining
	default:
		return cmp.Or(c.cause, c.advice)
	}
}

// isDraining reports whether node sends its publishers away, for a shutdown or a membership change.
func (s *Service) isDraining(node topology.NodeID) bool {
	return s.peers.GetStatus(node).IsDraining || s.peers.GetNode(node).State == topology.NodeDraining
}

// explainSilence returns the end reason of a connection whose node has stopped answering.
func (s *Service) explainSilence(node topology.NodeID) protocol.Code {
	if s.isDraining(node) {
		return protocol.CodeDraining
	}
	return protocol.ReasonNodeLost
}

// isNodeLost reports whether the node of previous is already known to have failed, which saves a correction.
func (o *Owner) isNodeLost(previous record.Connection) bool {
	status := o.service.peers.GetStatus(previous.Node)
	return o.hello.IsWatchedOwnerSilent && previous.Node == o.hello.WatchedOwner ||
		status.Boot != 0 && !status.IsReachable && !o.service.peers.WasRecentlyPaused()
}

// recordConnection must precede the change of the session of next, whose log ends at end.
func (o *Owner) recordConnection(next *record.Record, end protocol.Offset) {
	s, reason := o.service, protocol.ReasonReconnected
	if next.Session != o.hello.State.Session {
		reason = protocol.CodeSessionReplaced
	} else if o.chosen.Exists() { // The same connection continues after a preemption.
		reason = protocol.CodeLeaseLost
	} else if end, found := s.unrecordedEnds[endRequest{o.hello.Stream, next.GetLastConnection().Epoch}]; found && o.isDirect() {
		reason = cmp.Or(end.Reason, protocol.CodeLeaseLost) // A direct session has only one connection.
	}
	previous, defaultReason := next.GetLastConnection(), reason
	if o.isNodeLost(previous) {
		reason = s.explainSilence(previous.Node)
	}
	o.connection.inputAt = s.getUnixMilliseconds()
	next.EndConnection(reason, o.takeover.findLastAppendTime())
	if previous.EndReason == "" && reason == protocol.ReasonNodeLost && !s.peers.GetStatus(previous.Node).IsReachable {
		o.connection.unreachablePredecessor = deferredEndQuery{stream: o.hello.Stream, lost: next.GetLastConnection(), defaultReason: defaultReason}
	}
	if next.Open != nil {
		next.AddConnection(record.Connection{
			Epoch: next.Revision.Epoch, Node: next.Owner, Boot: s.env.Boot, Protocol: o.hello.Protocol, Address: o.hello.Address, StartedAt: o.connection.inputAt,
		})
	}
	o.health.newerSample = rateSample{s.env.Now(), end}
	o.health.olderSample = o.health.newerSample
}

func (o *Owner) recordConnectionEnd(next *record.Record) {
	if o.isEndRequested {
		next.EndConnection(protocol.ReasonFinished, o.service.getUnixMilliseconds())
	} else {
		next.EndConnection(cmp.Or(o.findEndReason(), protocol.ReasonClosed), o.connection.inputAt)
	}
	last := next.GetLastConnection()
	last.IsSessionOver = o.isDirectSessionOver()
	next.CorrectConnection(last)
}

// isDirectSessionOver reports that this node holds no input of the direct session, and will get none.
func (o *Owner) isDirectSessionOver() bool {
	return o.isDirect() && !o.service.DirectInputs.HasSession(o.hello.State.Session)
}

// recordSeal ends the connection of a record that a takeover without an encoder proposes.
func (t *takeover) recordSeal(next *record.Record) {
	switch {
	case next.Deleted:
		next.Connections = nil
	case next.Ended:
		next.EndConnection(protocol.CodeStreamEnded, t.findLastAppendTime())
	default:
		next.EndConnection(t.explainSilence(next.Owner), t.findLastAppendTime())
	}
}

// findLastAppendTime returns when the replicas last heard the previous owner, in Unix milliseconds. If all
// have restarted since, it returns the time of their last chunk, or of the last record if that is later.
func (t *takeover) findLastAppendTime() int64 {
	now := t.getUnixMilliseconds()
	if t.recovery == nil {
		return now
	}
	if silence, isKnown := t.recovery.GetWriterSilence(); isKnown {
		return now - silence.Milliseconds()
	}
	appendedAt := max(t.base.ProposedAt, t.recovered.Times.Last.Time)
	if anchors := t.base.Anchors; len(anchors) > 0 && t.recovered.Times.Last.Time == 0 && t.recovered.End > t.base.Open.Start {
		appendedAt = max(appendedAt, anchors[len(anchors)-1].ConvertTimestamp(t.recovery.GetLastTimestamp()))
	}
	return min(now, appendedAt)
}
