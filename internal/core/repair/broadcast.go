package repair

import (
	"cmp"
	"time"

	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// disconnection identifies a period without a publisher, or without its media. Unlike a revision, it outlasts a trim.
type disconnection struct {
	publisherEpoch protocol.Epoch
	end            protocol.Offset
}

// isAwaitingReconnect reports a stream that ends unless a publisher connects, or an idle one sends, in time.
func isAwaitingReconnect(latest record.Record) bool {
	return latest.Exists() && (latest.Open == nil || latest.HasIdleBroadcast()) && !latest.HasEnded()
}

// needsStartTime reports a broadcast that only its first descriptor register can date.
func needsStartTime(latest record.Record) bool {
	return latest.HasEnded() && latest.GetHistory().IsStartUnknown
}

// trackReconnectWindow returns the time until the stream of latest ends. It counts on the local
// monotonic clock, so a wrong calendar time never ends a stream early.
func (s *Service) trackReconnectWindow(task *streamTask, latest record.Record) time.Duration {
	current := disconnection{latest.GetHistory().PublisherEpoch, latest.SealedEnd}
	if latest.HasIdleBroadcast() { // It outlasts the reconnects of an agent without an encoder.
		current = disconnection{end: *latest.IdleOffset}
	}
	if task.disconnection != current {
		task.disconnection, task.disconnectedAt = current, s.env.Now()
	}
	window := min(cmp.Or(latest.Attributes.ReconnectWindow, never), s.options.BroadcastTimeout)
	return max(window-(s.env.Now()-task.disconnectedAt), 0)
}

// checkReconnectWindow reports whether the stream must end now, or else schedules that inspection.
func (i *inspection) checkReconnectWindow() (hasElapsed bool) {
	if !isAwaitingReconnect(i.latest) {
		i.task.disconnection = disconnection{}
		return false
	}
	remaining := i.trackReconnectWindow(i.task, i.latest)
	if remaining > 0 {
		i.scheduleInspection(i.task, remaining)
	}
	return remaining == 0
}

// enforceReconnectWindow keeps the session of a publisher that may have a spool.
func (i *inspection) enforceReconnectWindow(done func(error)) {
	switch {
	case !i.checkReconnectWindow():
		done(nil)
	case i.latest.Attributes.ReconnectWindow > 0:
		i.node.Ingest.EndStreamIfUnchanged(i.stream, i.latest.Revision, done)
	default:
		i.node.Ingest.TimeOutStream(i.stream, i.latest.Revision, done)
	}
}

func (i *inspection) setBroadcastStartTime(done func(error)) {
	if !needsStartTime(i.latest) {
		done(nil)
		return
	}
	i.listDescriptors(i.stream, i.latest.StartOffset, 1, func(page []record.Descriptor, err error) {
		continueWith(done, func() {
			i.node.Ingest.SetFirstSealTime(i.stream, i.latest.Revision, append(page, record.Descriptor{})[0].SealedAt, done)
		})(err)
	})
}

// trimBroadcasts deletes the broadcasts that end by start. A stream's latest one is never in the log.
func (i *inspection) trimBroadcasts(start protocol.Offset, done func(error)) {
	if start == 0 || i.latest.GetHistory().BroadcastCount < 2 {
		done(nil)
		return
	}
	lease.BroadcastLog.Trim(i.node.Lease, i.stream, uint64(start), done)
}
