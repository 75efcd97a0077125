package read

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// fixedListing answers like a lease layer whose registers were trimmed during the listing.
type fixedListing struct {
	*lease.Service
	registers []record.Descriptor
}

func (l fixedListing) ListDescriptorsBefore(_ string, _ protocol.Offset, _ int, done func([]record.Descriptor, error)) {
	done(l.registers, nil)
}

func TestConcurrentTrimLeavesNoGapInTheListedSegments(t *testing.T) {
	segments := []record.Descriptor{{Start: 0, End: 10}, {Start: 10, End: 20}, {Start: 20, End: 30}, {Start: 30, End: 40}}
	var s Service
	s.dependencies.Lease = fixedListing{registers: []record.Descriptor{segments[0], segments[2]}}
	var listed []record.Descriptor
	s.ListSealedSegments(Snapshot{Record: record.Record{Sealed: segments[3:], SealedEnd: 40}}, NoEnd, 10, func(page []record.Descriptor, _ error) { listed = page })
	require.Equal(t, segments[2:], listed)
}

// A descriptor of a lost record can end beyond the record that replaced it.
func TestSearchBeyondTheEndOfARecordFails(t *testing.T) {
	var failure error
	s := search{snapshot: Snapshot{Record: record.Record{SealedEnd: 40}, CommittedOffset: 40}, fail: func(err error) { failure = err }}
	s.findSegment(50, func(SegmentRange) { t.Error("found a segment") })
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(failure))
}
