package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeleteFreesSpaceOfInterleavedStreams(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ chunkCount, payloadBytes, deletedCount int }{
		"holes":      {30, 75_000, 1},
		"compaction": {3000, 200, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, fileLimits := t.TempDir(), testLimits
			fileLimits.fileBytes = 2 << 20
			store := openConfiguredStore(t, realFiles, Config{Directory: directory, CommitInterval: 10 * time.Millisecond}, fileLimits)
			segments := appendInterleaved(store, 4, test.chunkCount, test.payloadBytes)
			initialBytes := sumAllocatedBytes(t, realFiles, directory, chunkFileSuffix)
			for stream := range test.deletedCount {
				require.NoError(t, <-store.startDelete(newKey(fmt.Sprint(stream))))
			}
			deletedBytes := int64(test.deletedCount * test.chunkCount * test.payloadBytes)
			require.Greater(t, initialBytes-sumAllocatedBytes(t, realFiles, directory, chunkFileSuffix), deletedBytes*9/10)
			for stream := test.deletedCount; stream < len(segments); stream++ {
				store.requireChunks(newKey(fmt.Sprint(stream)), segments[stream])
				require.EqualValues(t, test.chunkCount*test.payloadBytes, store.findEnd(newKey(fmt.Sprint(stream)), 0, true))
				require.NoError(t, <-store.startDelete(newKey(fmt.Sprint(stream))))
			}
			require.Empty(t, findFiles(t, realFiles, directory, chunkFileSuffix))
		})
	}
}
