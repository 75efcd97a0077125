package connlimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExtendedHoldTimeIsProportionalUpToALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for workTime, expected := range map[time.Duration]time.Duration{400 * time.Microsecond: 2 * time.Millisecond, time.Second: time.Second + maxExtraHoldTime} {
			startedAt, holdTimes := time.Now(), make(chan time.Duration)
			time.AfterFunc(workTime, extendHoldTime(func() { holdTimes <- time.Since(startedAt) }))
			require.Equal(t, expected, <-holdTimes)
		}
	})
}
