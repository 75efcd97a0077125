package ingest

import (
	"cmp"
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// For at most pauseRecoveryTime after a pause of its node, an owner's input may have waited in a socket, and the
// pause is the likely cause of a closed connection.
const pauseRecoveryTime = 2 * time.Second

// connectionState is what an Owner knows about the end of its connection.
type connectionState struct {
	// epoch identifies the connection in records.
	epoch protocol.Epoch
	// inputAt is the arrival of the last chunk or report, in Unix milliseconds.
	inputAt int64
	// cause is that of the first DisconnectWithCause, and advice why the node has asked the encoder to leave.
	cause, advice protocol.Code
}

// DisconnectWithCause is Disconnect, and records why the connection ended.
func (o *Owner) DisconnectWithCause(cause error) {
	if reported, found := errors.AsType[*protocol.Error](cause); found {
		o.connection.cause = cmp.Or(o.connection.cause, reported.Code)
	}
	o.Disconnect()
}

// ObserveAdvice takes the advice that the encoder was last given.
func (o *Owner) ObserveAdvice(advice protocol.Advice) {
	switch {
	case advice.IsStalled:
		o.connection.advice = protocol.CodeNoQuorum
	case advice.MoveTo != "":
		o.connection.advice = protocol.ReasonMoved
	default:
		o.connection.advice = ""
	}
}

func (o *Owner) recordInput() {
	if !o.service.env.IsRecovering(pauseRecoveryTime) {
		o.connection.inputAt = o.service.getUnixMilliseconds()
	}
}

// findEndReason returns "" if this node knows of no cause but the encoder or its network.
func (o *Owner) findEndReason() protocol.Code {
	switch c, s := o.connection, o.service; {
	case s.env.IsRecovering(pauseRecoveryTime) && (c.cause == "" || c.cause == protocol.CodeTimeout):
		return protocol.ReasonNodeLost
	case c.cause == "" && s.peers.GetStatus(s.env.Self).IsDraining:
		return protocol.CodeDraining
	default:
		return cmp.Or(c.cause, c.advice)
	}
}

// recordConnection must precede the change of the session of next, whose log ends at end.
func (o *Owner) recordConnection(next *record.Record, end protocol.Offset) {
	s, reason := o.service, protocol.ReasonReconnected
	if last := len(next.Connections) - 1; last >= 0 && o.hello.IsWatchedOwnerSilent && next.Connections[last].Node == o.hello.WatchedOwner {
		reason = protocol.ReasonNodeLost
	} else if next.Session != o.hello.State.Session {
		reason = protocol.CodeSessionReplaced
	}
	o.connection.epoch, o.connection.inputAt = next.Revision.Epoch, s.getUnixMilliseconds()
	if next.EndConnection(reason, o.takeover.findLastAppendTime()); next.Open != nil {
		next.AddConnection(record.Connection{
			Epoch: o.connection.epoch, Node: next.Owner, Boot: s.env.Boot, Protocol: o.hello.Protocol, Address: o.hello.Address, StartedAt: o.connection.inputAt,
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
}

// recordSeal ends the connection of a record that a takeover without an encoder proposes.
// It reports whether that was still open for no known reason.
func (t *takeover) recordSeal(next *record.Record) (hasExpired bool) {
	switch last := len(next.Connections) - 1; {
	case next.Deleted:
		next.Connections = nil
	case next.Ended:
		next.EndConnection(protocol.CodeStreamEnded, t.findLastAppendTime())
	case last >= 0 && next.Connections[last].EndReason == "":
		next.EndConnection(protocol.ReasonNodeLost, t.findLastAppendTime())
		return true
	}
	return false
}

// findLastAppendTime returns when the replicas last heard the previous owner, in Unix milliseconds. If all
// have restarted since, it returns the time of their last chunk, or of the last record if that is later.
func (t *takeover) findLastAppendTime() int64 {
	now, timestamp, anchors := t.getUnixMilliseconds(), t.recovery.GetLastTimestamp(), t.base.Anchors
	switch silence := t.recovery.GetWriterSilence(); {
	case silence > 0 || t.base.Open == nil:
		return now - silence.Milliseconds()
	case t.recovered.End == t.base.Open.Start:
		return min(now, t.base.ProposedAt)
	case timestamp != 0 && len(anchors) > 0:
		return min(now, max(t.base.ProposedAt, anchors[len(anchors)-1].ConvertTimestamp(timestamp)))
	default:
		return now
	}
}
