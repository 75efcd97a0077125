package ingestserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A publisher adds no connection while receipts report throttling, so a lossy link needs that to end.
func TestOccasionalLongWaitIsNoLastingThrottling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &attempt{measuredAt: time.Now()}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for _, wait := range []time.Duration{150 * time.Millisecond, time.Minute} {
			a.runUnlocked(func() { time.Sleep(wait) })
			require.Greater(t, a.blockedTime, throttleThreshold)
			for range 10 {
				time.Sleep(70 * time.Millisecond)
				a.runUnlocked(func() { time.Sleep(30 * time.Millisecond) })
			}
			require.Less(t, a.blockedTime, throttleThreshold)
		}
	})
}
