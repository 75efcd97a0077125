package storage

const (
	// A record of at most maxSmallRecordBytes is read with the aligned sharedReadBytes around it. Those
	// hold other streams' chunks of the same time, so concurrent readers share one disk read through
	// the page cache. journal/cold-reads.md compares other sizes.
	sharedReadBytes     = 32 << 10
	maxSmallRecordBytes = sharedReadBytes / 4
)

// prefetchRecords starts the disk reads of the pending records in the open file, all at once.
// It is a hint: the read of each record reports any error.
func (r *recordReader) prefetchRecords() {
	if len(r.pending) < 2 {
		return
	}
	for _, part := range listExtents(r.pending, uint64(r.fileID) < r.store.writer.activeFileID.Load()) {
		_ = r.file.Prefetch(part.start, part.end-part.start)
	}
}

// dropCachedRecords evicts the pending records in the open file from the page cache. The kernel keeps a folio that
// a range covers only partly, and buffered writes and the readahead of any program create folios of up to hugePageBytes.
func (r *recordReader) dropCachedRecords() {
	const mask = hugePageBytes - 1
	var dropped extent
	for _, part := range listExtents(r.pending, true) {
		if aligned := (extent{part.start &^ mask, (part.end + mask) &^ mask}); aligned != dropped {
			_ = dropCachedRange(r.file, aligned.start, aligned.end-aligned.start) // A failure is no evidence of corruption.
			dropped = aligned
		}
	}
}

// listExtents returns the ranges to read for the leading headers that are in one file. No range
// extends past the last record unless isClosed, because direct writes have yet to fill those blocks.
func listExtents(headers []recordHeader, isClosed bool) (extents []extent) {
	var writtenEnd int64
	for _, header := range headers {
		if header.location.file != headers[0].location.file {
			break
		}
		writtenEnd = max(writtenEnd, roundUpToBlock(header.getEndPosition()))
		next := header.getPrefetchExtent()
		if last := len(extents) - 1; last >= 0 && extents[last].start <= next.start && next.start <= extents[last].end {
			extents[last].end = max(extents[last].end, next.end)
		} else {
			extents = append(extents, next)
		}
	}
	if !isClosed {
		for index := range extents {
			extents[index].end = min(extents[index].end, writtenEnd)
		}
	}
	return extents
}

func (h recordHeader) getPrefetchExtent() extent {
	mask := int64(blockBytes - 1)
	if h.countRecordBytes() <= maxSmallRecordBytes {
		mask = sharedReadBytes - 1
	}
	return extent{h.location.position &^ mask, (h.getEndPosition() + mask) &^ mask}
}
