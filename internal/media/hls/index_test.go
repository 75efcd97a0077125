package hls

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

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
