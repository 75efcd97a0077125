package hls

import (
	"context"
	"slices"
	"sort"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

const (
	// A mark takes 40 bytes, and a minute of video has about 30. Each of the two caches thus holds
	// a few megabytes, and at most 40 MiB.
	maxCachedIndexes = 1024
	maxCachedMarks   = 1024
	// maxMarks limits a playlist to 12 days at one keyframe in 2 s.
	maxMarks = 1 << 19
	// maxConcurrentScans bounds the load that one playlist puts on the replicas.
	maxConcurrentScans = 16
)

// index describes a range of the log that begins with a log segment. It is immutable.
type index struct {
	start       protocol.Offset
	flagsBefore record.FlagCounts
	// marks are the headers that read.SelectMarks selects.
	marks []protocol.ChunkHeader
	// sealedCount is the number of sealed log segments in the range.
	sealedCount int
}

func (i index) getEnd() protocol.Offset {
	if len(i.marks) == 0 {
		return i.start
	}
	return i.marks[len(i.marks)-1].End()
}

// hasAllSegments reports that no retained media segment starts before the range.
func (i index) hasAllSegments(snapshot read.Snapshot) bool {
	return i.start <= snapshot.Record.StartOffset || newSequence(i.flagsBefore).Media == 0
}

// sealedKey identifies a sealed log segment by its end, which is known from the segment after it.
type sealedKey struct {
	stream string
	end    protocol.Offset
}

// indexer scans log segments and caches their indexes.
type indexer struct {
	log    Log
	open   *lru.Cache[record.SegmentKey, index]
	sealed *lru.Cache[sealedKey, index]
}

func newIndexer(log Log) *indexer {
	// lru.New fails only for a size below 1.
	open, _ := lru.New[record.SegmentKey, index](maxCachedIndexes)
	sealed, _ := lru.New[sealedKey, index](maxCachedIndexes)
	return &indexer{log: log, open: open, sealed: sealed}
}

// indexOpenSegment returns the index from the sealed end of snapshot to its committed offset.
// It scans only the chunks that were committed since the last call.
func (x *indexer) indexOpenSegment(ctx context.Context, snapshot read.Snapshot) (index, error) {
	scanned := index{start: snapshot.Record.SealedEnd, flagsBefore: snapshot.Record.SealedFlags}
	if snapshot.Record.Open == nil {
		return scanned, nil
	}
	source := read.SegmentRange{Stream: snapshot.Stream, Segment: *snapshot.Record.Open, End: snapshot.CommittedOffset}
	if cached, found := x.open.Get(source.GetKey()); found {
		scanned = cached
	}
	scanned, err := x.scanSegment(ctx, source, scanned)
	if err != nil {
		return index{}, err
	}
	if len(scanned.marks) <= maxCachedMarks {
		x.open.Add(source.GetKey(), scanned)
	}
	// A concurrent request may have cached the index of a later snapshot.
	count := sort.Search(len(scanned.marks), func(position int) bool { return scanned.marks[position].Offset >= source.End })
	scanned.marks = scanned.marks[:count]
	return scanned, nil
}

// scanSegment extends prefix, an index of the start of source.Segment, to source.End.
func (x *indexer) scanSegment(ctx context.Context, source read.SegmentRange, prefix index) (index, error) {
	for prefix.getEnd() < source.End {
		source.From = prefix.getEnd()
		marks, err := x.log.FetchMarks(ctx, source)
		if err != nil {
			return index{}, err
		}
		prefix.marks = read.SelectMarks(slices.Concat(prefix.marks, marks))
		if err := checkMarkCount(source.Stream, prefix); err != nil {
			return index{}, err
		}
	}
	return prefix, nil
}

// extendBackward adds to suffix at least one and at most maxCount of the log segments before it.
func (x *indexer) extendBackward(ctx context.Context, snapshot read.Snapshot, suffix index, maxCount int) (index, error) {
	parts := x.findCachedIndexes(sealedKey{snapshot.Stream, suffix.start}, maxCount)
	if len(parts) == 0 {
		var err error
		if parts, err = x.loadIndexes(ctx, snapshot, suffix.start, maxCount); err != nil {
			return index{}, err
		}
	}
	if len(parts) == 0 {
		return index{}, newMissingSegmentError(snapshot.Stream, suffix.start)
	}
	joined := index{start: parts[0].start, flagsBefore: parts[0].flagsBefore, sealedCount: suffix.sealedCount + len(parts)}
	for _, part := range append(parts, suffix) {
		if part.start != joined.getEnd() {
			return index{}, newMissingSegmentError(snapshot.Stream, part.start)
		}
		joined.marks = append(joined.marks, part.marks...)
	}
	return joined, checkMarkCount(snapshot.Stream, joined)
}

// findCachedIndexes returns, ascending, at most maxCount contiguous indexes, the last of which has key.
func (x *indexer) findCachedIndexes(key sealedKey, maxCount int) []index {
	var indexes []index
	for len(indexes) < maxCount {
		cached, found := x.sealed.Get(key)
		if !found {
			break
		}
		indexes, key.end = append(indexes, cached), cached.start
	}
	slices.Reverse(indexes)
	return indexes
}

// loadIndexes returns, ascending, the indexes of the last maxCount log segments below end.
func (x *indexer) loadIndexes(ctx context.Context, snapshot read.Snapshot, end protocol.Offset, maxCount int) ([]index, error) {
	segments, err := x.log.ListSealedSegments(ctx, snapshot, end, maxCount)
	if err != nil {
		return nil, err
	}
	indexes := make([]index, len(segments))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentScans)
	for position, segment := range segments {
		group.Go(func() (err error) {
			indexes[position], err = x.indexSealedSegment(ctx, snapshot.Stream, segment)
			return err
		})
	}
	return indexes, group.Wait()
}

func (x *indexer) indexSealedSegment(ctx context.Context, stream string, segment record.Descriptor) (index, error) {
	key := sealedKey{stream, segment.End}
	if cached, found := x.sealed.Get(key); found {
		return cached, nil
	}
	source := read.SegmentRange{Stream: stream, Segment: segment, End: segment.End}
	scanned, err := x.scanSegment(ctx, source, index{start: segment.Start, flagsBefore: segment.FlagsBefore, sealedCount: 1})
	if err == nil && len(scanned.marks) <= maxCachedMarks {
		x.sealed.Add(key, scanned)
	}
	return scanned, err
}

func checkMarkCount(stream string, checked index) error {
	if len(checked.marks) > maxMarks {
		return protocol.Errorf(protocol.CodeBadRequest, "stream %q has more than %d flagged chunks, the limit of one playlist", stream, maxMarks)
	}
	return nil
}

func newMissingSegmentError(stream string, end protocol.Offset) error {
	return protocol.Errorf(protocol.CodeUnavailable, "no segment of stream %q ends at offset %d; it may have been trimmed during the request", stream, end)
}
