package repair

import (
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
)

// archiveSweepName is no valid stream name. Its coordinator is the node that sweeps the archive.
const archiveSweepName = "/archive"

func (s *Service) uploadSegment(stream string, sealed record.Descriptor, done func(error)) {
	s.node.Archive.Upload(stream, sealed, func(err error) {
		if err == nil {
			s.env.Metrics.Add(archivedBytesCounter, int(sealed.End-sealed.Start))
		} else {
			s.env.Metrics.Add(archiveFailuresCounter, 1)
			s.env.Logger.Warn("archive upload failed", "stream", stream, "error", err)
		}
		// A purge may have preceded the object. An upload that reports an error may have stored it too.
		s.deleteObjectIfTrimmed(stream, sealed, func(bool) {})
		done(err)
	})
}

// restoreMissingObject uploads an archived segment again if the store has lost its object. The name and the
// bytes are the same, so the descriptor does not change. Only a missing object costs a quorum read.
func (s *Service) restoreMissingObject(key record.SegmentKey, listed auditedCopy, _ float64, done func()) {
	if listed.End == 0 {
		done()
		return
	}
	s.node.Archive.HasObject(key.Stream, record.Descriptor{ID: key.ID, Start: listed.Start, End: listed.End}, func(exists bool, err error) {
		if exists || err != nil {
			done()
			return
		}
		s.locateSegment(key, func(current *record.Descriptor, err error) {
			if err != nil || current == nil || !s.isInOwnArchive(*current) || !s.getPolicy().HasArchive {
				done()
				return
			}
			s.env.Logger.Warn("the archive has lost an object, which is uploaded again", "segment", key)
			s.uploadSegment(key.Stream, *current, func(error) { done() })
		})
	})
}

// sweepArchive deletes the objects whose upload completed after the purge of their segment, and
// whose uploader failed to delete them. It visits the streams that follow previous, and then starts again.
// Trimming removes a prefix of a stream, so one request for its first object suffices.
func (s *Service) sweepArchive(previous string) {
	continueAfter := func(delay time.Duration, stream string) { s.env.AfterFunc(delay, func() { s.sweepArchive(stream) }) }
	if s.FindCoordinator(archiveSweepName) != s.env.Self {
		continueAfter(s.options.SweepInterval, previous)
		return
	}
	s.node.Archive.FindNextStream(previous, func(stream string, first record.Descriptor, err error) {
		switch {
		case err != nil:
			s.env.Metrics.Add(archiveFailuresCounter, 1)
			s.env.Logger.Warn("listing the archive failed", "error", err)
			continueAfter(s.options.SweepInterval, previous)
		case stream == "":
			continueAfter(s.options.SweepInterval, "")
		default:
			s.deleteObjectIfTrimmed(stream, first, func(isDeleted bool) {
				if !isDeleted {
					previous = stream
				}
				continueAfter(sweepDelay, previous)
			})
		}
	})
}

func (s *Service) deleteObjectIfTrimmed(stream string, sealed record.Descriptor, done func(isDeleted bool)) {
	s.readChosenRecord(stream, func(chosen record.Record, err error) {
		if err != nil || sealed.End > chosen.StartOffset { // S7: a chosen record has trimmed the object.
			done(false)
			return
		}
		s.deleteObject(stream, sealed, func(err error) { done(err == nil) })
	})
}
