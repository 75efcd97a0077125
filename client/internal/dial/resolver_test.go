package dial

import (
	"context"
	"errors"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/clock"
)

// newFakeLookup resolves each host to itself after getDelay(host).
func newFakeLookup(getDelay func(host string) time.Duration) LookupFunc {
	return func(ctx context.Context, server *url.URL) ([]string, error) {
		host := server.Hostname()
		err := clock.Wait(ctx, getDelay(host))
		if err != nil {
			return nil, &net.DNSError{Name: host, Err: "no answer"}
		}
		return []string{host}, nil
	}
}

func TestEveryBoundInterfaceResolvesByItself(t *testing.T) {
	require.Len(t, NewDialer([]Interface{{Name: "wlan0"}, {Name: "wwan0"}}, nil).ListLookups(), 3)
	synctest.Test(t, func(t *testing.T) {
		answerWith := func(host string) LookupFunc {
			return func(context.Context, *url.URL) ([]string, error) { return []string{host}, nil }
		}
		dead := func(ctx context.Context, _ *url.URL) ([]string, error) {
			<-ctx.Done()
			return nil, errors.New("no answer")
		}
		resolver := NewResolver([]string{"https://node.invalid"}, dead, answerWith("192.0.2.9"), answerWith("192.0.2.1"), answerWith("192.0.2.1"))
		startedAt := time.Now()
		endpoints, err := resolver.ResolveEndpoints(t.Context())
		require.NoError(t, err)
		require.Equal(t, []Endpoint{{"https://node.invalid", "192.0.2.9:443"}, {"https://node.invalid", "192.0.2.1:443"}}, endpoints)
		require.Equal(t, MaxLookupWait, time.Since(startedAt))
	})
}

func TestResolverAwaitsASlowNameOnlyWithoutAnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		resolver := NewResolver([]string{"http://server0.invalid"}, newFakeLookup(func(string) time.Duration { return time.Duration(delay.Load()) }))
		for index, step := range []struct {
			delay, expectedWait time.Duration
			expectedCount       int
		}{
			{time.Hour, LookupTimeout, 0},
			{5 * time.Second, 5 * time.Second, 1},
			{time.Millisecond, 0, 1},
			{time.Millisecond, time.Millisecond, 1},
			{time.Hour, MaxLookupWait, 1},
			{time.Hour, 0, 1},
		} {
			delay.Store(int64(step.delay))
			startedAt := time.Now()
			endpoints, err := resolver.ResolveEndpoints(t.Context())
			require.Equal(t, step.expectedWait, time.Since(startedAt), "index=%d", index)
			require.Len(t, endpoints, step.expectedCount, "index=%d", index)
			require.Equal(t, step.expectedCount == 0, errors.As(err, new(*net.DNSError)), "index=%d", index)
			time.Sleep(time.Minute)
		}
	})
}
