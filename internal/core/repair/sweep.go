package repair

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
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
)

// segmentVisitor processes one local copy, which completes the fraction progress of its pass.
// listed is the zero value unless the coordinator has confirmed that a descriptor lists the copy.
type segmentVisitor func(key record.SegmentKey, listed auditedCopy, progress float64, done func())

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
	*nodeContext
	monitor *conditionMonitor
	sweepCheckpoint
	storeKey string
	interval time.Duration
	visit    segmentVisitor
	// needsAnotherPass is set during a pass that an earlier boot began, or that precedes a request.
	needsAnotherPass bool
	// pauseTimer is nil except between two passes.
	pauseTimer env.Timer
}

func (s *Service) startSweep(storeKey string, interval time.Duration, visit segmentVisitor) *sweep {
	checkpoint := loadLocalValue[sweepCheckpoint](s.node.Registers, storeKey)
	started := &sweep{s.nodeContext, &s.monitor, checkpoint, storeKey, interval, visit, checkpoint.VisitedCount > 0, nil}
	started.startPass()
	return started
}

func (w *sweep) startPass() {
	w.pauseTimer = nil
	w.listPage(sweepDelayFactor * w.options.AuditDelay)
}

// requestPass ensures that a complete pass starts without the pause.
func (w *sweep) requestPass() {
	if w.pauseTimer == nil {
		w.needsAnotherPass = true
		return
	}
	w.pauseTimer.Stop()
	w.startPass()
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
	nextVisitAt := w.env.Now() + sweepDelay
	w.visit(keys[0], listed[keys[0]], float64(w.VisitedCount+1)/float64(expectedCount), func() {
		w.After, w.VisitedCount = keys[0], w.VisitedCount+1
		if w.VisitedCount%checkpointVisitCount == 0 {
			saveLocalValue(w.node.Registers, w.storeKey, w.sweepCheckpoint, func() {})
		}
		w.env.AfterFunc(max(nextVisitAt-w.env.Now(), 0), func() { w.visitBatch(keys[1:], listed, expectedCount, done) })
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
	w.sweepCheckpoint = (sweepCheckpoint{PreviousCount: w.VisitedCount})
	if w.PreviousCount >= checkpointVisitCount {
		saveLocalValue(w.node.Registers, w.storeKey, w.sweepCheckpoint, func() {})
	}
	pause := max(0, w.interval-2*sweepDelayFactor*w.options.AuditDelay)
	if w.needsAnotherPass {
		w.needsAnotherPass, pause = false, 0
	}
	w.pauseTimer = w.env.AfterFunc(pause, w.startPass)
}
