package playout

import (
	"context"
	"time"

	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/protocol"
)

// retryInterval follows a read that has failed, as during a takeover.
const retryInterval = 100 * time.Millisecond

// logSource is a feed.Source that follows one broadcast.
type logSource struct{ cursor *logreader.Cursor }

// openLog decides which log the live outputs of a node follow: the stream's own, from its latest keyframe.
// It is the only place to change for another log, such as one that skips a publisher's backlog.
func openLog(ctx context.Context, reader *logreader.Reader, stream string) (feed.Source, protocol.Offset, error) {
	start, err := reader.FindLatestKeyframe(ctx, stream)
	if err != nil {
		return nil, 0, err
	}
	cursor, err := reader.OpenBroadcastRead(ctx, stream, start.Offset, start.BroadcastOffset)
	if err != nil {
		return nil, 0, err
	}
	return logSource{cursor}, start.Offset, nil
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
