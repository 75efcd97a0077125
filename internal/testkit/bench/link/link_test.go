package link

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/workload"
)

const millisecond = time.Millisecond

var (
	testRoute = Route{RoundTrip: 100 * millisecond}
	// testOutage lasts from 1 s to 2 s.
	testOutage = workload.Intervals{{Start: time.Second, End: 2 * time.Second}}
)

// fixture is a link on a simulated clock whose sockets are in-memory pipes.
type fixture struct {
	*testing.T
	*Link
	workload.Clock
	nodeEnd net.Conn
}

func runWithLink(t *testing.T, config Config, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, Clock: workload.NewClock(time.Now())}
		config.Clock = f.Clock
		config.RecordLag = func(lag time.Duration) { require.Zero(t, lag) }
		config.DialSocket = func(context.Context, string, string) (socket net.Conn, _ error) {
			socket, f.nodeEnd = net.Pipe()
			return socket, nil
		}
		group := NewGroup()
		defer group.Close()
		f.Link = group.NewLink(config)
		test(f)
	})
}

func (f *fixture) openConnection(route Route) (clientEnd, nodeEnd net.Conn) {
	clientEnd, err := f.Dial(f.Context(), route)
	require.NoError(f, err)
	return clientEnd, f.nodeEnd
}

func (f *fixture) writeAt(at time.Duration, end net.Conn, text string) {
	time.Sleep(at - f.Now())
	_, err := io.WriteString(end, text)
	require.NoError(f, err)
}

func (f *fixture) requireRead(end net.Conn, expected string, expectedTime time.Duration) {
	f.Helper()
	data := make([]byte, len(expected))
	_, err := io.ReadFull(end, data)
	require.NoError(f, err)
	require.Equal(f, expected, string(data))
	require.Equal(f, expectedTime, f.Now())
}

func (f *fixture) requireReadError(end net.Conn, expected error, expectedTime time.Duration) {
	f.Helper()
	_, err := end.Read(make([]byte, 1))
	require.ErrorIs(f, err, expected)
	require.Equal(f, expectedTime, f.Now())
}

func (f *fixture) requireReadTimeout(end net.Conn) {
	f.Helper()
	require.NoError(f, end.SetDeadline(time.Now().Add(time.Minute)))
	f.requireReadError(end, os.ErrDeadlineExceeded, f.Now()+time.Minute)
}

func TestBytesAndCloseAreDelayed(t *testing.T) {
	runWithLink(t, Config{}, func(f *fixture) {
		client, node := f.openConnection(testRoute)
		require.Equal(f, 100*millisecond, f.Now())
		f.writeAt(100*millisecond, client, "request")
		f.requireRead(node, "request", 150*millisecond)
		f.writeAt(150*millisecond, node, "reply")
		node.Close()
		f.requireRead(client, "reply", 200*millisecond)
		f.requireReadError(client, io.EOF, 200*millisecond)
	})
}

func TestRefusedDialTakesOneRoundTrip(t *testing.T) {
	runWithLink(t, Config{}, func(f *fixture) {
		time.Sleep(time.Second)
		_, err := f.Dial(f.Context(), Route{RoundTrip: 100 * millisecond, Refusals: testOutage})
		require.ErrorIs(f, err, syscall.ECONNREFUSED)
		require.Equal(f, 1100*millisecond, f.Now())
	})
}

func TestConnectionsShareBandwidthAndBlockWriters(t *testing.T) {
	runWithLink(t, Config{BitsPerSecond: 8e6}, func(f *fixture) {
		var transfers sync.WaitGroup
		for range 2 {
			client, node := f.openConnection(Route{})
			transfers.Go(func() {
				f.writeAt(0, client, string(make([]byte, 1e6)))
				require.Greater(f, f.Now(), 1400*millisecond, "at most 250 kB may be buffered")
				client.Close()
			})
			transfers.Go(func() {
				byteCount, err := io.Copy(io.Discard, node)
				require.NoError(f, err)
				require.EqualValues(f, 1e6, byteCount)
			})
		}
		transfers.Wait()
		require.Equal(f, 2*time.Second, f.Now())
	})
}

func TestResetFailsBothEndsAndAttemptsAtOnce(t *testing.T) {
	runWithLink(t, Config{Drops: testOutage, DropMode: workload.DropReset}, func(f *fixture) {
		client, node := f.openConnection(testRoute)
		f.writeAt(990*millisecond, client, "in flight")
		f.requireReadError(node, io.EOF, time.Second)
		f.requireReadError(client, errLinkDown, time.Second)
		_, err := f.Dial(f.Context(), testRoute)
		require.ErrorIs(f, err, errLinkDown)
		require.Equal(f, time.Second, f.Now())

		time.Sleep(time.Second)
		client, node = f.openConnection(testRoute)
		f.writeAt(2100*millisecond, client, "new")
		f.requireRead(node, "new", 2150*millisecond)
	})
}

func TestBlackholeDiscardsTrafficAndAttempts(t *testing.T) {
	runWithLink(t, Config{Drops: testOutage, DropMode: workload.DropBlackhole}, func(f *fixture) {
		client, node := f.openConnection(testRoute)
		f.writeAt(1100*millisecond, client, "lost")
		f.writeAt(1100*millisecond, node, "lost")
		ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
		defer cancel()
		_, err := f.Dial(ctx, testRoute)
		require.ErrorIs(f, err, context.DeadlineExceeded)
		f.requireReadTimeout(client)
		client.Close()
		f.requireReadTimeout(node)
	})
}

func TestDelayModeDeliversOldBytesToTheNodeOnly(t *testing.T) {
	runWithLink(t, Config{Drops: testOutage, DropMode: workload.DropDelay}, func(f *fixture) {
		client, node := f.openConnection(testRoute)
		f.writeAt(1100*millisecond, client, "stale")
		f.requireRead(node, "stale", 7*time.Second)
		f.writeAt(7*time.Second, node, "ack")
		f.requireReadTimeout(client)
	})
}

func TestConnectionContinuesAfterOneWayPartition(t *testing.T) {
	runWithLink(t, Config{}, func(f *fixture) {
		client, node := f.openConnection(Route{RoundTrip: 100 * millisecond, DownlinkBlocks: testOutage})
		f.writeAt(1100*millisecond, node, "held")
		f.writeAt(1100*millisecond, client, "passes")
		f.requireRead(node, "passes", 1150*millisecond)
		f.requireRead(client, "held", 2050*millisecond)
	})
}
