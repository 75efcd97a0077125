package client

import (
	"context"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// newFakeLookup resolves each host to itself after getDelay(host).
func newFakeLookup(getDelay func(host string) time.Duration) lookupFunc {
	return func(ctx context.Context, server *url.URL) ([]string, error) {
		host := server.Hostname()
		if sleepFor(ctx, getDelay(host)) != nil {
			return nil, &net.DNSError{Name: host, Err: "no answer"}
		}
		return []string{host}, nil
	}
}

func TestUnansweredNameDoesNotDelayReconnects(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		config, delays := cluster.getConfig(), map[string]time.Duration{"silent.invalid": time.Hour}
		config.Resolve = newDNSResolver([]string{"http://silent.invalid", "http://server0.invalid"},
			newFakeLookup(func(host string) time.Duration { return delays[host] })).resolveEndpoints
		publisher := startPublisher(t, config, PublisherOptions{})
		require.Equal(t, maxLookupWait+2*fakeRoundTrip, commitText(t, publisher, "a"))
		for range 6 { // The lookup is pending at some reconnects, and has timed out at others.
			time.Sleep(lookupTimeout / 2)
			cluster.nodes[0].resetConnections()
			require.Equal(t, 2*fakeRoundTrip, commitText(t, publisher, "b"))
		}
	})
}

func TestResolverAwaitsASlowNameOnlyWithoutAnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		resolver := newDNSResolver([]string{"http://server0.invalid"}, newFakeLookup(func(string) time.Duration { return time.Duration(delay.Load()) }))
		for index, step := range []struct {
			delay, expectedWait time.Duration
			expectedCount       int
		}{
			{time.Hour, lookupTimeout, 0},
			{5 * time.Second, 5 * time.Second, 1},
			{time.Millisecond, 0, 1},
			{time.Millisecond, time.Millisecond, 1},
			{time.Hour, maxLookupWait, 1},
			{time.Hour, 0, 1},
		} {
			delay.Store(int64(step.delay))
			startedAt := time.Now()
			endpoints, err := resolver.resolveEndpoints(t.Context())
			require.Equal(t, step.expectedWait, time.Since(startedAt), "index=%d", index)
			require.Len(t, endpoints, step.expectedCount, "index=%d", index)
			require.Equal(t, step.expectedCount == 0, isError[*net.DNSError](err), "index=%d", index)
			time.Sleep(time.Minute)
		}
	})
}
