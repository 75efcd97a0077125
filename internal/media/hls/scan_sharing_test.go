package hls

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

// delayedPageLog delays each page of a scan, so that concurrent scans overlap.
type delayedPageLog struct{ *memoryLog }

func (l delayedPageLog) FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error) {
	time.Sleep(time.Millisecond)
	return l.memoryLog.FetchMarks(ctx, source)
}

func TestDifferentPlaylistsShareEachPageOfAScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageCount = 10
		log := new(memoryLog).apply(strings.Repeat("K", pageCount*scanPageSize))
		service := NewService(delayedPageLog{log})
		var requests sync.WaitGroup
		for start := range protocol.Offset(8) {
			requests.Go(func() {
				_, err := requestPlaylist(t, service, Selection{Kind: Live, Start: start}, packetBytes)
				assert.NoError(t, err)
			})
		}
		requests.Wait()
		require.EqualValues(t, pageCount, log.requestCount.Load())
	})
}

func TestOnlyALargeLivePlaylistWaitsForTheCPUBudget(t *testing.T) {
	for markCount, isWaitExpected := range map[int]bool{maxUnbudgetedMarks: false, maxUnbudgetedMarks + 1: true} {
		synctest.Test(t, func(t *testing.T) {
			log := new(memoryLog)
			for range markCount {
				log.appendChunk(protocol.FlagKeyframe, log.newPayload())
			}
			service := NewService(log)
			service.replayCPU = budget.New("replay playlists", 1)
			release, err := service.replayCPU.AcquireSlot(t.Context())
			require.NoError(t, err)
			releaseTimer := time.AfterFunc(time.Millisecond, release)
			_, err = requestPlaylist(t, service, Selection{Kind: Live}, 1)
			require.NoError(t, err)
			require.Equal(t, isWaitExpected, !releaseTimer.Stop(), "mark_count=%d", markCount)
		})
	}
}
