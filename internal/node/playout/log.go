package playout

import (
	"context"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/protocol"
)

// retryInterval follows a read that has failed, as during a takeover.
const retryInterval = 100 * time.Millisecond

// logSource is a feed.Source that follows one broadcast.
type logSource struct{ cursor *logreader.Cursor }

// openLiveLog is openLog for the newest chunks of a live-first publisher, which skip its backlog.
func openLiveLog(ctx context.Context, reader *logreader.Reader, stream string) (feed.Source, protocol.Offset, error) {
	start, err := reader.FindLiveStart(ctx, stream)
	if err != nil {
		return nil, 0, err
	}
	cursor, err := reader.OpenLiveRead(ctx, stream, read.LivePosition{Offset: start.Offset, Epoch: start.LiveEpoch}, start.BroadcastOffset)
	if err != nil {
		return nil, 0, err
	}
	return logSource{cursor}, start.Offset, nil
}

// openLog follows the stream's own log from its latest keyframe.
func openLog(ctx context.Context, reader *logreader.Reader, stream string) (feed.Source, protocol.Offset, error) {
	start, err := reader.FindLatestKeyframe(ctx, stream)
	if err != nil {
		return nil, 0, err
	}
	source, err := openBroadcast(ctx, reader, stream, start.Offset, start.BroadcastOffset)
	return source, start.Offset, err
}

func openBroadcast(ctx context.Context, reader *logreader.Reader, stream string, from, broadcastOffset protocol.Offset) (feed.Source, error) {
	cursor, err := reader.OpenBroadcastRead(ctx, stream, from, broadcastOffset)
	if err != nil {
		return nil, err
	}
	return logSource{cursor}, nil
}

func (s logSource) ReadChunks(ctx context.Context) ([]protocol.Chunk, error) {
	for {
		chunks, err := s.cursor.ReadChunks(ctx, nil)
		if err == nil || feed.IsEnd(err) || ctx.Err() != nil || !protocol.GetCode(err).IsRetryable() {
			return chunks, err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
}

func (s logSource) Close() { s.cursor.Close() }
