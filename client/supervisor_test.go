package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/protocol"
)

// Before Resume, a Drain on a joined connection does not end the silence. It replaces the dial that
// the silence has started, whose link may already be open.
func TestSupervisorLeavesASilentNodeThatStartsToDrain(t *testing.T) {
	runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
		handshake := func(ctx context.Context, link *dial.Link, _ bool) error { return link.Upgrade(ctx, "news", nil) }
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
