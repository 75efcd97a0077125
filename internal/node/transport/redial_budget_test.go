package transport

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

func TestRedialsShareOneBudgetUntilAPeerRecovers(t *testing.T) {
	t.Parallel()
	const failedCount = 200
	dialer, recovering := newPair(t)
	dialer.dialTCP = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	entries := []topology.Node{dialer.entry, recovering.entry}
	for index := range failedCount - 1 {
		entries = append(entries, topology.Node{ID: topology.NodeID(fmt.Sprint("c/", index)), Site: "c", PeerAddress: "failed"})
	}
	dialer.startWithMap(topology.NewMap(entries, 1))
	waitUntil(t, func() bool {
		dialer.mutex.Lock()
		defer dialer.mutex.Unlock()
		return len(dialer.redials.failedQueues) == failedCount
	})

	// The outage has lasted long enough for the longest backoff, and each peer has a message.
	waitUntil(t, func() bool {
		dialer.mutex.Lock()
		defer dialer.mutex.Unlock()
		for queue := range dialer.redials.failedQueues {
			if queue.dialCount > 0 {
				return false
			}
			queue.backoff = dialBackoff{failureTime: time.Now(), delay: maxIdleDialBackoff, jitter: 1}
		}
		return true
	})
	dialCount := dialer.readMetric("baton_peer_dials_total")
	sendToAll := func() {
		dialer.loop.Run(func() {
			for _, entry := range entries[2:] {
				dialer.Send(entry.ID, env.Envelope{Message: &testMessage{lane: env.LaneControl}})
			}
		})
	}
	sendToAll()
	require.Never(t, func() bool { return dialer.readMetric("baton_peer_dials_total") > dialCount }, 2*maxDialBackoff, 10*time.Millisecond)

	startTime := time.Now()
	recovering.startWithMap(buildMap(dialer, recovering))
	waitUntil(t, func() bool {
		dialer.mutex.Lock()
		defer dialer.mutex.Unlock()
		laterCount := 0
		for queue := range dialer.redials.failedQueues {
			if queue.recoveryDialTime.After(startTime.Add(failedCount * recoverySpacing / 2)) {
				laterCount++
			}
		}
		return laterCount > failedCount/4
	})
	require.Eventually(t, func() bool {
		sendToAll()
		return dialer.readMetric("baton_peer_dials_total") >= dialCount+failedCount-1
	}, failedCount*redialSpacing/2, 100*time.Millisecond, "the recovery of one peer caused no redial of the others")
}

func newSiteQueue(site string) *sendQueue { return (&peer{site: site}).getQueue(env.LaneControl) }

// failRegion records one failed dial for each of 120 peers in six sites.
func failRegion() (budget *redialBudget, queues []*sendQueue) {
	budget = &redialBudget{failedQueues: map[*sendQueue]struct{}{}}
	for index := range 120 {
		queue := newSiteQueue(fmt.Sprint(index % 6))
		queue.backoff.recordFailure(budget.getMinBackoff(queue))
		budget.addQueue(queue)
		queues = append(queues, queue)
	}
	return budget, queues
}

func getBackoffDelay(budget *redialBudget, queue *sendQueue) time.Duration {
	return budget.getRetryTime(queue).Sub(queue.backoff.failureTime)
}

func TestRedialsOfALostRegionApproachTheBudgetAtOnce(t *testing.T) {
	const outage = 15 * time.Second
	for _, dialDuration := range []time.Duration{connectTimeout, 100 * time.Millisecond} { // Silent, and refusing.
		budget, queues := failRegion()
		redialCount := 0
		for _, queue := range queues {
			for elapsed := dialDuration + getBackoffDelay(budget, queue); elapsed < outage; elapsed += dialDuration + getBackoffDelay(budget, queue) {
				queue.backoff.recordFailure(budget.getMinBackoff(queue))
				redialCount++
			}
		}
		require.LessOrEqual(t, float64(redialCount)/outage.Seconds(), 20.0)
	}
}

func TestLostRegionDoesNotDelayTheRedialOfAnotherRoute(t *testing.T) {
	budget, _ := failRegion()
	route := newSiteQueue("other")
	route.backoff = dialBackoff{failureTime: time.Now(), delay: maxIdleDialBackoff, jitter: 1}
	budget.addQueue(route)
	require.Equal(t, 700*time.Millisecond, getBackoffDelay(budget, route))
}
