package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDeferredAppendWaitsForAReasonToSync(t *testing.T) {
	const maxDelay = time.Second
	for name, test := range map[string]struct {
		act           func(*testStore)
		expectedDelay time.Duration
	}{
		"alone":         {func(*testStore) {}, maxDelay},
		"StartSync":     {func(s *testStore) { s.Chunks().StartSync() }, 0},
		"urgent append": {func(s *testStore) { s.startDeferredAppend("b", 100, 0) }, 0},
		"shorter delay": {func(s *testStore) { s.startDeferredAppend("b", 100, maxDelay/2) }, maxDelay / 2},
		"longer delay":  {func(s *testStore) { s.startDeferredAppend("b", 100, 2*maxDelay) }, maxDelay},
		"full batch":    {func(s *testStore) { s.startDeferredAppend("b", maxDeferredBytes, maxDelay) }, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, start := openTestStore(t, newFaultFS()), time.Now()
			result := store.startDeferredAppend("a", 100, maxDelay)
			synctest.Wait()
			test.act(store)
			require.NoError(t, <-result, name)
			require.Equal(t, test.expectedDelay, time.Since(start), name)
			require.Zero(t, store.Chunks().GetHealth().SyncLatency, name)
		})
	}
}

func TestCollectedAppendsWaitForTheEndOfTheCollection(t *testing.T) {
	const collectDuration = time.Second
	for name, test := range map[string]struct {
		maxDelay      time.Duration
		act           func(*testStore)
		expectedDelay time.Duration
	}{
		"urgent append":   {0, func(*testStore) {}, collectDuration},
		"deferred append": {2 * collectDuration, func(*testStore) {}, 2 * collectDuration},
		"StartSync":       {0, func(s *testStore) { s.Chunks().StartSync() }, 0},
		"next collection": {0, func(s *testStore) { s.CollectAppends(func() {}) }, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, start := openTestStore(t, newFaultFS()), time.Now()
			delays := make(chan time.Duration, 1)
			store.CollectAppends(func() {
				result := store.startDeferredAppend("a", 100, test.maxDelay)
				go func() {
					assert.NoError(t, <-result, name)
					delays <- time.Since(start)
				}()
				synctest.Wait()
				test.act(store)
				time.Sleep(collectDuration)
			})
			require.Equal(t, test.expectedDelay, <-delays, name)
		})
	}
}

func TestFullBatchWaitsForNeitherTheIntervalNorTheCollection(t *testing.T) {
	for _, isCollecting := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := openConfiguredStore(t, newFaultFS(), Config{CommitInterval: time.Second}, defaultLimits)
			require.NoError(t, <-store.startDeferredAppend("first", 100, 0))
			fillBatch := func() {
				start, result := time.Now(), store.startDeferredAppend("waiting", 100, 0)
				for _, stream := range []string{"a", "b", "c", "d"} {
					store.startDeferredAppend(stream, maxBatchBytes/4, 0)
				}
				require.NoError(t, <-result)
				require.Zero(t, time.Since(start), "is_collecting=%v", isCollecting)
			}
			if isCollecting {
				store.CollectAppends(fillBatch)
			} else {
				fillBatch()
			}
		})
	}
}

func (s *testStore) startDeferredAppend(stream string, payloadBytes int, maxDelay time.Duration) <-chan error {
	return s.startRequest(func(done func(error)) {
		s.Chunks().AppendDeferred(newKey(stream), generateChunks(1, 0, 1, payloadBytes), maxDelay, done)
	})
}
