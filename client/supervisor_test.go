package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/handoff"
	"github.com/covey-live/baton/protocol"
)

// Before Resume, a Drain on a joined connection does not end the silence. It replaces the dial that
// the silence has started, whose link may already be open.
func TestSupervisorLeavesASilentNodeThatStartsToDrain(t *testing.T) {
	runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
		handshake := func(ctx context.Context, link *link, _ bool) error { return upgradeLink(ctx, link, "news", nil) }
		for drainDelay := time.Duration(0); drainDelay < 2*time.Second; drainDelay += 50 * time.Millisecond {
			connector, err := newConnector(cluster.getConfig())
			require.NoError(t, err)
			current, err := connector.openLink(t.Context(), handshake)
			require.NoError(t, err)
			supervisor, startedAt, decisionCount := newSupervisor(connector, current, handshake, nil), time.Now(), 0
			drain := time.AfterFunc(drainDelay, func() { supervisor.handleFrame(&protocol.Drain{}) })
			next, _ := supervisor.run(t.Context(), func() time.Time {
				decisionCount++
				require.Less(t, decisionCount, 1000, "busy loop with drainDelay=%v", drainDelay)
				return startedAt
			})
			require.Len(t, next, 1, "drainDelay=%v", drainDelay)
			require.Less(t, time.Since(startedAt), 2*time.Second, "drainDelay=%v", drainDelay)
			drain.Stop()
			closeLinks(append(next, current))
		}
	})
}

func TestStandbyIsDialedAtOnceAndAnAdvisedMoveUsesItsLink(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		handshake := func(ctx context.Context, link *link, _ bool) error { return upgradeLink(ctx, link, "news", nil) }
		connector, err := newConnector(cluster.getConfig())
		require.NoError(t, err)
		current, err := connector.openLink(t.Context(), handshake)
		require.NoError(t, err)
		supervisor, startedAt := newSupervisor(connector, current, handshake, func(ctx context.Context, s *standby) error {
			return s.watchAsPublisher(ctx, "news", func() int { return 0 })
		}), time.Now()
		supervisor.getRejoin = func() handoff.Rejoin { return handoff.RejoinPending }
		const standbyURL, moveDelay = "http://server1.invalid", 3 * fakeRoundTrip
		supervisor.setStandbyRoute(standbyRoute{path: current.path})
		supervisor.handleFrame(&protocol.Advice{Standby: standbyURL})
		time.AfterFunc(moveDelay-time.Millisecond, func() { cluster.nodes[1].broadcastFrame(&protocol.Notice{Owner: protocol.OwnerAlive}) })
		time.AfterFunc(moveDelay, func() { supervisor.handleFrame(&protocol.Advice{Standby: standbyURL, MoveTo: standbyURL}) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		next, _ := supervisor.run(ctx, time.Now)
		defer closeLinks(append(next, current))
		require.Equal(t, moveDelay, time.Since(startedAt))
		require.Len(t, next, 1)
		dialCount, _ := cluster.countRequests(1)
		require.Equal(t, 1, dialCount)
	})
}
