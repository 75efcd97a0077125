package polling

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// With one P, a goroutine starts only once the running one blocks or ends, as on a saturated host.
func TestLateStageDoesNotFillTheRunQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const readerCount = 2000
	late, goroutineCounts := &stage{isBehind: true}, make([]int32, readerCount)
	var readers sync.WaitGroup
	readers.Add(readerCount)
	for index := range readerCount {
		late.readers = append(late.readers, &reader{resume: func() {
			goroutineCounts[index] = late.goroutineCount.Load()
			readers.Done()
		}})
	}
	late.runReaders()
	readers.Wait()
	require.Less(t, slices.Max(goroutineCounts), int32(readerCount/20))
}

func TestNextStageStartsWithTheRemainingReaders(t *testing.T) {
	started, remaining, added := &reader{}, &reader{}, &reader{}
	previous := &stage{readers: []*reader{started, remaining}}
	previous.nextIndex.Store(1)
	next := previous.takeRemainingReaders([]*reader{added, started, remaining})
	require.True(t, slices.Equal([]*reader{remaining, added, started}, next))
	require.False(t, previous.hasRemainingReaders())
}
