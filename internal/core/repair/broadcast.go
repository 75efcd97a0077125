package repair

import (
	"cmp"
	"time"

	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// disconnection identifies a period without a publisher. Unlike a revision, it outlasts a trim.
type disconnection struct {
	publisherEpoch protocol.Epoch
	end            protocol.Offset
	isIdle         bool
	renewalCount   uint64
}

func identifyDisconnection(latest record.Record) disconnection {
	return disconnection{latest.GetHistory().PublisherEpoch, latest.SealedEnd, hasIdleDirectEncoder(latest), latest.GetLastConnection().RenewalCount}
}

// hasIdleDirectEncoder reports an encoder that may still be connected.
func hasIdleDirectEncoder(latest record.Record) bool {
	return latest.Attributes.ReconnectWindow > 0 && latest.GetLastConnection().EndReason == protocol.ReasonIdle
}

// mayHoldDirectInput reports that a direct connection ended by a fault of its node, which resumes the session if it recovers.
// An idle connection has no lease, so its record shows no such fault.
func mayHoldDirectInput(latest record.Record) bool {
	reason := latest.GetLastConnection().EndReason
	return latest.Attributes.ReconnectWindow > 0 && (reason == protocol.ReasonNodeLost || reason == protocol.CodeNoQuorum || reason == protocol.ReasonIdle)
}

// isAwaitingReconnect reports a stream that ends unless a publisher connects in time.
func isAwaitingReconnect(latest record.Record) bool {
	return latest.Exists() && latest.Open == nil && !latest.HasEnded()
}

// needsStartTime reports a stream without a publisher whose record may misstate the start of its latest broadcast.
func needsStartTime(latest record.Record) bool {
	return latest.Open == nil && latest.HasIncompleteHistory() && (latest.GetHistory().IsStartUnknown || latest.SessionStart > 0)
}

// trackReconnectWindow returns the time until the stream of latest ends. It counts on the local
// monotonic clock, so a wrong calendar time never ends a stream early.
func (c *coordinator) trackReconnectWindow(task *streamTask, latest record.Record) time.Duration {
	if current := identifyDisconnection(latest); task.disconnection != current {
		task.disconnection, task.disconnectedAt = current, c.env.Now()
	}
	task.timesOutAt = task.disconnectedAt + c.getReconnectWindow(latest)
	return max(task.timesOutAt-c.env.Now(), 0)
}

func (n *nodeContext) getReconnectWindow(latest record.Record) time.Duration {
	window := min(cmp.Or(latest.Attributes.ReconnectWindow, never), n.options.BroadcastTimeout, never)
	if mayHoldDirectInput(latest) {
		window = max(window, directinput.WatchTimeout)
	}
	if hasIdleDirectEncoder(latest) {
		window += protocol.EncoderIdleTimeout
	}
	return window
}

// checkReconnectWindow reports whether the stream must end now, or else schedules that inspection.
func (i *inspection) checkReconnectWindow() (hasElapsed bool) {
	if !isAwaitingReconnect(i.latest) {
		i.task.disconnection, i.task.timesOutAt = disconnection{}, 0
		return false
	}
	remaining := i.trackReconnectWindow(i.task, i.latest)
	if remaining > 0 {
		i.scheduleInspection(i.task, remaining)
	}
	return remaining == 0
}

func (i *inspection) enforceReconnectWindow(done func(error)) {
	hasElapsed := i.checkReconnectWindow()
	if !hasElapsed {
		done(nil)
		return
	}
	i.endDisconnectedStream(i.stream, i.latest, done)
}

// endDisconnectedStream keeps the session of a publisher that may have a spool, or input on a node (S8). Any later record refuses it.
func (n *nodeContext) endDisconnectedStream(stream string, latest record.Record, done func(error)) {
	if latest.Attributes.ReconnectWindow > 0 && latest.FindInputNode() == "" {
		n.node.Ingest.EndStreamIfUnchanged(stream, latest.Revision, done)
	} else {
		n.node.Ingest.TimeOutStream(stream, latest.Revision, done)
	}
}

func (i *inspection) setBroadcastStartTime(done func(error)) {
	if !needsStartTime(i.latest) {
		done(nil)
		return
	}
	i.node.Ingest.CompleteHistory(i.stream, i.latest.Revision, done)
}

// trimBroadcasts deletes the broadcasts that end by start. The log is empty until the first one has ended.
func (i *inspection) trimBroadcasts(start protocol.Offset, done func(error)) {
	_, isOpen := i.latest.GetHistory().GetOpenBroadcast()
	if history := i.latest.History; start == 0 || isOpen && history != nil && history.BroadcastCount < 2 {
		done(nil)
		return
	}
	lease.BroadcastLog.Trim(i.node.Lease, i.stream, uint64(start), done)
}
