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
	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/publish"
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
	c.world = world.New(world.Config{Seed: 1, Map: world.NewMap(3, 1, 1), OnStart: func(node *world.Node) {
		started, err := engine.New(node.Env, node.Chunks, node.Registers, engine.DefaultOptions())
		require.NoError(t, err)
		c.engines[node] = started
	}})
	c.world.RunFor(3 * time.Second)
	c.owner = c.world.Nodes[0]
	c.config = c.newConfig(c.owner)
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

func (c *simulatedCluster) newConfig(node *world.Node) Config {
	return Config{
		Publisher: publish.New(publish.Config{Loop: c.loop, Engine: c.engines[node]}), Loop: c.loop,
		Stalls: node.Env.StallMonitor, Monitor: c.engines[node].Ingest.DirectInputs, Keyring: auth.NewKeyring(auth.GenerateKeys()), Logger: slog.New(slog.DiscardHandler),
		SpoolDirectory: c.t.TempDir(),
	}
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

func (c *simulatedCluster) tryOpenSink(config Config, disconnect context.CancelCauseFunc) (media.Sink, error) {
	token, err := config.Keyring.IssueToken([]string{"news"}, []auth.Action{auth.ActionPublish}, time.Now().Add(time.Hour))
	require.NoError(c.t, err)
	return NewHandler(config).OpenSink(c.t.Context(), media.Request{
		Protocol: "srt", RemoteAddress: &net.UDPAddr{}, Stream: "news", Token: token, Disconnect: disconnect, InputWait: &media.Stopwatch{},
	})
}

func (c *simulatedCluster) openSink(disconnect context.CancelCauseFunc) media.Sink {
	sink, err := c.tryOpenSink(c.config, disconnect)
	require.NoError(c.t, err)
	return sink
}

// detachSession isolates the owner, and then closes a session that has chunkCount chunks to commit. It returns their end.
func (c *simulatedCluster) detachSession(chunkCount int) protocol.Offset {
	sink := c.openSink(func(error) {})
	c.isolateOwner()
	for range chunkCount {
		require.NoError(c.t, sink.WriteChunk(media.Chunk{Payload: make([]byte, testChunkBytes)}))
	}
	require.Equal(c.t, protocol.CodeNoQuorum, protocol.GetCode(sink.Close(nil)))
	return protocol.Offset(chunkCount * testChunkBytes)
}

// endStream repeats an end on another node while it fails with a retryable error, and returns the end offset.
func (c *simulatedCluster) endStream() protocol.Offset {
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
	return c.readRecord().SealedEnd
}

func (c *simulatedCluster) readRecord() record.Record {
	latest, err := host.Await(c.t.Context(), c.loop, func(done func(record.Record, error)) {
		c.engines[c.world.Nodes[1]].Ingest.ReadHighestRecord("news", done)
	})
	require.NoError(c.t, err)
	return latest
}

// The input of 400 chunks exceeds the window of a connection, so the lease is lost while the session resends it.
func TestDetachedSessionOutlastsALostLeaseDuringItsResend(t *testing.T) {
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
		expectedEnd := c.detachSession(int(2*(resumeTimeout+reconnectWindow).Seconds()) * slowLinkBytesPerSecond / testChunkBytes)
		c.reconnectOwner(slowLinkBytesPerSecond)
		require.Equal(t, expectedEnd, c.endStream())
	})
}

func TestEndAfterATimeoutKeepsTheInputOfAClosedEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		expectedEnd := c.detachSession(10)
		time.Sleep(3 * reconnectWindow)
		require.True(t, c.readRecord().IsTimedOut)
		c.reconnectOwner(0)
		require.Equal(t, expectedEnd, c.endStream())
	})
}

func TestStalledSessionKeepsItsInputForATakeoverThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		expectedEnd := c.detachSession(10)
		latest := c.readRecord()
		state, err := host.Await(t.Context(), c.loop, func(done func(directinput.PublisherState, error)) {
			c.config.Monitor.WatchPublisher(latest, directinput.HandoverLimits, done)
		})
		require.NoError(t, err)
		require.Equal(t, directinput.PublisherClosed, state, "the takeover must not wait for a node without a quorum")
		time.Sleep(time.Second)
		c.reconnectOwner(0)
		require.Equal(t, expectedEnd, c.endStream())
	})
}

// startBackloggedEncoder writes faster than a slow link commits, and has socketChunkCount more chunks in its socket when it is disconnected.
func (c *simulatedCluster) startBackloggedEncoder(socketChunkCount int) (receivedEnd <-chan protocol.Offset) {
	ctx, disconnect := context.WithCancelCause(c.t.Context())
	sink, result := c.openSink(disconnect), make(chan protocol.Offset, 1)
	c.reconnectOwner(slowLinkBytesPerSecond)
	go func() {
		var end protocol.Offset
		for ; socketChunkCount > 0; end += testChunkBytes {
			if ctx.Err() != nil {
				socketChunkCount--
			}
			assert.NoError(c.t, sink.WriteChunk(media.Chunk{Payload: make([]byte, testChunkBytes)}))
		}
		assert.NoError(c.t, sink.Close(context.Cause(ctx)))
		result <- end
	}()
	return result
}

func TestEndCommitsTheBacklogOfAnEncoderThatHasNotClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		receivedEnd := c.startBackloggedEncoder(200)
		end := c.endStream()
		require.Equal(t, <-receivedEnd, end)
	})
}

func TestTakeoverFollowsTheBacklogOfAnEncoderThatHasNotClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		receivedEnd := c.startBackloggedEncoder(200)
		other := c.newConfig(c.world.Nodes[1])
		defer other.Publisher.Close()
		sink, err := c.tryOpenSink(other, func(error) {})
		for protocol.GetCode(err) == protocol.CodeUnavailable {
			sink, err = c.tryOpenSink(other, func(error) {})
		}
		require.NoError(t, err)
		require.Equal(t, <-receivedEnd, c.readRecord().SessionStart)
		require.NoError(t, sink.Close(nil))
	})
}
