package repair

import (
	"errors"
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

var (
	errNeedsQuorum = errors.New("local registers are stale, or show work that needs a quorum")
	errNotMoved    = errors.New("owner has not yet moved a descriptor to its register")
)

// inspectLocally audits the segments in this node's own registers, and sends no lease message.
// The jobs that it queues change only chosen descriptors.
func (c *coordinator) inspectLocally(task *streamTask, release func()) {
	i := c.newInspection(task, release)
	c.node.Lease.PrefetchStream(i.stream, 0, 1, i.auditLocalRegisters)
}

func (i *inspection) auditLocalRegisters() {
	task := i.task
	latest := i.node.Lease.GetLocalRecord(i.stream)
	isStale := !latest.Exists() || task.Revision.IsAfter(latest.Revision)
	// A trim that is not chosen would hide the reported segments.
	if task.NeedsQuorum || isStale || i.mayBeAbandoned(latest.Open) || i.cursor < latest.StartOffset || isRetainedLiveLog(i.stream, latest) {
		i.finish(errNeedsQuorum)
		return
	}
	i.latest, i.listDescriptors = latest, i.listLocalDescriptors
	hasWindowElapsed := i.checkReconnectWindow()
	if hasWindowElapsed {
		i.backlog = task.backlog // Nothing was audited.
		i.finish(errNeedsQuorum)
		return
	}
	i.inspectLiveLogs()
	i.findRetentionStart(latest.StartOffset, func(start protocol.Offset, err error) {
		if start > latest.StartOffset {
			err = errNeedsQuorum
		} else if errors.Is(err, errNotMoved) {
			i.backlog = task.backlog // Nothing was audited.
		}
		continueWith(i.finish, func() { i.auditSegments(i.finish) })(err)
	})
}

// listLocalDescriptors stops at a missing register. The owner gets one more inspection to create it,
// unless the stream is at risk.
func (i *inspection) listLocalDescriptors(stream string, from protocol.Offset, maxCount int, done func([]record.Descriptor, error)) {
	i.node.Lease.PrefetchStream(stream, from, maxCount, func() {
		page := i.node.Lease.ListLocalDescriptors(stream, from, maxCount)
		page = page[:countContiguous(page, from)]
		switch {
		case len(page) > 0:
			done(page, nil)
		case !i.wasUrgent && !i.isDegraded && i.task.gapOffset != from && slices.ContainsFunc(i.latest.Sealed, func(sealed record.Descriptor) bool { return sealed.Start == from }):
			i.task.gapOffset = from
			done(nil, errNotMoved)
		default:
			done(nil, errNeedsQuorum)
		}
	})
}
