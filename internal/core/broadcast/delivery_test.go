package broadcast_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// measureHealthyDelay returns the longest delay of the events of other streams, from startDelay after a
// burst of streams for which the receiver hangs.
func measureHealthyDelay(t *testing.T, startDelay time.Duration) (maxDelay time.Duration) {
	const hangingCount = 900 // Each node coordinates about five times its slots.
	c, deliveredCount := newCluster(t, 3, true), 0
	c.answerEvent = func(event protocol.Event) (time.Duration, error) {
		if strings.HasPrefix(event.Data.Stream, "hanging") {
			return 15 * time.Second, context.DeadlineExceeded
		}
		maxDelay, deliveredCount = max(maxDelay, c.WallTime().Sub(event.Timestamp)), deliveredCount+1
		return time.Millisecond, nil
	}
	for index := range hangingCount {
		c.newEncoder(fmt.Sprint("hanging-", index)).connect(c.Nodes[index%len(c.Nodes)])
	}
	c.RunFor(startDelay)
	for index := range 20 {
		c.publishBroadcast(fmt.Sprint("healthy-", index))
		c.RunFor(time.Second)
	}
	require.True(t, c.RunUntil(5*time.Minute, func() bool { return deliveredCount >= 40 }))
	t.Logf("max_delay=%v", maxDelay)
	return maxDelay
}

func TestRetriesOfHangingStreamsDelayNoOthers(t *testing.T) {
	testenv.SkipSlowTest(t)
	require.Less(t, measureHealthyDelay(t, 90*time.Second), time.Second)
}

func TestBurstOfHangingStreamsDelaysLaterEventsByOneTimeout(t *testing.T) {
	testenv.SkipSlowTest(t)
	require.Less(t, measureHealthyDelay(t, 5*time.Second), 16*time.Second)
}

func TestKnownIssueBurstOfHangingStreamsDelaysOtherEvents(t *testing.T) {
	knownissue.ExpectFailure(t, "K41", "is not less than")
	require.Less(t, measureHealthyDelay(t, 5*time.Second), time.Second)
}

func TestRetryWaitsForTheDelayThatTheReceiverNames(t *testing.T) {
	c := newCluster(t, 3, true)
	var attemptTimes []time.Duration
	c.answerEvent = func(protocol.Event) (time.Duration, error) {
		attemptTimes = append(attemptTimes, c.Now())
		return time.Millisecond, &broadcast.RetryAfterError{Cause: errors.New("status 429"), Delay: 40 * time.Second}
	}
	c.publishBroadcast("news")
	c.RunFor(250 * time.Second)
	require.Len(t, attemptTimes, 7)
	for index := 1; index < len(attemptTimes); index++ {
		require.InDelta(t, 41, (attemptTimes[index] - attemptTimes[index-1]).Seconds(), 1)
	}
}
