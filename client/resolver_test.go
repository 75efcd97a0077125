package client

import (
	"context"
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/dial"
)

func TestUnansweredNameDoesNotDelayReconnects(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		resolver := dial.NewResolver([]string{"http://silent.invalid", "http://server0.invalid"}, func(ctx context.Context, server *url.URL) ([]string, error) {
			if server.Hostname() == "silent.invalid" {
				<-ctx.Done()
				return nil, &net.DNSError{Name: server.Hostname(), Err: "no answer"}
			}
			return []string{server.Hostname()}, nil
		})
		config := cluster.getConfig()
		config.Resolve = func(ctx context.Context) (endpoints []Endpoint, _ error) {
			answer, err := resolver.ResolveEndpoints(ctx)
			for _, endpoint := range answer {
				endpoints = append(endpoints, Endpoint(endpoint))
			}
			return endpoints, err
		}
		publisher := startPublisher(t, config, PublisherOptions{})
		require.Equal(t, dial.MaxLookupWait+2*fakeRoundTrip, commitText(t, publisher, "a"))
		for range 6 { // The lookup is pending at some reconnects, and has timed out at others.
			time.Sleep(dial.LookupTimeout / 2)
			cluster.nodes[0].resetConnections()
			require.Equal(t, 2*fakeRoundTrip, commitText(t, publisher, "b"))
		}
	})
}
