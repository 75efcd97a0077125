package storage

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

// BenchmarkColdRead reads whole streams whose small chunks are interleaved with those of others.
func BenchmarkColdRead(b *testing.B) {
	const streamCount, chunkCount, payloadBytes, workerCount = 250, 160, 3750, 8
	config := Config{Directory: b.TempDir()}
	store := openConfiguredStore(b, realFiles, config, defaultLimits)
	appendInterleaved(store, streamCount, chunkCount, payloadBytes)
	paths := findFiles(b, realFiles, config.Directory, chunkFileSuffix)
	for _, readCount := range []int{1, streamCount} {
		b.Run(fmt.Sprint("streams=", readCount), func(b *testing.B) {
			b.SetBytes(int64(readCount * chunkCount * payloadBytes))
			for b.Loop() {
				b.StopTimer()
				dropCachedPages(b, paths)
				b.StartTimer()
				var workers sync.WaitGroup
				for worker := range workerCount {
					workers.Go(func() {
						for index := worker; index < readCount; index += workerCount {
							chunks, _ := store.chunks.readChunks(newKey(fmt.Sprint(index*101%streamCount)), 0, chunkCount*payloadBytes, 1<<20, false)
							assert.Len(b, chunks, chunkCount)
						}
					})
				}
				workers.Wait()
			}
		})
	}
}
