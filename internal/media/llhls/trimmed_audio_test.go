package llhls

import (
	"bytes"
	"context"
	"iter"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/protocol"
)

// retainedLog is the Log, the Index and the feed.Source of an open broadcast that is trimmed before first.
type retainedLog struct {
	chunks []protocol.Chunk
	first  hls.Segment
	isRead bool
}

func (l *retainedLog) ReadChunks(ctx context.Context) ([]protocol.Chunk, error) {
	if l.isRead {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	l.isRead = true
	return l.chunks, nil
}

func (*retainedLog) Close() {}

func (l *retainedLog) ReadRange(_ context.Context, _ string, from, end protocol.Offset) iter.Seq2[protocol.Chunk, error] {
	return func(yield func(protocol.Chunk, error) bool) {
		for _, chunk := range l.chunks {
			if chunk.Offset >= from && chunk.Offset < end && !yield(chunk, nil) {
				return
			}
		}
	}
}

func (l *retainedLog) ListRecentSegments(context.Context, string, protocol.Offset, time.Duration) (hls.RecentSegments, error) {
	return hls.RecentSegments{Segments: []hls.Segment{l.first}, HasFirst: true, CommittedOffset: l.chunks[len(l.chunks)-1].End()}, nil
}

func (*retainedLog) FindEarlierAudio(context.Context, string, protocol.Offset) (start, end protocol.Offset, err error) {
	return 0, 0, nil
}

func startTrimmedService(t *testing.T, chunks []protocol.Chunk, first segment) *Service {
	start := slices.IndexFunc(chunks, func(chunk protocol.Chunk) bool { return chunk.Offset == first.mark.Offset })
	log, budget := retainedLog{chunks: chunks[start:], first: hls.Segment{Start: first.mark.Offset, Sequence: first.Sequence}}, &feed.Budget{MaxBytes: 1 << 30}
	hub := feed.NewHub(func(context.Context, string) (feed.Source, protocol.Offset, error) {
		return new(log), first.mark.Offset, nil
	}, budget)
	service := NewService(Config{Hub: hub, Budget: budget, Log: &log, Index: &log})
	t.Cleanup(hub.Wait)
	t.Cleanup(service.Close)
	return service
}

func TestNodeThatFindsTheAudioTrimmedServesTheFilesOfAnother(t *testing.T) {
	chunks := mediatest.SplitLog(t, mediatest.Samples["audio-pauses"].Encode(t))
	segments := packageChunks(t, chunks, hls.Sequence{})
	synctest.Test(t, func(t *testing.T) {
		early, late := startTrimmedService(t, chunks, segments[0]), startTrimmedService(t, chunks, segments[1])
		playlist, err := late.GetPlaylist(t.Context(), "news", nil)
		require.NoError(t, err)
		require.Equal(t, defaultAAC, playlist.segments[1].init.audio)

		playlist, err = early.GetPlaylist(t.Context(), "news", nil)
		require.NoError(t, err)
		require.NotEqual(t, defaultAAC, playlist.segments[2].init.audio)
		text := (&Playlist{segments: playlist.segments[2:3]}).encodeText(func(File, time.Time) string { return "signature" })
		names := regexp.MustCompile(`(?:init|part|segment)-[^?]+`).FindAllString(string(text), -1)
		require.Len(t, names, 12)
		for _, name := range names {
			file, _ := ParseFile(name)
			expected, err := early.GetFile(t.Context(), "news", file)
			require.NoError(t, err)
			actual, err := late.GetFile(t.Context(), "news", file)
			require.NoError(t, err)
			require.True(t, bytes.Equal(slices.Concat(expected...), slices.Concat(actual...)), name)
		}

		// The silence of the oldest retained segment continues from a trimmed one.
		_, err = late.GetFile(t.Context(), "news", playlist.segments[1].describeFile(PartFile, 0))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err), err)
	})
}
