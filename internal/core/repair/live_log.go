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
	for _, listed := range i.latest.LiveLogs {
		log, _ := i.latest.FindLiveLog(listed.Epoch)
		name := protocol.FormatLiveLogName(i.stream, log.Epoch)
		i.node.Lease.PrefetchStream(name, 0, 1, func() {
			if local := i.node.Lease.GetLocalRecord(name); local.FindCopiedEnd(log, i.latest) > local.StartOffset {
				i.requestInspection(streamReport{Stream: name, From: noOffset, NeedsQuorum: true})
			}
		})
	}
}

// trimLog is enforceRetention, which for a live log also trims what its stream has committed. The stream's
// record and remainders are read after the log's record, so they list the log unless that is obsolete (V4, V6).
func (i *inspection) trimLog(done func(error)) {
	if !isRetainedLiveLog(i.stream, i.latest) {
		i.enforceRetention(done)
		return
	}
	stream, epoch := protocol.ParseLogName(i.stream)
	enforceRetention := func(lookupErr error) { i.enforceRetention(func(err error) { done(cmp.Or(lookupErr, err)) }) }
	i.node.Ingest.ResolveRecord(stream, func(chosen record.Record, err error) {
		if err != nil {
			enforceRetention(err)
			return
		}
		i.node.Lease.FindLiveLog(stream, chosen, epoch, func(log record.LiveLog, err error) {
			if err == nil {
				i.copiedEnd = i.latest.FindCopiedEnd(log, chosen)
			}
			enforceRetention(err)
		})
	})
}
