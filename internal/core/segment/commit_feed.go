package segment

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// commitFeed tells readers on this node what is committed. For a segment written here the source
// is its Writer, which knows first and need not be a replica; otherwise it is the watermark.
type commitFeed struct {
	localWriters    env.OrderedMap[record.SegmentKey, *Writer]
	commitObservers []func(record.SegmentKey, []protocol.Chunk)
	closeObservers  []func(record.SegmentKey)
}

// OnCommit registers observer for the chunks that fall below a watermark, in order. It may miss those of
// a stream for which Replica.HasReaders is false. The local store may not have synced them yet.
// A copy that trails reports each rise of its watermark, without chunks.
func (f *commitFeed) OnCommit(observer func(key record.SegmentKey, chunks []protocol.Chunk)) {
	f.commitObservers = append(f.commitObservers, observer)
}

// OnClose registers observer for segments whose watermark will not rise on this node again.
func (f *commitFeed) OnClose(observer func(key record.SegmentKey)) {
	f.closeObservers = append(f.closeObservers, observer)
}

// GetWatermark returns the offset below which the segment may be read (S6). On the segment's
// writer it covers every ack. isOpen is false for a segment that is closed or unknown here.
func (r *Replica) GetWatermark(key record.SegmentKey) (watermark protocol.Offset, isOpen bool) {
	if writer, found := r.localWriters.Get(key); found {
		return writer.committed, writer.isChosen // Until then, an inherited tail is acked but not committed here.
	}
	if segment, found := r.segments.Get(key); found {
		return segment.watermark, !segment.isFenced && segment.writer != r.env.Self
	}
	return 0, false
}

// ListInterruptedStreams returns the name, epoch and watermark of each unreleased segment that was fenced, or whose local
// writer closed, within about maxAge.
func (r *Replica) ListInterruptedStreams(maxAge time.Duration) (streams []protocol.LiveStream) {
	for key, segment := range r.segments.All() {
		if (segment.isFenced || segment.writer == r.env.Self && !r.HasWriter(key)) && r.env.GetRunningTime()-segment.renewedAt < maxAge {
			streams = append(streams, protocol.LiveStream{Name: key.Stream, Epoch: key.ID.Epoch, CommittedOffset: segment.watermark})
		}
	}
	return streams
}

// HasWriter reports whether this node has an open Writer for the segment.
func (f *commitFeed) HasWriter(key record.SegmentKey) bool {
	_, found := f.localWriters.Get(key)
	return found
}

func (f *commitFeed) publishCommit(key record.SegmentKey, chunks []protocol.Chunk) {
	for _, observer := range f.commitObservers {
		observer(key, chunks)
	}
}

func (f *commitFeed) publishClose(key record.SegmentKey) {
	for _, observer := range f.closeObservers {
		observer(key)
	}
}
