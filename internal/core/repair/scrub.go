package repair

import (
	"errors"
	"math"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/protocol"
)

// scrubBatchBytes delays another request to the disk by a few milliseconds at most.
const scrubBatchBytes = 1 << 20

// busyScrubFactor slows the scrubber of a busy disk. By default it then reads one batch in 8 s.
const busyScrubFactor = 64

// scrubber reads the copies of this node to find corruption.
type scrubber struct {
	*nodeContext
	inventory *inventory
	reporter  *reporter
	pacer     *peers.Pacer
}

// scrubOpenCopies reads copies, and then those that are open after an audit delay, and so on. An open
// segment may have only two copies, and no sweep visits it.
func (s *scrubber) scrubOpenCopies(copies []segment.OpenCopy) {
	isClosed := func(open segment.OpenCopy) bool { return s.node.Replica.GetRenewalAge(open.Key) == math.MaxInt64 }
	for len(copies) > 0 && isClosed(copies[0]) {
		copies = copies[1:]
	}
	if len(copies) == 0 {
		s.env.AfterFunc(s.options.AuditDelay, func() { s.scrubOpenCopies(s.node.Replica.ListOpenCopies()) })
		return
	}
	open := copies[0]
	s.scrubRange(open.Key, open.Start, open.End, func(intactEnd protocol.Offset, _ error) {
		if intactEnd < open.End && !isClosed(open) {
			s.env.Metrics.Add(scrubErrorsCounter, 1)
			s.inventory.markDamaged(open.Key)
			s.inventory.reportDamagedCopy(open.Key)
		}
		s.env.AfterFunc(sweepDelay, func() { s.pacer.RunJob(nil, func() { s.scrubOpenCopies(copies[1:]) }) })
	})
}

// scrubSegment reads a quorum only if the copy is not known to be listed, or fails a read: by then it may be obsolete.
func (s *scrubber) scrubSegment(key record.SegmentKey, listed auditedCopy, progress float64, done func()) {
	finish := func() {
		s.env.Metrics.Set(scrubProgressGauge, progress)
		done()
	}
	s.scrubRange(key, listed.Start, listed.End, func(intactEnd protocol.Offset, _ error) {
		if listed.End != 0 && intactEnd >= listed.End {
			finish()
			return
		}
		s.scrubChosenRange(key, intactEnd, finish)
	})
}

func (s *scrubber) scrubChosenRange(key record.SegmentKey, from protocol.Offset, done func()) {
	s.locateSegment(key, func(current *record.Descriptor, err error) {
		if err != nil || current == nil || !hasReplica(current.Replicas, s.env.Self) {
			done()
			return
		}
		s.scrubRange(key, max(from, current.Start), current.End, func(_ protocol.Offset, err error) {
			if err != nil && !errors.Is(err, env.ErrNotStored) { // A short copy may have lagged or just been trimmed, and an audit shows it.
				s.env.Metrics.Add(scrubErrorsCounter, 1)
				s.inventory.markDamaged(key)
			}
			if err != nil {
				s.reporter.reportDamage(key.Stream, *current)
			}
			done()
		})
	})
}

// scrubRange reads [from, end) of a copy, and passes the end of its readable prefix to done.
func (s *scrubber) scrubRange(key record.SegmentKey, from, end protocol.Offset, done func(intactEnd protocol.Offset, err error)) {
	if from >= end {
		done(from, nil)
		return
	}
	s.node.Chunks.ReadUncached(key, from, end, scrubBatchBytes, func(chunks []protocol.Chunk, err error) {
		if errors.Is(err, env.ErrQueueFull) {
			s.env.AfterFunc(s.options.AuditDelay, func() { s.scrubRange(key, from, end, done) })
			return
		}
		if err != nil {
			done(from, err)
			return
		}
		byteCount := protocol.CountPayloadBytes(chunks)
		s.env.Metrics.Add(scrubbedBytesCounter, byteCount)
		pause := computeTransferTime(byteCount, s.options.ScrubBytesPerSecond)
		if s.node.Flow.IsDiskBusy() {
			pause *= busyScrubFactor
		}
		s.env.AfterFunc(pause, func() { s.scrubRange(key, chunks[len(chunks)-1].End(), end, done) })
	})
}
