package repair

import (
	"errors"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// handleDamage follows each discovery of the chunk store. key is nil if the segments are unknown.
func (own *inventory) handleDamage(key *record.SegmentKey) {
	if key == nil {
		own.hasUnlistedDamage = true
	} else if !own.isDamaged(*key) {
		own.markDamaged(*key)
		own.reportDamagedCopy(*key)
	}
}

// handleFailedRead reports a copy. One that is merely short needs no mark, since the index shows that.
func (own *inventory) handleFailedRead(stream string, segment record.Descriptor) {
	key := record.SegmentKey{Stream: stream, ID: segment.ID}
	own.reporter.reportDamage(stream, segment)
	if own.isDamaged(key) {
		return
	}
	own.verifications.addJob(key, 0, func(release func()) {
		finish := func(_ []protocol.Chunk, err error) {
			if err != nil && !errors.Is(err, env.ErrNotStored) && !errors.Is(err, env.ErrQueueFull) {
				own.markDamaged(key)
			}
			release()
		}
		own.node.Chunks.FindEnd(key, segment.Start, true, func(end protocol.Offset, err error) {
			if err != nil || segment.End != 0 && end >= segment.End {
				finish(nil, err)
				return
			}
			own.node.Chunks.Read(key, end, end+1, 1, finish)
		})
	})
}

func (own *inventory) isDamaged(key record.SegmentKey) bool {
	return slices.Contains(own.Damaged, key)
}

func (own *inventory) markDamaged(key record.SegmentKey) {
	own.node.Replica.FailSegment(key)
	switch {
	case own.isDamaged(key):
	case len(own.Damaged) < maxDamagedCopies:
		own.Damaged = append(own.Damaged, key)
		own.saveInventory(func() {})
	default:
		own.hasUnlistedDamage = true
	}
}

func (own *inventory) clearDamage(key record.SegmentKey) {
	if index := slices.Index(own.Damaged, key); index >= 0 {
		own.Damaged = slices.Delete(own.Damaged, index, index+1)
		own.saveInventory(func() {})
	}
}

// reportDamagedCopies repeats the reports, because a coordinator keeps them only in memory.
func (own *inventory) reportDamagedCopies() {
	own.hasUnreportedDamage = false
	for _, key := range own.Damaged {
		own.reportDamagedCopy(key)
	}
}

func (own *inventory) reportDamagedCopy(key record.SegmentKey) {
	own.verifications.addJob(key, lowestPriority, func(release func()) {
		own.locateSegment(key, func(current *record.Descriptor, err error) {
			switch {
			case err != nil:
				own.hasUnreportedDamage = true
			case current != nil && hasReplica(current.Replicas, own.env.Self):
				own.reporter.reportDamage(key.Stream, *current)
			default:
				own.clearDamage(key)
			}
			release()
		})
	})
}
