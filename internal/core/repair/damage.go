package repair

import (
	"errors"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// handleDamage follows each discovery of the chunk store. key is nil if the segments are unknown.
func (s *Service) handleDamage(key *record.SegmentKey) {
	if key == nil {
		s.inventory.hasUnlistedDamage = true
	} else if !s.isDamaged(*key) {
		s.markDamaged(*key)
		s.reportDamagedCopy(*key)
	}
}

// handleFailedRead reports a copy. One that is merely short needs no mark, since the index shows that.
func (s *Service) handleFailedRead(stream string, segment record.Descriptor) {
	key := record.SegmentKey{Stream: stream, ID: segment.ID}
	s.reportDamage(stream, segment)
	if s.isDamaged(key) {
		return
	}
	s.verifications.addJob(key, 0, func(release func()) {
		finish := func(_ []protocol.Chunk, err error) {
			if err != nil && !errors.Is(err, env.ErrNotStored) && !errors.Is(err, env.ErrQueueFull) {
				s.markDamaged(key)
			}
			release()
		}
		s.node.Chunks.FindEnd(key, segment.Start, true, func(end protocol.Offset, err error) {
			if err != nil || segment.End != 0 && end >= segment.End {
				finish(nil, err)
				return
			}
			s.node.Chunks.Read(key, end, end+1, 1, finish)
		})
	})
}

func (s *Service) isDamaged(key record.SegmentKey) bool {
	return slices.Contains(s.inventory.Damaged, key)
}

func (s *Service) markDamaged(key record.SegmentKey) {
	s.node.Replica.FailSegment(key)
	switch own := &s.inventory; {
	case s.isDamaged(key):
	case len(own.Damaged) < maxDamagedCopies:
		own.Damaged = append(own.Damaged, key)
		s.saveInventory(func() {})
	default:
		own.hasUnlistedDamage = true
	}
}

func (s *Service) clearDamage(key record.SegmentKey) {
	if index := slices.Index(s.inventory.Damaged, key); index >= 0 {
		s.inventory.Damaged = slices.Delete(s.inventory.Damaged, index, index+1)
		s.saveInventory(func() {})
	}
}

// reportDamagedCopies repeats the reports, because a coordinator keeps them only in memory.
func (s *Service) reportDamagedCopies() {
	s.inventory.hasUnreportedDamage = false
	for _, key := range s.inventory.Damaged {
		s.reportDamagedCopy(key)
	}
}

func (s *Service) reportDamagedCopy(key record.SegmentKey) {
	s.verifications.addJob(key, lowestPriority, func(release func()) {
		s.locateSegment(key, func(current *record.Descriptor, err error) {
			switch {
			case err != nil:
				s.inventory.hasUnreportedDamage = true
			case current != nil && hasReplica(current.Replicas, s.env.Self):
				s.reportDamage(key.Stream, *current)
			default:
				s.clearDamage(key)
			}
			release()
		})
	})
}
