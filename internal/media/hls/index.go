package hls

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxMarks limits a playlist to 48 days at one keyframe in 2 s. Its marks then take 96 MiB.
	maxMarks           = 1 << 21
	maxIndexCacheBytes = 128 << 20
	// A scan takes one unit, and one more for each scanUnitBytes. A node thus scans 16 full log
	// segments at once, or 512 that a reconnect ended early.
	maxScanUnits  = 512
	scanUnitBytes = 4 << 20
	// descriptorPageSize is the number of log segments that are listed at once.
	descriptorPageSize = 512
)

// index describes one log segment. It is immutable.
type index struct {
	start       protocol.Offset
	flagsBefore record.FlagCounts
	preceding   record.ChunkTime
	timeline    record.Timeline
	// marks are the headers that read.SelectMarks selects.
	marks []protocol.ChunkHeader
}

func (i index) getEnd() protocol.Offset {
	if len(i.marks) == 0 {
		return i.start
	}
	return i.marks[len(i.marks)-1].End()
}

// indexKey identifies a sealed log segment by its end, which is known from the segment after it,
// and an open one by its ID.
type indexKey struct {
	stream string
	end    protocol.Offset
	openID record.SegmentID
}

// indexer scans log segments and caches their indexes.
type indexer struct {
	log   Log
	cache *cache[indexKey, index]
	scans *budget.Budget
	calls singleflight.Group
}

func newIndexer(log Log) *indexer {
	return &indexer{log: log, cache: newCache[indexKey, index](maxIndexCacheBytes), scans: budget.New("scans of chunk headers", maxScanUnits)}
}

// indexOpenSegment returns the index from the sealed end of snapshot to its committed offset.
// It scans only the chunks that were committed since the last call.
func (x *indexer) indexOpenSegment(ctx context.Context, snapshot read.Snapshot) (index, error) {
	empty := index{start: snapshot.Record.SealedEnd, flagsBefore: snapshot.Record.SealedFlags}
	if snapshot.Record.Open == nil {
		return empty, nil
	}
	source := read.SegmentRange{Stream: snapshot.Stream, Segment: *snapshot.Record.Open, End: snapshot.CommittedOffset}
	scanned, err := x.scanSegment(ctx, source, indexKey{stream: source.Stream, openID: source.Segment.ID})
	// A concurrent request may have cached the index of a later snapshot.
	count := sort.Search(len(scanned.marks), func(position int) bool { return scanned.marks[position].Offset >= source.End })
	scanned.marks, scanned.timeline = scanned.marks[:count], record.Timeline{Anchors: snapshot.Record.Anchors, End: source.End}
	return scanned, err
}

func (x *indexer) indexSealedSegment(ctx context.Context, stream string, segment record.Descriptor) (index, error) {
	return x.scanSegment(ctx, read.SegmentRange{Stream: stream, Segment: segment, End: segment.End}, indexKey{stream: stream, end: segment.End})
}

// scanKey identifies the scan of the page that starts at from.
type scanKey struct {
	indexKey
	from protocol.Offset
}

// scanSegment extends the cached index of the start of source.Segment to source.End. Concurrent callers
// share each page, and thus one copy of the marks.
func (x *indexer) scanSegment(ctx context.Context, source read.SegmentRange, key indexKey) (result index, err error) {
	for result.start = source.Segment.Start; err == nil && result.getEnd() < source.End; {
		if cached, found := x.cache.getValue(key); found && cached.getEnd() > result.getEnd() {
			result = cached
			continue
		}
		result, err = x.sharePageScan(ctx, source, key, result)
	}
	result.flagsBefore, result.preceding, result.timeline = source.Segment.FlagsBefore, source.Segment.Preceding, source.Segment.GetTimeline()
	return result, err
}

// sharePageScan repeats the scan of an earlier caller if it times out, since its deadline precedes that of ctx.
func (x *indexer) sharePageScan(ctx context.Context, source read.SegmentRange, key indexKey, prefix index) (index, error) {
	for {
		var isOwnScan atomic.Bool
		extended, err := shareCall(ctx, &x.calls, scanKey{key, prefix.getEnd()}, func(ctx context.Context) (index, error) {
			isOwnScan.Store(true)
			return x.scanPage(ctx, source, key, prefix)
		})
		if !errors.Is(err, context.DeadlineExceeded) || isOwnScan.Load() || ctx.Err() != nil {
			return extended, err
		}
	}
}

func (x *indexer) scanPage(ctx context.Context, source read.SegmentRange, key indexKey, prefix index) (index, error) {
	source.From = prefix.getEnd()
	marks, err := x.log.FetchMarks(ctx, source)
	err = cmp.Or(err, checkMarkCount(source.Stream, uint64(len(prefix.marks))))
	if err != nil {
		return index{}, err
	}
	extended := index{source.Segment.Start, source.Segment.FlagsBefore, source.Segment.Preceding, source.Segment.GetTimeline(), read.ExtendMarks(prefix.marks, marks)}
	x.cache.putValue(key, extended, cap(extended.marks)*protocol.MaxChunkHeaderBytes)
	return extended, nil
}

// getCachedIndex returns the index of the sealed log segment that ends at end. It ignores the prefix
// of a scan that is running or has failed, which only scanSegment may use.
func (x *indexer) getCachedIndex(stream string, end protocol.Offset) (cached index, isComplete bool) {
	cached, found := x.cache.getValue(indexKey{stream: stream, end: end})
	return cached, found && cached.getEnd() == end
}

// findDescriptor returns the retained sealed log segment that holds offset.
func (x *indexer) findDescriptor(ctx context.Context, snapshot read.Snapshot, offset protocol.Offset) (record.Descriptor, error) {
	segments, err := x.log.ListSealedSegments(ctx, snapshot, offset+1, 1)
	if err != nil || len(segments) == 0 || segments[0].End <= offset {
		return record.Descriptor{}, cmp.Or(err, newMissingSegmentError(snapshot.Stream, offset))
	}
	return segments[0], nil
}

// findIndex returns the index of the log segment that holds offset, or else of the open one.
func (x *indexer) findIndex(ctx context.Context, snapshot read.Snapshot, offset protocol.Offset) (index, error) {
	if offset >= snapshot.Record.SealedEnd {
		return x.indexOpenSegment(ctx, snapshot)
	}
	if cached, found := x.getCachedIndex(snapshot.Stream, offset+1); found {
		return cached, nil
	}
	segment, err := x.findDescriptor(ctx, snapshot, offset)
	if err != nil {
		return index{}, err
	}
	return x.indexSealedSegment(ctx, snapshot.Stream, segment)
}

// listDescriptors returns, ascending, at least one and at most maxCount contiguous log segments up to end.
func (x *indexer) listDescriptors(ctx context.Context, snapshot read.Snapshot, end protocol.Offset, maxCount int) ([]record.Descriptor, error) {
	segments, err := x.log.ListSealedSegments(ctx, snapshot, end, min(maxCount, descriptorPageSize))
	isContiguous := len(segments) > 0
	for _, segment := range slices.Backward(segments) {
		isContiguous = isContiguous && segment.End == end
		if isContiguous {
			end = segment.Start
		}
	}
	if err != nil || !isContiguous {
		return nil, cmp.Or(err, newMissingSegmentError(snapshot.Stream, end-1))
	}
	return segments, nil
}

// extendBackward adds to suffix the log segments before it, until it has maxCount or reaches start.
// It lists further log segments while it scans. Scans for a lower maxCount have priority.
// With an error, it returns the log segments after the last one that failed.
func (x *indexer) extendBackward(ctx context.Context, snapshot read.Snapshot, suffix []index, start protocol.Offset, maxCount int) ([]index, error) {
	var added []*index
	var group errgroup.Group
	var hasFailed atomic.Bool
	group.Go(func() error {
		var listed []record.Descriptor
		for end := suffix[0].start; end > start && len(suffix)+len(added) < maxCount && !hasFailed.Load(); {
			part, isCached := x.getCachedIndex(snapshot.Stream, end)
			var err error
			if !isCached && len(listed) == 0 {
				listed, err = x.listDescriptors(ctx, snapshot, end, maxCount-len(suffix)-len(added))
				if err != nil {
					return err
				}
			}
			segment := record.Descriptor{Start: part.start, FlagsBefore: part.flagsBefore}
			if len(listed) > 0 {
				segment, listed = listed[len(listed)-1], listed[:len(listed)-1]
			}
			flags := suffix[len(suffix)-1].flagsBefore.Subtract(segment.FlagsBefore)
			err = checkMarkCount(snapshot.Stream, flags.Keyframes+flags.Splits+flags.Discontinuities)
			if err != nil {
				return err
			}
			added, end = append(added, &part), segment.Start
			if isCached {
				continue
			}
			release, err := x.scans.AcquireUnits(ctx, int(min(1+(segment.End-segment.Start)/scanUnitBytes, maxScanUnits)), float64(maxCount))
			if err != nil {
				return err
			}
			group.Go(func() (err error) {
				defer release()
				part, err = x.indexSealedSegment(ctx, snapshot.Stream, segment)
				if err != nil {
					hasFailed.Store(true)
				}
				return err
			})
		}
		return nil
	})
	err := group.Wait()
	end := suffix[0].start
	for count, part := range added {
		if len(part.marks) == 0 || part.getEnd() != end {
			added = added[:count]
			break
		}
		end = part.start
	}
	extended := make([]index, 0, len(added)+len(suffix))
	for _, part := range slices.Backward(added) {
		extended = append(extended, *part)
	}
	return append(extended, suffix...), err
}

func checkMarkCount(stream string, count uint64) error {
	if count > maxMarks {
		return protocol.Errorf(protocol.CodeBadRequest, "stream %q has more than %d flagged chunks, the limit of one playlist; select a part with start_offset and end_offset", stream, maxMarks)
	}
	return nil
}

func newMissingSegmentError(stream string, offset protocol.Offset) error {
	return protocol.Errorf(protocol.CodeUnavailable, "no segment of stream %q holds offset %d; it may have been trimmed during the request", stream, offset)
}
