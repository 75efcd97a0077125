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
	"github.com/covey-live/baton/protocol"
)

func TestReceiverThatHangsForSomeStreamsDelaysNoOthers(t *testing.T) {
	const hangingCount = 900 // Each node coordinates about five times its slots.
	c, maxDelay, deliveredCount := newCluster(t, 3, true), time.Duration(0), 0
	hasFailed := map[string]bool{}
	c.answerEvent = func(event protocol.Event) (time.Duration, error) {
		switch stream := event.Data.Stream; {
		case strings.HasPrefix(stream, "hanging"):
			return 15 * time.Second, context.DeadlineExceeded
		case !hasFailed[stream]: // A first retry must not wait for those of the hanging streams either.
			hasFailed[stream] = true
			return time.Millisecond, errors.New("status 500")
		default:
			maxDelay, deliveredCount = max(maxDelay, c.WallTime().Sub(event.Timestamp)), deliveredCount+1
			return time.Millisecond, nil
		}
	}
	for index := range hangingCount {
		c.newEncoder(fmt.Sprint("hanging-", index)).connect(c.Nodes[index%len(c.Nodes)])
	}
	for index := range 20 {
		c.publishBroadcast(fmt.Sprint("healthy-", index))
		c.RunFor(2 * time.Second)
	}
	c.waitUntil(func() bool { return deliveredCount >= 40 })
	t.Logf("max_delay=%v", maxDelay)
	require.Less(t, maxDelay, 5*time.Second)
}

func TestSlowReceiverGetsOneRequestPerSlotAndSecond(t *testing.T) {
	c := newCluster(t, 3, true)
	c.receiverLatency = 15 * time.Second
	var encoders []*testEncoder
	for index := range 900 {
		encoders = append(encoders, c.newEncoder(fmt.Sprint("s", index)))
	}
	for _, encoder := range encoders {
		encoder.connect(c.Nodes[0])
	}
	c.waitUntil(func() bool { return c.requestCount > 0 })
	c.RunFor(500 * time.Millisecond)
	for secondCount := 1; secondCount <= 3; secondCount++ {
		require.Equal(t, secondCount*len(c.Nodes)*broadcast.MaxActiveDeliveries, c.requestCount)
		c.RunFor(time.Second)
	}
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
