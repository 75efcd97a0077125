package read

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

const testChunkBytes = 10

func newChunks(firstIndex, count int) (chunks []protocol.Chunk) {
	for index := range count {
		chunks = append(chunks, protocol.NewChunk(protocol.Offset((firstIndex+index)*testChunkBytes), make([]byte, testChunkBytes)))
	}
	return chunks
}

func TestCacheFindsEveryChunkOfOverlappingRuns(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		cache, isCached := newChunkCache(1<<20, 0, time.Second), map[int]bool{}
		for range 30 {
			firstIndex, count := random.IntN(60), 1+random.IntN(6)
			cache.insertChunks("s", newChunks(firstIndex, count), 0)
			for index := range count {
				isCached[firstIndex+index] = true
			}
			for index := range 70 {
				expectedCount := 0
				for isCached[index+expectedCount] && expectedCount < 8 {
					expectedCount++
				}
				from, end := protocol.Offset(index*testChunkBytes+random.IntN(testChunkBytes)), protocol.Offset((index+8)*testChunkBytes)
				require.Equal(t, newChunks(index, expectedCount), cache.findChunks("s", from, end), "seed %d", seed)
			}
		}
		cache.evictRuns(time.Second)
		require.Zero(t, cache.countBytes())
		require.Empty(t, cache.runs)
	}
}

func TestCacheEvictsTheOldestRunAtItsLimit(t *testing.T) {
	cache := newChunkCache(2*(testChunkBytes+chunkOverheadBytes), 0, time.Second)
	for _, stream := range []string{"first", "second", "third"} {
		cache.insertChunks(stream, newChunks(0, 1), 0)
	}
	require.Empty(t, cache.findChunks("first", 0, NoEnd))
	require.Len(t, cache.findChunks("second", 0, NoEnd), 1)
}
