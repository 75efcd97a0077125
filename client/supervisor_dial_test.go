package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/protocol"
)

// A background dial iterates over the connector's map, so a concurrent write ends the process.
func TestMoveToStandbyStopsTheDialBeforeItChangesTheConnector(t *testing.T) {
	runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
		handshake := func(ctx context.Context, link *dial.Link, _ bool) error { return link.Upgrade(ctx, "news", nil) }
		connector, err := newConnector(cluster.getConfig())
		require.NoError(t, err)
		links := make([]*dial.Link, 2)
		for index := range links {
			links[index], err = connector.openLink(t.Context(), handshake)
			require.NoError(t, err)
		}
		defer closeLinks(links)
		dialStarted := make(chan struct{})
		connector.resolve = func(ctx context.Context) ([]dial.Endpoint, error) {
			close(dialStarted)
			<-ctx.Done()
			assert.Empty(t, connector.refusedAt, "the supervisor wrote during the dial")
			return nil, ctx.Err()
		}
		supervisor := newSupervisor(connector, links[0], handshake, func(ctx context.Context, s *standby) error {
			<-dialStarted
			s.links = links[1:]
			s.sendNotice(ctx, protocol.Notice{Owner: protocol.OwnerSilent, Sequence: s.watch.Sequence})
			return nil
		})
		supervisor.handleFrame(&protocol.Advice{Standby: links[1].Endpoint.URL})
		startedAt := time.Now()
		next, _ := supervisor.run(t.Context(), func() time.Time { return startedAt })
		require.Len(t, next, 1)
		require.Same(t, links[1], next[0])
		require.Contains(t, connector.refusedAt, links[0].Endpoint)
	})
}
