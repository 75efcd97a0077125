package repair

import (
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// archiveSweepName is no valid stream name. Its coordinator is the node that sweeps the archive.
const archiveSweepName = "/archive"

// archiver uploads, looks up and deletes objects through this node's archive endpoint.
type archiver struct {
	*nodeContext
	guard   *prefixGuard
	monitor *conditionMonitor
	policy  *archivePolicy
}

func (a *archiver) uploadSegment(stream string, sealed record.Descriptor, done func(error)) {
	finish := a.reportFailure("archive upload failed", stream, done)
	a.guard.checkOwner(continueWith(finish, func() {
		a.node.Archive.Upload(stream, sealed, func(err error) {
			if err == nil {
				a.env.Metrics.Add(archivedBytesCounter, int(sealed.End-sealed.Start))
			}
			// A purge may have preceded the object. An upload that reports an error may have stored it too.
			a.readTrimmingRecord(stream, sealed, func() {}, func(record.Record) { a.deleteObject(stream, sealed, func(error) {}) })
			finish(err)
		})
	}))
}

// reportFailure returns a callback that counts and logs a failed request to the store, and then calls done.
func (a *archiver) reportFailure(message, stream string, done func(error)) func(error) {
	return func(err error) {
		if err != nil && !errors.Is(err, errArchiveNotAgreed) {
			a.env.Metrics.Add(archiveFailuresCounter, 1)
			a.env.Logger.Warn(message, "stream", stream, "error", err)
		}
		done(err)
	}
}

// restoreMissingObject uploads an archived segment again if the store has lost its object. The name and the
// bytes are the same, so the descriptor does not change. Only a missing object costs a quorum read.
func (a *archiver) restoreMissingObject(key record.SegmentKey, listed auditedCopy, _ float64, done func()) {
	if listed.End == 0 {
		done()
		return
	}
	a.node.Archive.HasObject(key.Stream, record.Descriptor{ID: key.ID, Start: listed.Start, End: listed.End}, func(exists bool, err error) {
		if exists || err != nil {
			done()
			return
		}
		a.locateSegment(key, func(current *record.Descriptor, err error) {
			if err != nil || current == nil || !a.policy.isInOwnArchive(*current) || !a.policy.getPolicy().HasArchive {
				done()
				return
			}
			a.env.Logger.Warn("the archive has lost an object, which is uploaded again", "segment", key)
			a.uploadSegment(key.Stream, *current, func(error) { done() })
		})
	})
}

// sweepArchive deletes the objects whose upload completed after the purge of their segment, and
// whose uploader failed to delete them. It visits the streams that follow previous, and then starts again.
// Trimming removes a prefix of a stream, so one request for its first object suffices.
func (a *archiver) sweepArchive(previous string) {
	continueAfter := func(delay time.Duration, stream string) { a.env.AfterFunc(delay, func() { a.sweepArchive(stream) }) }
	if a.monitor.findCoordinator(archiveSweepName) != a.env.Self {
		continueAfter(a.options.SweepInterval, previous)
		return
	}
	a.node.Archive.FindNextStream(previous, func(stream string, first record.Descriptor, err error) {
		switch {
		case err != nil:
			a.env.Metrics.Add(archiveFailuresCounter, 1)
			a.env.Logger.Warn("listing the archive failed", "error", err)
			continueAfter(a.options.SweepInterval, previous)
		case stream == "":
			continueAfter(a.options.SweepInterval, "")
		default:
			a.deleteObjectIfTrimmed(stream, first, func(isDeleted bool) {
				if !isDeleted {
					previous = stream
				}
				continueAfter(sweepDelay, previous)
			})
		}
	})
}

// deleteObjectIfTrimmed handles an object of which only the name is known. Another cluster may have a stream of that name too.
func (a *archiver) deleteObjectIfTrimmed(stream string, sealed record.Descriptor, done func(isDeleted bool)) {
	a.readTrimmingRecord(stream, sealed, func() { done(false) }, func(chosen record.Record) {
		a.guard.isOwnUpload(stream, sealed, chosen, func(isOwn bool, err error) {
			if err != nil || !isOwn { // S7: this cluster has uploaded the object.
				done(false)
				return
			}
			a.deleteObject(stream, sealed, func(err error) { done(err == nil) })
		})
	})
}

// readTrimmingRecord calls onTrimmed with a chosen record that has trimmed sealed, and otherwise onRetained.
func (a *archiver) readTrimmingRecord(stream string, sealed record.Descriptor, onRetained func(), onTrimmed func(record.Record)) {
	a.readChosenRecord(stream, func(chosen record.Record, err error) {
		if err != nil || sealed.End > chosen.StartOffset { // S7: a chosen record has trimmed the object.
			onRetained()
			return
		}
		onTrimmed(chosen)
	})
}

// deleteObject ignores trimmed.Archived, because an upload precedes the version that records it.
func (a *archiver) deleteObject(stream string, trimmed record.Descriptor, done func(error)) {
	if a.node.Archive == nil {
		done(nil)
		return
	}
	finish := a.reportFailure("deleting an archive object failed", stream, done)
	a.guard.checkOwner(continueWith(finish, func() { a.node.Archive.Delete(stream, trimmed, finish) }))
}

// serveObjectLookup reads the last chunk of the object.
func (a *archiver) serveObjectLookup(_ env.Sender, request *objectRequest, respond func(*objectReply)) {
	if a.node.Archive == nil || request.ArchiveID != a.policy.archiveID {
		respond(&objectReply{})
		return
	}
	sealed := request.Segment
	a.node.Archive.Read(read.SegmentRange{Stream: request.Stream, Segment: sealed, From: sealed.End - 1, End: sealed.End}, 1, func(_ []protocol.Chunk, err error) {
		isFound := err == nil || errors.Is(err, ErrColdObject)
		if !isFound {
			a.env.Metrics.Add(archiveFailuresCounter, 1)
			a.env.Logger.Warn("the archive does not return a segment, which may be in another store", "stream", request.Stream, "error", err)
		}
		respond(&objectReply{isFound})
	})
}
