package transport

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

func TestDialSlotTimeoutFollowsDialDuration(t *testing.T) {
	t.Parallel()
	for dialDuration, expectedWait := range map[time.Duration]time.Duration{time.Millisecond: minDialSlotTimeout, 2 * time.Second: 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			limiter, startTime := newDialLimiter(), time.Now()
			for range 100 {
				limiter.recordDialDuration(dialDuration)
			}
			for range maxConcurrentControlDials + 1 {
				require.Zero(t, time.Since(startTime))
				_, err := limiter.acquireSlot(t.Context(), false)
				require.NoError(t, err)
			}
			require.InEpsilon(t, expectedWait, time.Since(startTime), 0.01)
		})
	}
}

func TestEachNodeIsPreferredDialerForHalfOfItsPeers(t *testing.T) {
	t.Parallel()
	preferredCount := 0
	for index := range 600 {
		peer := topology.NodeID(fmt.Sprintf("site%d/%d", index/20, index%20))
		require.NotEqual(t, isPreferredDialer("ams/1", peer), isPreferredDialer(peer, "ams/1"))
		if isPreferredDialer("ams/1", peer) {
			preferredCount++
		}
	}
	require.InDelta(t, 300, preferredCount, 50)
}
