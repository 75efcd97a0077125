package llhls

import (
	"context"
	"io"
	"iter"
	"regexp"
	"slices"
	"sort"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/protocol"
)

var fileNamePatternInText = regexp.MustCompile(`(?:init|part|segment)-[^?]+`)

// growingLog is the log of one broadcast in one open segment. It must be used in a synctest bubble.
type growingLog struct {
	hls.Log
	chunks []protocol.Chunk
	// startOffset is the first retained one.
	startOffset protocol.Offset
	// readDelay is the time that the first batch of a source takes. Each further one takes a tenth of the last.
	readDelay time.Duration

	mutex          sync.Mutex
	committedCount int
	isEnded        bool
	changed        chan struct{}
}

func newGrowingLog(chunks []protocol.Chunk) *growingLog {
	return &growingLog{chunks: chunks, changed: make(chan struct{})}
}

// commitChunks returns once each window has packaged the first count chunks. A count above their number ends the broadcast.
func (l *growingLog) commitChunks(count int) {
	l.mutex.Lock()
	close(l.changed)
	l.committedCount, l.isEnded, l.changed = min(count, len(l.chunks)), count > len(l.chunks), make(chan struct{})
	l.mutex.Unlock()
	synctest.Wait()
}

func (l *growingLog) listChunks(from protocol.Offset) (chunks []protocol.Chunk, isEnded bool, changed <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	chunks = l.chunks[:l.committedCount]
	return chunks[sort.Search(len(chunks), func(index int) bool { return chunks[index].End() > from }):], l.isEnded, l.changed
}

func (*growingLog) GetTime() time.Time { return time.Now() }

func (l *growingLog) ResolveSnapshot(_ context.Context, stream string) (read.Snapshot, error) {
	chunks, isEnded, _ := l.listChunks(0)
	snapshot := read.Snapshot{Stream: stream, Record: record.Record{StartOffset: l.startOffset, Open: &record.Descriptor{}, Ended: isEnded}}
	if len(chunks) > 0 {
		snapshot.CommittedOffset = chunks[len(chunks)-1].End()
	}
	return snapshot, nil
}

func (*growingLog) ListSealedSegments(context.Context, read.Snapshot, protocol.Offset, int) ([]record.Descriptor, error) {
	return nil, nil
}

func (l *growingLog) FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error) {
	var headers []protocol.ChunkHeader
	for chunk := range l.ReadRange(ctx, "", source.From, source.End) {
		headers = append(headers, chunk.ChunkHeader)
	}
	return read.SelectMarks(headers), nil
}

func (l *growingLog) ReadRange(_ context.Context, _ string, from, end protocol.Offset) iter.Seq2[protocol.Chunk, error] {
	return func(yield func(protocol.Chunk, error) bool) {
		chunks, _, _ := l.listChunks(from)
		for _, chunk := range chunks {
			if chunk.Offset >= end || !yield(chunk, nil) {
				return
			}
		}
	}
}

type growingSource struct {
	log   *growingLog
	from  protocol.Offset
	delay time.Duration
}

func (s *growingSource) ReadChunks(ctx context.Context) ([]protocol.Chunk, error) {
	for {
		chunks, isEnded, changed := s.log.listChunks(s.from)
		if len(chunks) > 0 {
			time.Sleep(s.delay)
			s.from, s.delay = chunks[len(chunks)-1].End(), s.delay/10
			return chunks, nil
		}
		if isEnded {
			return nil, io.EOF
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (*growingSource) Close() {}

// startNode returns the service of a node that has served nothing yet.
func (l *growingLog) startNode(t *testing.T) *Service {
	service := NewService(Config{
		OpenBroadcast: func(_ context.Context, _ string, from, _ protocol.Offset) (feed.Source, error) {
			return &growingSource{l, from, l.readDelay}, nil
		},
		Budget: &feed.Budget{MaxBytes: 1 << 30}, Log: l, Index: hls.NewService(l),
	})
	t.Cleanup(service.Close)
	return service
}

func formatPlaylist(playlist *Playlist) string {
	return string(playlist.GetText("", time.Time{}, func(File, time.Time) string { return "signature" }))
}

// reloadPlaylist returns the current playlist of node, or "" if it has none.
func reloadPlaylist(t *testing.T, node *Service) string {
	ctx, cancel := context.WithTimeout(t.Context(), time.Microsecond)
	defer cancel()
	playlist, err := node.GetPlaylist(ctx, "news", new(Position))
	if ctx.Err() != nil {
		return ""
	}
	require.NoError(t, err)
	return formatPlaylist(playlist)
}

func loadFile(t *testing.T, node *Service, name string) []byte {
	file, found := ParseFile(name)
	require.True(t, found, name)
	pieces, err := node.GetFile(t.Context(), "news", file)
	require.NoError(t, err)
	return slices.Concat(pieces...)
}
