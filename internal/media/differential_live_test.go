package media_test

import (
	"context"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/llhls"
	"github.com/covey-live/baton/protocol"
)

// growingLog commits the chunks of a broadcast in steps. Its users run in one synctest bubble.
type growingLog struct {
	chunkLog
	isEnded bool
	// changed is closed and replaced at each step.
	changed chan struct{}
}

// commitChunks returns once the nodes have listed the chunks, and at the end of a broadcast also that.
func (l *growingLog) commitChunks(chunks []protocol.Chunk, isEnded bool) {
	synctest.Wait()
	changed := l.changed
	l.chunks, l.isEnded, l.changed = chunks, isEnded, make(chan struct{})
	close(changed)
	time.Sleep(1500 * time.Millisecond)
}

// logCursor is a feed.Source of a growingLog.
type logCursor struct {
	log    *growingLog
	offset protocol.Offset
}

func (c *logCursor) ReadChunks(ctx context.Context) (chunks []protocol.Chunk, err error) {
	for ctx.Err() == nil {
		if index := slices.IndexFunc(c.log.chunks, func(chunk protocol.Chunk) bool { return chunk.Offset >= c.offset }); index >= 0 {
			c.offset = c.log.chunks[len(c.log.chunks)-1].End()
			return c.log.chunks[index:], nil
		}
		if c.log.isEnded {
			return nil, io.EOF
		}
		select {
		case <-c.log.changed:
		case <-ctx.Done():
		}
	}
	return nil, context.Cause(ctx)
}

func (*logCursor) Close() {}

func (l *growingLog) startNode() *llhls.Service {
	return llhls.NewService(llhls.Config{
		Budget: &feed.Budget{MaxBytes: 1 << 30}, Log: l, Index: hls.NewService(l),
		OpenBroadcast: func(_ context.Context, _ string, from, _ protocol.Offset) (feed.Source, error) {
			return &logCursor{l, from}, nil
		},
	})
}

// liveSegment is a complete segment of live.m3u8. Its timeline ends at the next discontinuity.
type liveSegment struct {
	name, data, initData string
	startsTimeline       bool
}

var liveEntryPattern = regexp.MustCompile(`(?m)^#EXT-X-DISCONTINUITY$|^#EXT-X-GAP\n.*\n.*|(init|segment)-[^?]+`)

func loadLiveSegments(t *testing.T, node *llhls.Service) (segments []liveSegment) {
	playlist, err := node.GetPlaylist(t.Context(), "news", nil)
	require.NoError(t, err)
	var next liveSegment
	for _, entry := range liveEntryPattern.FindAllString(string(playlist.GetText("", time.Time{}, func(llhls.File, time.Time) string { return "" })), -1) {
		file, isFile := llhls.ParseFile(entry)
		if !isFile {
			next.startsTimeline = next.startsTimeline || strings.HasSuffix(entry, "DISCONTINUITY")
			continue
		}
		pieces, err := node.GetFile(t.Context(), "news", file)
		require.NoError(t, err)
		if file.Kind == llhls.InitFile {
			next.initData = string(slices.Concat(pieces...))
		} else {
			next.name, next.data = entry, string(slices.Concat(pieces...))
			segments, next.startsTimeline = append(segments, next), false
		}
	}
	return segments
}

// recordLiveTimelines returns a fragmented MP4 file for each timeline that one node lists. It requires
// that other nodes, which start at random times, list the same segments with the same bytes.
func recordLiveTimelines(t *testing.T, chunks []protocol.Chunk, seed uint64) (files [][]byte) {
	synctest.Test(t, func(t *testing.T) {
		random, log, recordedNames := rand.New(rand.NewPCG(seed, 2)), &growingLog{changed: make(chan struct{})}, map[string]bool{}
		firstNode := log.startNode()
		defer firstNode.Close()
		for count := 150; !log.isEnded; count += 1 + random.IntN(50) {
			log.commitChunks(chunks[:min(count, len(chunks))], count >= len(chunks))
			segments := loadLiveSegments(t, firstNode)
			for _, segment := range segments {
				if recordedNames[segment.name] {
					continue
				}
				if segment.startsTimeline || files == nil {
					files = append(files, []byte(segment.initData))
				}
				recordedNames[segment.name], files[len(files)-1] = true, append(files[len(files)-1], segment.data...)
			}
			if !log.isEnded && random.IntN(2) == 0 {
				laterNode := log.startNode()
				laterSegments := loadLiveSegments(t, laterNode)
				laterNode.Close()
				require.True(t, slices.Equal(segments, laterSegments), "a node that starts after %d chunks has other segments", count)
			}
		}
	})
	return files
}
