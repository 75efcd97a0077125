package read

import (
	"cmp"
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// ListSealedSegments returns, ascending, the last maxCount retained sealed segments of snapshot
// that start below before, with their current replicas.
func (s *Service) ListSealedSegments(snapshot Snapshot, before protocol.Offset, maxCount int, done func([]record.Descriptor, error)) {
	chosen := snapshot.Record
	before = min(before, chosen.SealedEnd)
	if before <= chosen.StartOffset || maxCount == 0 {
		s.env.Post(func() { done(nil, nil) })
		return
	}
	s.dependencies.Lease.ListDescriptorsBefore(snapshot.Stream, before, maxCount, func(registers []record.Descriptor, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		// The stable sort puts a register ahead of the record's copy, so that compaction keeps it.
		segments := slices.Concat(registers, chosen.Sealed)
		slices.SortStableFunc(segments, func(a, b record.Descriptor) int { return cmp.Compare(a.Start, b.Start) })
		segments = slices.CompactFunc(segments, func(a, b record.Descriptor) bool { return a.Start == b.Start })
		segments = slices.DeleteFunc(segments, func(sealed record.Descriptor) bool {
			return sealed.Start >= before || sealed.End <= chosen.StartOffset
		})
		done(selectContiguousSuffix(segments[max(0, len(segments)-maxCount):]), nil)
	})
}

// selectContiguousSuffix drops the segments before a gap. A trim since the snapshot removed the missing one, and them with it.
func selectContiguousSuffix(segments []record.Descriptor) []record.Descriptor {
	for index := len(segments) - 1; index > 0; index-- {
		if segments[index-1].End != segments[index].Start {
			return segments[index:]
		}
	}
	return segments
}
