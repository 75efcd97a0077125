package playout

import (
	"context"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/protocol"
)

const (
	// retryInterval follows a read that has failed, as during a takeover.
	retryInterval = 100 * time.Millisecond
	// maxIsolation follows the 2 s after which a read fails on a node that is cut off. A shorter cut disconnects nobody.
	maxIsolation = 4 * time.Second
)

var errIsolated = protocol.Errorf(protocol.CodeUnavailable, "this node has not reached a quorum for %v: use another node", maxIsolation)

// Log opens the sources of the outputs.
type Log struct {
	*logreader.Reader
	// ReadRecord fails unless a quorum replies for the record of stream.
	ReadRecord func(ctx context.Context, stream string) error

	mutex sync.Mutex
	// sourceCounts has each stream with an open source.
	sourceCounts map[string]int
}

func (l *Log) addSource(cursor chunkCursor, stream string) logSource {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sourceCounts == nil {
		l.sourceCounts = map[string]int{}
	}
	l.sourceCounts[stream]++
	return logSource{cursor, l, stream}
}

func (l *Log) countStreams() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return float64(len(l.sourceCounts))
}

// chunkCursor is the part of logreader.Cursor that a logSource uses.
type chunkCursor interface {
	ReadChunks(ctx context.Context, timeout <-chan time.Time) ([]protocol.Chunk, error)
	Close()
}

// logSource is a feed.Source that follows one broadcast.
type logSource struct {
	chunkCursor
	log    *Log
	stream string
}

// openLiveLog is openLog for the newest chunks of a live-first publisher, which skip its backlog.
func (l *Log) openLiveLog(ctx context.Context, stream string) (feed.Source, error) {
	start, err := l.FindLiveStart(ctx, stream)
	if err != nil {
		return nil, err
	}
	cursor, err := l.OpenLiveRead(ctx, stream, read.LivePosition{Offset: start.Offset, Epoch: start.LiveEpoch}, start.BroadcastOffset)
	if err != nil {
		return nil, err
	}
	return l.addSource(cursor, stream), nil
}

// openLog follows the stream's own log from its latest keyframe.
func (l *Log) openLog(ctx context.Context, stream string) (feed.Source, error) {
	start, err := l.FindLatestKeyframe(ctx, stream)
	if err != nil {
		return nil, err
	}
	return l.openBroadcast(ctx, stream, start.Offset, start.BroadcastOffset)
}

func (l *Log) openBroadcast(ctx context.Context, stream string, from, broadcastOffset protocol.Offset) (feed.Source, error) {
	cursor, err := l.OpenBroadcastRead(ctx, stream, from, broadcastOffset)
	if err != nil {
		return nil, err
	}
	return l.addSource(cursor, stream), nil
}

// ReadChunks retries only while the node reaches a quorum. Without one it would miss a deletion, and keep readers that another node can serve.
func (s logSource) ReadChunks(ctx context.Context) ([]protocol.Chunk, error) {
	for {
		chunks, err := s.chunkCursor.ReadChunks(ctx, nil)
		if err == nil || feed.IsEnd(err) || ctx.Err() != nil || !protocol.GetCode(err).IsRetryable() {
			return chunks, err
		}
		err = s.waitForQuorum(ctx)
		if err != nil {
			return nil, err
		}
	}
}

func (s logSource) waitForQuorum(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, maxIsolation, errIsolated)
	defer cancel()
	for {
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		err := s.log.ReadRecord(ctx, s.stream)
		if err == nil || protocol.GetCode(err) == protocol.CodeNotFound { // The next read reports a deletion.
			return nil
		}
	}
}

func (s logSource) Close() {
	s.chunkCursor.Close()
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.log.sourceCounts[s.stream]--
	if s.log.sourceCounts[s.stream] == 0 {
		delete(s.log.sourceCounts, s.stream)
	}
}
