package read

import (
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxPrefetchedSegments bounds the segments that one read prefetches. No prefetch starts while half
	// of the bulk slots are in use, so a busy node fetches only on demand.
	maxPrefetchedSegments = maxBulkFetches / 2
	// descriptorPrefetchDistance is the number of segments that a reader with all fetch slots passes
	// during the two round trips that list a page.
	descriptorPrefetchDistance = 2 * maxBulkFetches
)

// prefetchSegments caches the sealed segments that lie within [from, end). A stream with many
// handoffs would otherwise cost its reader a round trip per segment, however small they are.
func (st *stream) prefetchSegments(from, end protocol.Offset) {
	slots := &st.service.bulkFetches
	for range maxPrefetchedSegments {
		if from >= min(end, st.record.SealedEnd) || slots.runningCount >= slots.slotCount/2 {
			return
		}
		source, found := st.findRange(from, end)
		if !found || source.End < source.Segment.End {
			return
		}
		if len(st.fetches[from]) == 0 && len(st.findCachedChunks(from, source.End)) == 0 {
			st.loadChunks(source, true, func([]protocol.Chunk, error) {}) // A read repeats a failed fetch.
		}
		from = source.End
	}
}

// prefetchDescriptors lists the next page once a read at from nears the end of st.descriptors.
func (st *stream) prefetchDescriptors(from protocol.Offset) {
	last := st.descriptors[max(0, len(st.descriptors)-descriptorPrefetchDistance):]
	if st.isPrefetchingDescriptors || len(last) == 0 {
		return
	}
	end := last[len(last)-1].End
	if from < last[0].Start || from >= end || end >= st.record.SealedEnd {
		return
	}
	if _, isInRecord := st.findRange(end, NoEnd); isInRecord {
		return
	}
	st.isPrefetchingDescriptors = true
	st.service.dependencies.Lease.ListDescriptors(st.name, end, descriptorPageSize, func(page []record.Descriptor, err error) {
		st.isPrefetchingDescriptors = false
		// Another read may have replaced the descriptors meanwhile.
		if count := len(st.descriptors); err == nil && count > 0 && st.descriptors[count-1].End == end {
			st.descriptors = slices.Concat(st.descriptors[max(0, count-descriptorPageSize):], page)
		}
	})
}
