package hls

import (
	"context"
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// interruptingLog fails one call of FetchMarks, after remainingCount that succeed.
type interruptingLog struct {
	*memoryLog
	remainingCount atomic.Int64
}

func (l *interruptingLog) FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error) {
	if l.remainingCount.Add(-1) == -1 {
		return nil, protocol.Errorf(protocol.CodeTimeout, "injected failure")
	}
	return l.memoryLog.FetchMarks(ctx, source)
}

func TestPartialScanIsNotServedAsAnIndex(t *testing.T) {
	segment := strings.Repeat("K...", 8)
	log := new(memoryLog).apply("d" + segment + "|" + segment + "|" + segment + "E")
	firstEnd := log.sealed[0].End
	for _, selection := range []Selection{{Kind: Live}, {Kind: Replay}, {Kind: Replay, End: firstEnd - 1}} {
		expected, err := requestPlaylist(t, NewService(log), selection, packetBytes)
		require.NoError(t, err)
		for pageCount := range int64(15) {
			interrupted := &interruptingLog{memoryLog: log}
			interrupted.remainingCount.Store(pageCount)
			service := NewService(interrupted)
			_, err = requestPlaylist(t, service, Selection{Kind: Replay}, packetBytes)
			require.ErrorContains(t, err, "injected failure")
			text, err := requestPlaylist(t, service, selection, packetBytes)
			require.NoError(t, err)
			require.Equal(t, expected, text, "selection=%+v page_count=%d", selection, pageCount)
		}
	}
}

// slowScanLog delays each scan. Those of the log segments below hungEnd never finish.
type slowScanLog struct {
	*memoryLog
	hungEnd protocol.Offset
}

func (l slowScanLog) FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error) {
	if source.From < l.hungEnd {
		<-ctx.Done()
		return nil, context.Cause(ctx)
	}
	time.Sleep(5 * time.Second)
	return l.memoryLog.FetchMarks(ctx, source)
}

func TestFirstReplayWaitsWhileItsScanAdvances(t *testing.T) {
	const logSegmentCount = 10 * maxScanUnits
	log := new(memoryLog).apply(strings.Repeat("D.K.|", logSegmentCount) + "E")
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(buildTimeout)
		require.Len(t, listSegments(t, NewService(slowScanLog{memoryLog: log}), Replay), 2*logSegmentCount)
	})
}

// queuedScanLog has a slow first listing, and then finishes one scan per 3 s, from the last log segment backward.
type queuedScanLog struct {
	*memoryLog
	listedAt time.Time
}

func (l queuedScanLog) ListSealedSegments(ctx context.Context, snapshot read.Snapshot, before protocol.Offset, maxCount int) ([]record.Descriptor, error) {
	time.Sleep(time.Until(l.listedAt))
	return l.memoryLog.ListSealedSegments(ctx, snapshot, before, maxCount)
}

func (l queuedScanLog) FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error) {
	queuePosition := (l.record.SealedEnd - source.Segment.Start) / (source.Segment.End - source.Segment.Start)
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-time.After(time.Until(l.listedAt.Add(time.Duration(queuePosition) * 3 * time.Second))):
		return l.memoryLog.FetchMarks(ctx, source)
	}
}

// The scans of the first attempt start after it, so the second attempt joins them just before their timeout.
func TestFirstReplayOutlivesTheScansOfItsPreviousAttempt(t *testing.T) {
	const logSegmentCount = 10
	log := new(memoryLog).apply(strings.Repeat("D.K.|", logSegmentCount) + "E")
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(buildTimeout)
		require.Len(t, listSegments(t, NewService(queuedScanLog{log, time.Now().Add(500 * time.Millisecond)}), Replay), 2*logSegmentCount)
	})
}

func TestFirstReplayFailsWhenItsScanStopsAdvancing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(buildTimeout)
		log, start := new(memoryLog).apply("D.|D.|D.E"), time.Now()
		_, err := requestPlaylist(t, NewService(slowScanLog{log, packetBytes}), Selection{Kind: Replay}, packetBytes)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.LessOrEqual(t, time.Since(start), 2*buildTimeout)
	})
}

// blockingLog answers no snapshot request.
type blockingLog struct{ *memoryLog }

func (blockingLog) ResolveSnapshot(ctx context.Context, _ string) (read.Snapshot, error) {
	<-ctx.Done()
	return read.Snapshot{}, context.Cause(ctx)
}

func TestCanceledRequestHasTheCauseOfItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		time.AfterFunc(time.Second, func() { cancel(protocol.Errorf(protocol.CodeDraining, "the node is stopping")) })
		service := NewService(blockingLog{new(memoryLog).apply("D.K")})
		go func() {
			_, err := service.PrepareSegment(ctx, "news", 0, 2*packetBytes)
			assert.Equal(t, protocol.CodeDraining, protocol.GetCode(err))
		}()
		_, err := service.BuildPlaylist(ctx, Selection{Stream: "news"}, nil)
		require.Equal(t, protocol.CodeDraining, protocol.GetCode(err))
		time.Sleep(buildTimeout)
	})
}

func TestLivePlaylistDoesNotCollectEverySegment(t *testing.T) {
	const markCount = 200_000
	log := new(memoryLog)
	for range markCount - 100 {
		log.appendChunk(protocol.FlagKeyframe, []byte{0})
	}
	log.apply(strings.Repeat("K", 100))
	service := NewService(log)
	_, err := requestPlaylist(t, service, Selection{Kind: Live}, 1)
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	text, err := requestPlaylist(t, service, Selection{Kind: Live}, 1)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Contains(t, text, fmt.Sprintf("%d-%d", log.getEnd()-2*packetBytes, log.getEnd()-packetBytes))
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(40*markCount))
}

func TestBroadcastThatContinuesAGroupOfPicturesStartsAtItsKeyframe(t *testing.T) {
	log := new(memoryLog).apply("D.K.E")
	start := log.getEnd()
	log.appendChunk(protocol.FlagSplit, log.newPayload())
	listFrom := func(start protocol.Offset) []string {
		text, err := requestPlaylist(t, NewService(log), Selection{Kind: Replay, Start: start}, packetBytes)
		require.NoError(t, err)
		return regexp.MustCompile(`\d+-\d+`).FindAllString(text, -1)
	}
	log.apply(".E")
	require.Equal(t, []string{"4-6"}, listFrom(start))
	log.apply("D.E")
	require.Equal(t, []string{"0-2", "2-4", "4-6", "6-8"}, listFrom(0))
	require.Equal(t, []string{"6-8"}, listFrom(start))
}
