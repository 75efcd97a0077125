package repair

import (
	"cmp"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// isRetainedLiveLog reports a live log with sealed bytes. Only its stream's chosen record shows whether they may be deleted.
func isRetainedLiveLog(name string, latest record.Record) bool {
	return latest.StartOffset < latest.SealedEnd && protocol.IsLiveLogName(name)
}

// inspectLiveLogs follows a change of a stream's record, which may have made parts of its live logs obsolete.
// They are in the stream's shard, and so have the same coordinator.
func (i *inspection) inspectLiveLogs() {
	for _, log := range i.latest.LiveLogs {
		name := protocol.FormatLiveLogName(i.stream, log.Epoch)
		i.node.Lease.PrefetchStream(name, 0, 1, func() {
			if local := i.node.Lease.GetLocalRecord(name); local.FindCopiedEnd(log.Epoch, i.latest) > local.StartOffset {
				i.requestInspection(streamReport{Stream: name, From: noOffset, NeedsQuorum: true})
			}
		})
	}
}

// trimLog is enforceRetention, which for a live log also trims what its stream has committed. The stream's
// record is resolved after that of the log, so it lists the log unless that is obsolete (V4).
func (i *inspection) trimLog(done func(error)) {
	if !isRetainedLiveLog(i.stream, i.latest) {
		i.enforceRetention(done)
		return
	}
	stream, epoch := protocol.ParseLogName(i.stream)
	i.node.Ingest.ResolveRecord(stream, func(chosen record.Record, resolveErr error) {
		if resolveErr == nil {
			i.copiedEnd = i.latest.FindCopiedEnd(epoch, chosen)
		}
		i.enforceRetention(func(err error) { done(cmp.Or(resolveErr, err)) })
	})
}
