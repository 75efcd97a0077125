//go:build unix

package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// createFirstNodeConfig returns that of a client that can reach no other node.
func (c testCluster) createFirstNodeConfig() client.Config {
	return client.Config{Servers: []string{c.Nodes[0].URL}, Token: c.Token, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if !strings.HasSuffix(c.Nodes[0].URL, address) {
			<-ctx.Done()
			return nil, errors.New("the test's firewall drops the packets")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
}

// loadFirstNode publishes 64 Mbps there until the test ends, which exceeds a node's margin of 48 Mbps.
func (c testCluster) loadFirstNode() {
	var publishers []*client.Publisher
	for index := range 8 {
		publisher, err := client.NewPublisher(c.createFirstNodeConfig(), fmt.Sprint("load-", index), client.PublisherOptions{})
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = publisher.Close() }) // It has unacked bytes.
		// The load starts once all have sessions, since a late one would be redirected too.
		_, err = publisher.Write([]byte{0})
		require.NoError(c.t, errors.Join(err, publisher.Flush(c.t.Context())))
		publishers = append(publishers, publisher)
	}
	for _, publisher := range publishers {
		go func() {
			payload := generateRandomBytes(100_000)
			for ticks := time.Tick(100 * time.Millisecond); c.t.Context().Err() == nil; <-ticks {
				_, _ = publisher.Write(payload) // It fails only after Close.
			}
		}()
	}
}

// publishUntilRedirected starts streams until the first node redirects one, and returns that one's owner.
func (c testCluster) publishUntilRedirected(config client.Config, prefix string) (owner string) {
	streamCount, data := 0, generateRandomBytes(10_000)
	waitUntil(c.t, "a new session is redirected", func() bool {
		streamCount++
		stream, redirectCount := fmt.Sprint(prefix, streamCount), c.countRedirects()
		publisher, err := client.NewPublisher(config, stream, client.PublisherOptions{Timeout: waitTimeout})
		require.NoError(c.t, err)
		_, err = publisher.Write(data)
		require.NoError(c.t, errors.Join(err, publisher.Flush(c.t.Context())))
		owner = publisher.GetStatus().LastResume.Node
		require.NoError(c.t, errors.Join(publisher.End(c.t.Context()), publisher.Close()))
		requireEqualBytes(c.t, data, c.readStream(c.Nodes, stream))
		require.LessOrEqual(c.t, c.countRedirects(), redirectCount+1)
		return c.countRedirects() > redirectCount
	})
	return owner
}

func (c testCluster) countRedirects() float64 { return c.sumMetric(c.Nodes, "baton_redirects_total") }

func TestLoadedNodeRedirectsOnlyEncodersThatAcceptIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) {
		spec.Sites = spec.Sites[:3]
		spec.Sites[0].NodeCount = 2
	})
	cluster.loadFirstNode()

	var encoder rawEncoder
	waitUntil(t, "the first node redirects", func() bool {
		encoder = dialRawEncoder(t, cluster, "raw", cluster.Token)
		encoder.sendFrame(&protocol.Hello{AcceptsRedirect: true})
		if *receiveFrame[*protocol.Session](encoder) == (protocol.Session{RedirectTo: cluster.Nodes[1].URL}) {
			return true
		}
		require.NoError(t, encoder.socket.CloseNow())
		return false
	})
	encoder.sendFrame(&protocol.Hello{AcceptsRedirect: true})
	require.NotEmpty(t, receiveFrame[*protocol.Session](encoder).ResumeToken, "a connection is redirected once")

	require.EqualValues(t, cluster.Nodes[0].ID, cluster.publishUntilRedirected(cluster.createFirstNodeConfig(), "firewalled-"))
	open, startCount := client.Config{Servers: []string{cluster.Nodes[0].URL}, Token: cluster.Token}, 0
	waitUntil(t, "a redirect reaches its target in time", func() bool {
		startCount++
		return cluster.publishUntilRedirected(open, fmt.Sprint("open-", startCount, "-")) == string(cluster.Nodes[1].ID)
	})

	redirectCount := cluster.countRedirects()
	dialRawEncoder(t, cluster, "older", cluster.Token).commitPrefix()
	clip := encodeClip(t, 1, h264Options+aacOptions)
	for _, scheme := range []string{"rtmp", "srt"} {
		cluster.startDirectEncoder(cluster.Nodes[0], scheme, scheme, cluster.Token, clip)
	}
	require.Equal(t, redirectCount, cluster.countRedirects())
}
