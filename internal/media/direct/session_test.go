package direct

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	testChunkBytes = 16 << 10
	// slowLinkBytesPerSecond is 1.2 Mbit/s.
	slowLinkBytesPerSecond = 150_000
)

// simulatedCluster runs a handler on the first of three simulated nodes, in a synctest bubble. loop guards world.
type simulatedCluster struct {
	t       *testing.T
	loop    *host.Loop
	world   *world.World
	owner   *world.Node
	engines map[*world.Node]*engine.Engine
	config  Config
}

func startSimulatedCluster(t *testing.T) *simulatedCluster {
	c := &simulatedCluster{t: t, loop: host.NewLoop(), engines: map[*world.Node]*engine.Engine{}}
	monitors := map[*world.Node]*InputMonitor{}
	c.world = world.New(world.Config{Seed: 1, Map: world.NewMap(3, 1, 1), OnStart: func(node *world.Node) {
		started, err := engine.New(node.Env, node.Chunks, node.Registers, engine.DefaultOptions())
		require.NoError(t, err)
		c.engines[node], monitors[node] = started, NewInputMonitor(started)
	}})
	c.world.RunFor(3 * time.Second)
	c.owner = c.world.Nodes[0]
	c.config = Config{
		Publisher: publish.New(publish.Config{Loop: c.loop, Engine: c.engines[c.owner]}), Loop: c.loop,
		Monitor: monitors[c.owner], Keyring: auth.NewKeyring(auth.GenerateKeys()), Logger: slog.New(slog.DiscardHandler),
	}
	var driver sync.WaitGroup
	driver.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(commitPollInterval) {
			c.loop.Run(func() { c.world.RunFor(commitPollInterval) })
		}
	})
	t.Cleanup(func() {
		driver.Wait()
		c.config.Publisher.Close()
		time.Sleep(time.Second) // A detached session ends at its next attempt.
	})
	return c
}

func (c *simulatedCluster) isolateOwner() { c.loop.Run(func() { c.world.Network.Isolate(c.owner.ID) }) }

func (c *simulatedCluster) reconnectOwner(bytesPerSecond int) {
	c.loop.Run(func() {
		c.world.Network.Heal()
		for _, peer := range c.world.Nodes[1:] {
			c.world.Network.SetBandwidth(c.owner.ID, peer.ID, bytesPerSecond)
		}
	})
}

// detachSession isolates the owner, and then closes a session that has chunkCount chunks to commit. It returns their end.
func (c *simulatedCluster) detachSession(chunkCount int) protocol.Offset {
	token, err := c.config.Keyring.IssueToken([]string{"news"}, []auth.Action{auth.ActionPublish}, time.Now().Add(time.Hour))
	require.NoError(c.t, err)
	sink, err := NewHandler(c.config).OpenSink(c.t.Context(), media.Request{
		Protocol: "srt", RemoteAddress: &net.UDPAddr{}, Stream: "news", Token: token, Disconnect: func(error) {}, InputWait: &media.Stopwatch{},
	})
	require.NoError(c.t, err)
	c.isolateOwner()
	for range chunkCount {
		require.NoError(c.t, sink.WriteChunk(media.Chunk{Payload: make([]byte, testChunkBytes)}))
	}
	require.Equal(c.t, protocol.CodeNoQuorum, protocol.GetCode(sink.Close(nil)))
	return protocol.Offset(chunkCount * testChunkBytes)
}

// endStream repeats an end on another node while it fails with a retryable error, and returns the end offset.
func (c *simulatedCluster) endStream() (end protocol.Offset) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Minute)
	defer cancel()
	node := c.engines[c.world.Nodes[1]]
	for {
		_, err := host.Await(ctx, c.loop, func(done func(struct{}, error)) {
			node.Ingest.EndStream("news", 0, func(err error) { done(struct{}{}, err) })
		})
		if err == nil {
			break
		}
		require.True(c.t, ctx.Err() == nil && protocol.GetCode(err).IsRetryable(), "end: %v", err)
		time.Sleep(time.Second)
	}
	end, err := host.Await(ctx, c.loop, func(done func(protocol.Offset, error)) {
		node.Lease.Read("news", func(snapshot lease.Snapshot, err error) { done(snapshot.Record.SealedEnd, err) })
	})
	require.NoError(c.t, err)
	return end
}

// The input of 400 chunks exceeds the window of a connection, so the lease is lost while the session resends it.
func TestDetachedSessionRestartsItsTimeoutAtEachCommit(t *testing.T) {
	for _, chunkCount := range []int{100, 400} {
		synctest.Test(t, func(t *testing.T) {
			c := startSimulatedCluster(t)
			expectedEnd := c.detachSession(chunkCount)
			time.Sleep(reconnectWindow * 2 / 3)
			c.reconnectOwner(slowLinkBytesPerSecond)
			time.Sleep(5 * time.Second)
			c.isolateOwner()
			time.Sleep(reconnectWindow * 2 / 3)
			c.loop.Run(func() {
				assert.Equal(t, 1, c.config.Monitor.CountSessions(), "sessions with input, chunkCount=%d", chunkCount)
			})
			c.reconnectOwner(0)
			require.Equal(t, expectedEnd, c.endStream())
		})
	}
}

func TestEndIsRefusedWhileALongResendIsBeingCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		expectedEnd := c.detachSession(int(2*maxProgressAge.Seconds()) * slowLinkBytesPerSecond / testChunkBytes)
		c.reconnectOwner(slowLinkBytesPerSecond)
		require.Equal(t, expectedEnd, c.endStream())
	})
}

func TestKnownIssueEndSucceedsAfterTheOwnerDiscardsAClosedEncodersInput(t *testing.T) {
	knownissue.ExpectFailure(t, "K1063", "the end offset omits input")
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		expectedEnd := c.detachSession(10)
		time.Sleep(maxProgressAge)
		c.reconnectOwner(0)
		require.Equal(t, expectedEnd, c.endStream(), "the end offset omits input")
	})
}
