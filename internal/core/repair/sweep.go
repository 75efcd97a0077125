package repair

import (
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// sweepDelay limits a pass to 10 segments per second, however many the disk holds.
	sweepDelay = 100 * time.Millisecond
	// sweepDelayFactor, in audit delays, is the time from a listing to its first visit. It keeps a
	// pass out of the node's catch-up, and away from segments that were written since.
	sweepDelayFactor = 3
	keyPageSize      = 1024
	// checkpointVisitCount is the most visits that a restart repeats.
	checkpointVisitCount = 64
	// scrubBatchBytes delays another request to the disk by a few milliseconds at most.
	scrubBatchBytes = 1 << 20
)

// segmentVisitor processes one local copy, which completes the fraction progress of its pass.
// listed is the zero value unless the coordinator has confirmed that a descriptor lists the copy.
type segmentVisitor func(key record.SegmentKey, listed auditedCopy, progress float64, done func())

func (s *Service) startSweeps() {
	s.startSweep("sweep.v1", s.options.SweepInterval, func(key record.SegmentKey, listed auditedCopy, _ float64, done func()) {
		if listed.End == 0 {
			s.queueCollection(key, maxRetryShift)
		}
		done()
	})
	if s.options.ScrubBytesPerSecond > 0 {
		s.startSweep("scrub.v1", s.options.ScrubInterval, s.scrubSegment)
	}
	if s.node.Archive != nil {
		s.env.AfterFunc(s.env.AddJitter(sweepDelayFactor*s.options.AuditDelay), func() { s.sweepArchive("") })
	}
}

// sweepCheckpoint is stored, so that a node that restarts often still reaches all its copies.
type sweepCheckpoint struct {
	// After is the last key that the current pass has visited.
	After        record.SegmentKey `cbor:"1,keyasint"`
	VisitedCount int               `cbor:"2,keyasint,omitempty"`
	// PreviousCount is the length of the previous pass, and so an estimate of that of the current one.
	PreviousCount int `cbor:"3,keyasint,omitempty"`
}

// sweep visits every local copy, one page of keys at a time, and repeats that within interval.
type sweep struct {
	*Service
	sweepCheckpoint
	storeKey string
	interval time.Duration
	visit    segmentVisitor
	// isResumed is set during a pass that an earlier boot began. A complete one follows at once.
	isResumed bool
}

func (s *Service) startSweep(storeKey string, interval time.Duration, visit segmentVisitor) {
	checkpoint := loadLocalValue[sweepCheckpoint](s.node.Registers, storeKey)
	(&sweep{s, checkpoint, storeKey, interval, visit, checkpoint.VisitedCount > 0}).listPage(sweepDelayFactor * s.options.AuditDelay)
}

// listPage lists the next keys, and visits them after one to two times delay.
func (w *sweep) listPage(delay time.Duration) {
	w.node.Chunks.ListSegments(w.After, keyPageSize, func(keys []record.SegmentKey, err error) {
		expectedCount := w.VisitedCount + len(keys)
		isLastPage := len(keys) < keyPageSize
		if !isLastPage {
			expectedCount = max(expectedCount+keyPageSize, w.PreviousCount)
		}
		if err != nil {
			w.env.AfterFunc(w.options.AuditDelay, func() { w.listPage(delay) })
		} else {
			w.env.AfterFunc(w.env.AddJitter(delay), func() { w.visitKeys(keys, expectedCount, isLastPage) })
		}
	})
}

func (w *sweep) visitBatch(keys []record.SegmentKey, listed map[record.SegmentKey]auditedCopy, expectedCount int, done func()) {
	if len(keys) == 0 {
		done()
		return
	}
	w.visit(keys[0], listed[keys[0]], float64(w.VisitedCount+1)/float64(expectedCount), func() {
		if w.After, w.VisitedCount = keys[0], w.VisitedCount+1; w.VisitedCount%checkpointVisitCount == 0 {
			saveLocalValue(w.node.Registers, w.storeKey, w.sweepCheckpoint, func() {})
		}
		w.env.AfterFunc(sweepDelay, func() { w.visitBatch(keys[1:], listed, expectedCount, done) })
	})
}

func (w *sweep) visitKeys(keys []record.SegmentKey, expectedCount int, isLastPage bool) {
	switch batch := keys[:min(len(keys), checkpointVisitCount)]; {
	case len(batch) > 0:
		w.findListedCopies(batch, func(listed map[record.SegmentKey]auditedCopy) {
			w.visitBatch(batch, listed, expectedCount, func() { w.visitKeys(keys[len(batch):], expectedCount, isLastPage) })
		})
	case isLastPage:
		w.finishPass()
	default:
		w.listPage(0)
	}
}

func (w *sweep) finishPass() {
	if w.sweepCheckpoint = (sweepCheckpoint{PreviousCount: w.VisitedCount}); w.PreviousCount >= checkpointVisitCount {
		saveLocalValue(w.node.Registers, w.storeKey, w.sweepCheckpoint, func() {})
	}
	startDelay := sweepDelayFactor * w.options.AuditDelay
	pause := max(0, w.interval-2*startDelay)
	if w.isResumed {
		w.isResumed, pause = false, 0
	}
	w.env.AfterFunc(pause, func() { w.listPage(startDelay) })
}

// scrubSegment reads a quorum only if the copy is not known to be listed, or fails a read: by then it may be obsolete.
func (s *Service) scrubSegment(key record.SegmentKey, listed auditedCopy, progress float64, done func()) {
	finish := func() {
		s.env.Metrics.Set(scrubProgressGauge, progress)
		done()
	}
	s.scrubRange(key, listed.Start, listed.End, func(intactEnd protocol.Offset) {
		if listed.End != 0 && intactEnd >= listed.End {
			finish()
			return
		}
		s.scrubChosenRange(key, intactEnd, finish)
	})
}

func (s *Service) scrubChosenRange(key record.SegmentKey, from protocol.Offset, done func()) {
	s.locateSegment(key, func(current *record.Descriptor, err error) {
		if err != nil || current == nil || !hasReplica(current.Replicas, s.env.Self) {
			done()
			return
		}
		s.scrubRange(key, max(from, current.Start), current.End, func(intactEnd protocol.Offset) {
			if intactEnd < current.End {
				s.env.Metrics.Add(scrubErrorsCounter, 1)
				s.markDamaged(key)
				s.reportDamage(key.Stream, *current)
			}
			done()
		})
	})
}

// scrubRange reads [from, end) of a copy, and passes the end of its readable prefix to done.
func (s *Service) scrubRange(key record.SegmentKey, from, end protocol.Offset, done func(intactEnd protocol.Offset)) {
	if from >= end {
		done(from)
		return
	}
	s.node.Chunks.Read(key, from, end, scrubBatchBytes, func(chunks []protocol.Chunk, err error) {
		if errors.Is(err, env.ErrQueueFull) {
			s.env.AfterFunc(s.options.AuditDelay, func() { s.scrubRange(key, from, end, done) })
			return
		}
		if err != nil {
			done(from)
			return
		}
		byteCount := protocol.CountPayloadBytes(chunks)
		s.env.Metrics.Add(scrubbedBytesCounter, byteCount)
		s.env.AfterFunc(computeTransferTime(byteCount, s.options.ScrubBytesPerSecond), func() { s.scrubRange(key, chunks[len(chunks)-1].End(), end, done) })
	})
}
