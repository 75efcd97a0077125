package logreader

import (
	"context"
	"errors"
	"io"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// batchKind names the method of read.Service that reads a batch.
type batchKind uint8

const (
	kindReadBatch batchKind = iota
	kindFollowLive
	kindReadLiveLog
)

// startLiveRead runs inside an event.
func (r *Reader) startLiveRead(key batchKey, maxBytes int, done func(readResult)) (cancel func()) {
	complete := func(chunks []protocol.Chunk, err error) {
		done(readResult{chunks, key.kind == kindReadLiveLog || r.service.HasBacklog(key.stream, key.from), err})
	}
	if key.kind == kindFollowLive {
		return r.service.FollowLive(key.stream, read.LivePosition{Offset: key.from, Epoch: key.epoch}, key.broadcastOffset, maxBytes, complete)
	}
	r.service.ReadRemainder(key.stream, key.from, func(chunks []protocol.Chunk, err error) {
		if errors.Is(err, io.EOF) { // The cursor reads only below the end that the log had when it was opened.
			stream, epoch := protocol.ParseLogName(key.stream)
			err = protocol.Errorf(protocol.CodeOffsetTrimmed, "the live log of stream %q at epoch=%d retains nothing from offset=%d on", stream, epoch, key.from)
		}
		complete(chunks, err)
	})
	return func() {}
}

// FindLiveStart returns the position at which a decoder can join a live read.
func (r *Reader) FindLiveStart(ctx context.Context, stream string) (read.Position, error) {
	return host.Await(ctx, r.loop, func(done func(read.Position, error)) { r.service.FindLiveStart(stream, done) })
}

// OpenLiveRead is OpenBroadcastRead for read.Service.FollowLive. The cursor skips what retention removes.
func (r *Reader) OpenLiveRead(ctx context.Context, stream string, from read.LivePosition, broadcastOffset protocol.Offset) (*Cursor, error) {
	cursor, err := r.OpenBroadcastRead(ctx, stream, from.Offset, broadcastOffset)
	switch code := protocol.GetCode(err); {
	case code == protocol.CodeOffsetTrimmed, code == protocol.CodeBadOffset && from.Epoch != 0: // The live log may have passed the end of the stream.
		cursor = r.OpenRange(stream, from.Offset, read.NoEnd)
		cursor.position.broadcastOffset = broadcastOffset
	case err != nil:
		return nil, err
	}
	cursor.position.kind, cursor.position.epoch = kindFollowLive, from.Epoch
	cursor.skipper = &liveSkipper{findStart: func(done func(read.Position)) {
		r.loop.Run(func() { r.service.FindLiveStart(stream, func(start read.Position, _ error) { done(start) }) })
	}}
	if protocol.GetCode(err) == protocol.CodeOffsetTrimmed && !cursor.skipTrimmedChunks(ctx) {
		cursor.Close()
		return nil, err
	}
	return cursor, nil
}

// ListLiveLogs is that of read.Service.
func (r *Reader) ListLiveLogs(ctx context.Context, snapshot read.Snapshot) ([]protocol.LiveLogStatus, error) {
	return host.Await(ctx, r.loop, func(done func([]protocol.LiveLogStatus, error)) {
		r.service.ListLiveLogs(snapshot.Stream, snapshot.Record, done)
	})
}

// OpenLiveLog returns a cursor over what a live log of snapshot has committed from the offset from on. If that
// is read.NoEnd, it starts at the end of the log's session in the stream.
func (r *Reader) OpenLiveLog(ctx context.Context, snapshot read.Snapshot, epoch protocol.Epoch, from protocol.Offset) (*Cursor, error) {
	log, err := host.Await(ctx, r.loop, func(done func(record.LiveLog, error)) {
		r.service.FindLiveLog(snapshot.Stream, snapshot.Record, epoch, done)
	})
	notFound := protocol.Errorf(protocol.CodeNotFound, "stream %q retains no live log of epoch=%d", snapshot.Stream, epoch)
	switch {
	case err != nil:
		return nil, err
	case log.IsObsolete():
		return nil, notFound
	case from == read.NoEnd && log.IsClosed:
		from = log.End
	case from == read.NoEnd:
		from = snapshot.CommittedOffset
	}
	name := protocol.FormatLiveLogName(snapshot.Stream, epoch)
	end, err := host.Await(ctx, r.loop, func(done func(protocol.Offset, error)) {
		r.service.ResolveLiveLog(name, func(chosen record.Record, committed protocol.Offset, err error) {
			done(chosen.Live.GetStreamEnd(committed), err)
		})
	})
	if err != nil {
		return nil, err
	}
	if _, isInRecord := snapshot.Record.FindLiveLog(epoch); isInRecord && log.IsClosed && end <= log.End {
		return nil, notFound
	}
	cursor := newCursor(r.batches, batchKey{stream: name, from: from, end: read.NoEnd, kind: kindReadLiveLog})
	cursor.LimitOffset(end)
	return cursor, nil
}

// CanSkip reports that a batch may start at another offset than GetOffset. It then starts with a whole chunk.
func (c *Cursor) CanSkip() bool { return c.position.kind != kindReadBatch }

// GetLiveEpoch returns the Epoch of the read.LivePosition of a cursor from OpenLiveRead.
func (c *Cursor) GetLiveEpoch() protocol.Epoch { return c.position.epoch }
