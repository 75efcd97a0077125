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

	recovering.startWithMap(buildMap(dialer, recovering))
	require.Eventually(t, func() bool {
		sendToAll()
		return dialer.readMetric("baton_peer_dials_total") >= dialCount+failedCount-1
	}, failedCount*redialSpacing/2, 100*time.Millisecond, "the recovery of one peer caused no redial of the others")
}

func TestRedialsOfASilentRegionApproachTheBudgetAtOnce(t *testing.T) {
	const silentCount, outage = 120, 15 * time.Second
	budget, queue := redialBudget{failedQueues: map[*sendQueue]struct{}{}}, (&peer{}).getQueue(env.LaneControl)
	for range silentCount {
		budget.failedQueues[&sendQueue{}] = struct{}{}
	}
	redialCount := -silentCount
	for range silentCount {
		var backoff dialBackoff
		for elapsed := time.Duration(0); elapsed < outage; redialCount++ {
			backoff.recordFailure(budget.getMinBackoff(queue, connectTimeout))
			elapsed += connectTimeout + backoff.getRetryTime(budget.getMaxBackoff(time.Now())).Sub(backoff.failureTime)
		}
	}
	require.LessOrEqual(t, float64(redialCount)/outage.Seconds(), 24.0)
}
