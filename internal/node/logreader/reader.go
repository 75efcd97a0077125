// Package logreader is the read path for goroutines outside the event loop.
//
// Invariants:
//   - Cursors at the same position share one batch, so a chunk costs the event loop one call and
//     one goroutine wake-up however many readers it has.
//   - A cursor holds one batch. A slow reader therefore blocks nobody. Read-ahead and caching are
//     those of package read.
package logreader

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// Reader is safe for concurrent use. Its methods block until the read.Service method of the same
// name completes, or ctx ends.
type Reader struct {
	loop    *host.Loop
	service *read.Service
	batches *batchTable
}

// New returns the reader of service, which runs on loop.
func New(loop *host.Loop, service *read.Service) *Reader {
	r := &Reader{loop: loop, service: service}
	r.batches = newBatchTable(r.startRead)
	return r
}

func (r *Reader) startRead(key batchKey, maxBytes int, done func(readResult)) (cancel func()) {
	var cancelRead func()
	complete := func(chunks []protocol.Chunk, err error) {
		done(readResult{chunks, r.service.HasBacklog(key.stream, key.from), err})
	}
	r.loop.Run(func() {
		if key.kind != kindReadBatch {
			cancelRead = r.startLiveRead(key, maxBytes, done)
			return
		}
		cancelRead = r.service.ReadBatch(key.stream, key.from, key.end, key.broadcastOffset, maxBytes, complete)
	})
	return func() { r.loop.Run(cancelRead) }
}

// OpenRead returns a cursor at from, which ends after everything acked before the call.
// If the open segment is blocked, it returns the sealed segments and then an error.
func (r *Reader) OpenRead(ctx context.Context, stream string, from protocol.Offset) (*Cursor, error) {
	extent, err := host.Await(ctx, r.loop, func(done func(read.Extent, error)) { r.service.OpenRead(stream, from, false, done) })
	if err != nil {
		return nil, err
	}
	cursor := r.OpenRange(stream, from, extent.End)
	cursor.isEnded = extent.IsEnded
	if extent.IsPrefix {
		cursor.resolveEnd = func() <-chan resolvedEnd { return r.resolveEnd(stream, cursor.GetOffset()) }
	}
	return cursor, nil
}

// OpenBroadcastRead returns a cursor at from, which follows the stream to the end of the broadcast that
// holds broadcastOffset. That may be read.LatestBroadcast.
func (r *Reader) OpenBroadcastRead(ctx context.Context, stream string, from, broadcastOffset protocol.Offset) (*Cursor, error) {
	extent, err := host.Await(ctx, r.loop, func(done func(read.Extent, error)) { r.service.OpenBroadcastRead(stream, from, broadcastOffset, done) })
	if err != nil && protocol.GetCode(err) != protocol.CodeIncomplete {
		return nil, err
	}
	cursor := r.OpenRange(stream, from, read.NoEnd)
	cursor.position.broadcastOffset, cursor.startsAtTimeout = extent.BroadcastOffset, err != nil
	return cursor, nil
}

func (r *Reader) resolveEnd(stream string, from protocol.Offset) <-chan resolvedEnd {
	results := make(chan resolvedEnd, 1)
	r.loop.Run(func() {
		r.service.ResolveEnd(stream, from, func(end protocol.Offset, err error) { results <- resolvedEnd{end, err} })
	})
	return results
}

// OpenRange returns a cursor over [from, end), which the caller knows to be committed.
func (r *Reader) OpenRange(stream string, from, end protocol.Offset) *Cursor {
	cursor := newCursor(r.batches, batchKey{stream: stream, from: from, end: end})
	cursor.onClose = func(next protocol.Offset) { r.loop.Run(func() { r.service.CloseRead(stream, next) }) }
	return cursor
}

// ReadRange yields the chunks that overlap [from, end), which the caller knows to be committed.
// An error is the last value.
func (r *Reader) ReadRange(ctx context.Context, stream string, from, end protocol.Offset) iter.Seq2[protocol.Chunk, error] {
	return func(yield func(protocol.Chunk, error) bool) {
		cursor := r.OpenRange(stream, from, end)
		defer cursor.Close()
		chunks, err := cursor.ReadChunks(ctx, nil)
		for ; err == nil; chunks, err = cursor.ReadChunks(ctx, nil) {
			for _, chunk := range chunks {
				if !yield(chunk, nil) {
					return
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(protocol.Chunk{}, err)
		}
	}
}

// GetTime returns the time of the cluster, which corrects a wrong clock of this node.
func (r *Reader) GetTime() time.Time {
	now := time.Now() // A stopped loop runs nothing.
	r.loop.Run(func() { now = r.service.GetTime() })
	return now
}

// ResolveSnapshot returns a state of the stream that includes everything acked before the call.
func (r *Reader) ResolveSnapshot(ctx context.Context, stream string) (read.Snapshot, error) {
	return host.Await(ctx, r.loop, func(done func(read.Snapshot, error)) { r.service.ResolveSnapshot(stream, done) })
}

// ListSealedSegments returns, ascending, the last maxCount retained sealed segments below before.
func (r *Reader) ListSealedSegments(ctx context.Context, snapshot read.Snapshot, before protocol.Offset, maxCount int) ([]record.Descriptor, error) {
	return host.Await(ctx, r.loop, func(done func([]record.Descriptor, error)) {
		r.service.ListSealedSegments(snapshot, before, maxCount, done)
	})
}

// FindBroadcast returns the broadcast of snapshot that holds offset. Its End is 0 while it is open.
func (r *Reader) FindBroadcast(ctx context.Context, snapshot read.Snapshot, offset protocol.Offset) (record.Broadcast, error) {
	return host.Await(ctx, r.loop, func(done func(record.Broadcast, error)) { r.service.FindBroadcast(snapshot, offset, done) })
}

// FetchMarks returns the chunk headers that index a prefix of source.
func (r *Reader) FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error) {
	return host.Await(ctx, r.loop, func(done func([]protocol.ChunkHeader, error)) { r.service.FetchMarks(source, done) })
}

// ListLiveStreams returns one page of the live streams.
func (r *Reader) ListLiveStreams(ctx context.Context, query read.ListQuery) (protocol.StreamList, error) {
	return host.Await(ctx, r.loop, func(done func(protocol.StreamList, error)) {
		r.service.ListLiveStreams(query, func(list protocol.StreamList) { done(list, nil) })
	})
}
