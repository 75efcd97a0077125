package repair

import (
	"errors"
	"slices"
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
	// scrubBatchBytes delays another request to the disk by a few milliseconds at most.
	scrubBatchBytes = 1 << 20
)

// segmentVisitor processes one local copy, which completes the fraction progress of its pass.
type segmentVisitor func(key record.SegmentKey, progress float64, done func())

func (s *Service) startSweeps() {
	s.runSweeps(s.options.SweepInterval, func(key record.SegmentKey, _ float64, done func()) {
		s.queueCollection(key, maxRetryShift)
		done()
	})
	if s.options.ScrubBytesPerSecond > 0 {
		s.runSweeps(s.options.ScrubInterval, s.scrubSegment)
	}
	if s.node.Archive != nil {
		s.env.AfterFunc(s.env.AddJitter(sweepDelayFactor*s.options.AuditDelay), func() { s.sweepArchive("") })
	}
}

// runSweeps visits every local copy, and repeats that within interval. A pass starts at a random
// copy, so that a node that restarts often still reaches all of them.
func (s *Service) runSweeps(interval time.Duration, visit segmentVisitor) {
	startDelay := sweepDelayFactor * s.options.AuditDelay // Jitter at most doubles it.
	s.listLocalSegments(nil, func(keys []record.SegmentKey) {
		first := s.env.Random.IntN(len(keys) + 1)
		keys = slices.Concat(keys[first:], keys[:first])
		var visitFrom func(index int)
		visitFrom = func(index int) {
			if index == len(keys) {
				s.env.AfterFunc(max(0, interval-2*startDelay), func() { s.runSweeps(interval, visit) })
				return
			}
			visit(keys[index], float64(index+1)/float64(len(keys)), func() { s.env.AfterFunc(sweepDelay, func() { visitFrom(index + 1) }) })
		}
		s.env.AfterFunc(s.env.AddJitter(startDelay), func() { visitFrom(0) })
	})
}

// listLocalSegments appends the keys that follow keys, until the end or a store error.
// The keys of 10 TB of full segments take about 5 MB.
func (s *Service) listLocalSegments(keys []record.SegmentKey, done func([]record.SegmentKey)) {
	var after record.SegmentKey
	if len(keys) > 0 {
		after = keys[len(keys)-1]
	}
	s.node.Chunks.ListSegments(after, keyPageSize, func(page []record.SegmentKey, err error) {
		if err != nil || len(page) == 0 {
			done(keys)
			return
		}
		s.listLocalSegments(append(keys, page...), done)
	})
}

func (s *Service) scrubSegment(key record.SegmentKey, progress float64, done func()) {
	finish := func() {
		s.env.Metrics.Set(scrubProgressGauge, progress)
		done()
	}
	s.locateSegment(key, func(current *record.Descriptor, err error) {
		if err != nil || current == nil || !hasReplica(current.Replicas, s.env.Self) {
			finish()
			return
		}
		s.scrubRange(key, current.Start, current.End, finish)
	})
}

// scrubRange reads [from, end) of a copy. The store remembers a corrupt chunk, so the audit finds it.
func (s *Service) scrubRange(key record.SegmentKey, from, end protocol.Offset, done func()) {
	if from >= end {
		done()
		return
	}
	s.node.Chunks.Read(key, from, end, scrubBatchBytes, func(chunks []protocol.Chunk, err error) {
		if errors.Is(err, env.ErrQueueFull) {
			s.env.AfterFunc(s.options.AuditDelay, func() { s.scrubRange(key, from, end, done) })
			return
		}
		if err != nil {
			s.env.Metrics.Add(scrubErrorsCounter, 1)
			s.markDamaged(key)
			s.reportDamage(key.Stream, from)
			done()
			return
		}
		byteCount := protocol.CountPayloadBytes(chunks)
		s.env.Metrics.Add(scrubbedBytesCounter, byteCount)
		s.env.AfterFunc(computeTransferTime(byteCount, s.options.ScrubBytesPerSecond), func() { s.scrubRange(key, chunks[len(chunks)-1].End(), end, done) })
	})
}
