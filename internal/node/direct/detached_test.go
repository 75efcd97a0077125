package direct

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

const frameDuration = 100 * time.Millisecond

// testEncoder numbers its chunks.
type testEncoder struct {
	media.Sink
	// ctx ends when the node disconnects the encoder.
	ctx  context.Context
	sent []byte
	// keyframeInterval, if not 0, is the number of chunks per keyframe.
	keyframeInterval int
}

func (c *simulatedCluster) startEncoder() *testEncoder {
	ctx, disconnect := context.WithCancelCause(c.t.Context())
	e := &testEncoder{Sink: c.openSink(disconnect), ctx: ctx}
	e.sendChunks(c.t, 3)
	time.Sleep(time.Second)
	return e
}

func (e *testEncoder) sendChunks(t *testing.T, count int) {
	for range count {
		index := len(e.sent) / testChunkBytes
		payload := bytes.Repeat([]byte{byte(index + 1)}, testChunkBytes)
		e.sent = append(e.sent, payload...)
		chunk := media.Chunk{Payload: payload, Timestamp: time.Duration(index) * frameDuration}
		if e.keyframeInterval > 0 && index%e.keyframeInterval == 0 {
			chunk.Flags = protocol.FlagKeyframe
		}
		require.NoError(t, e.WriteChunk(chunk))
	}
}

// replaceEncoder connects to another node, and closes without input.
func (c *simulatedCluster) replaceEncoder() {
	other := c.newConfig(c.world.Nodes[1])
	defer other.Publisher.Close()
	sink, err := c.tryOpenSink(other, func(error) {})
	require.NoError(c.t, err)
	require.NoError(c.t, sink.Close(nil))
}

func (c *simulatedCluster) countSessions() (count int) {
	c.loop.Run(func() { count = c.config.Monitor.CountSessions() })
	return count
}

func (c *simulatedCluster) announcesDirectInput() (hasDirectInput bool) {
	c.loop.Run(func() { hasDirectInput = c.engines[c.owner].Peers.GetStatus(c.owner.ID).HasDirectInput })
	return hasDirectInput
}

// readKeptInput waits until the owner has no input, and returns the bytes of the stream and those of its remainders.
func (c *simulatedCluster) readKeptInput() (inStream, inRemainders []byte) {
	require.Eventually(c.t, func() bool { return c.countSessions() == 0 }, 10*time.Minute, time.Second)
	node := c.engines[c.world.Nodes[2]]
	readLog := func(read func(protocol.Offset, func([]protocol.Chunk, error))) (data []byte) {
		for from := protocol.Offset(0); ; {
			chunks, err := host.Await(c.t.Context(), c.loop, func(done func([]protocol.Chunk, error)) { read(from, done) })
			if errors.Is(err, io.EOF) {
				return data
			}
			require.NoError(c.t, err)
			for _, chunk := range chunks {
				data, from = append(data, chunk.Payload...), chunk.End()
			}
		}
	}
	end := c.endStream()
	inStream = readLog(func(from protocol.Offset, done func([]protocol.Chunk, error)) {
		node.Reads.Read("news", from, end, done)
	})
	logs, err := host.Await(c.t.Context(), c.loop, func(done func([]protocol.LiveLogStatus, error)) {
		node.Reads.ListLiveLogs("news", record.Record{}, done)
	})
	require.NoError(c.t, err)
	for _, log := range logs {
		inRemainders = append(inRemainders, readLog(func(from protocol.Offset, done func([]protocol.Chunk, error)) {
			node.Reads.ReadLiveLog(protocol.FormatLiveLogName("news", log.Epoch), from, done)
		})...)
	}
	spools, _ := os.ReadDir(c.config.SpoolDirectory)
	require.Empty(c.t, spools)
	return inStream, inRemainders
}

func (c *simulatedCluster) requireKeptInput(e *testEncoder, streamChunkCount int) {
	c.t.Helper()
	inStream, inRemainders := c.readKeptInput()
	require.Len(c.t, inStream, streamChunkCount*testChunkBytes)
	require.True(c.t, bytes.Equal(e.sent, append(inStream, inRemainders...)), "remainder_bytes=%d, sent_bytes=%d", len(inRemainders), len(e.sent))
}

func TestInputThatATakeoverFencesBecomesARemainder(t *testing.T) {
	for name, configure := range map[string]func(*simulatedCluster){
		"with a spool": func(*simulatedCluster) {},
		"failed disk":  func(c *simulatedCluster) { c.config.SpoolDirectory = filepath.Join(os.DevNull, "spools") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startSimulatedCluster(t)
				configure(c)
				e := c.startEncoder()
				c.isolateOwner()
				e.sendChunks(t, 400)
				require.Error(t, e.Close(nil))
				c.replaceEncoder()
				c.reconnectOwner(0)
				c.requireKeptInput(e, 3)
			})
		})
	}
}

func TestRemainderStartsAtAKeyframe(t *testing.T) {
	for committedCount, firstIndex := range map[int]int{10: 10, 13: 10} {
		synctest.Test(t, func(t *testing.T) {
			c := startSimulatedCluster(t)
			e := c.startEncoder()
			e.keyframeInterval = 5
			e.sendChunks(t, committedCount-3)
			time.Sleep(time.Second)
			c.isolateOwner()
			e.sendChunks(t, 4)
			require.Error(t, e.Close(nil))
			c.replaceEncoder()
			c.reconnectOwner(0)
			inStream, inRemainders := c.readKeptInput()
			require.Len(t, inStream, committedCount*testChunkBytes)
			require.True(t, bytes.Equal(e.sent[firstIndex*testChunkBytes:], inRemainders), "remainder_bytes=%d", len(inRemainders))
		})
	}
}

func TestReplacedEncoderDeliversItsBacklogBeforeItIsDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		e := c.startEncoder()
		e.Sink.(*session).progress.backlog = 10 * time.Second
		c.loop.Run(func() { c.config.Monitor.RemoveSession(e.Sink.(*session).hello.State.Session) }) // The takeover does not wait.
		c.replaceEncoder()
		for range 90 {
			e.sendChunks(t, 1)
			time.Sleep(2 * frameDuration)
		}
		require.NoError(t, e.ctx.Err())
		e.sendChunks(t, 40)
		require.Equal(t, protocol.CodeSessionReplaced, protocol.GetCode(context.Cause(e.ctx)))
		require.Error(t, e.Close(nil))
		c.requireKeptInput(e, 3)
	})
}

func TestInputThatIsReadAfterARevocationBecomesARemainder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		e := c.startEncoder()
		e.sendChunks(t, 2)
		e.Sink.(*session).revocation.Store(new(protocol.Errorf(protocol.CodeTokenRevoked, "the token is revoked")))
		e.sendChunks(t, 4)
		require.Equal(t, protocol.CodeTokenRevoked, protocol.GetCode(e.Close(nil)))
		c.requireKeptInput(e, 5)
	})
}

func TestDetachedInputBeyondTheMemoryLimitIsReadFromTheSpool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		e := c.startEncoder()
		require.True(t, e.Sink.(*session).handler.detachedMemory.TryAcquire(maxDetachedBytes-10*testChunkBytes))
		c.isolateOwner()
		e.sendChunks(t, 400)
		require.Error(t, e.Close(nil))
		c.reconnectOwner(0)
		c.requireKeptInput(e, 403)
	})
}

func TestDetachedInputOutlastsARestart(t *testing.T) {
	for isReplaced, streamChunkCount := range map[bool]int{false: 13, true: 3} {
		synctest.Test(t, func(t *testing.T) {
			c := startSimulatedCluster(t)
			e := c.startEncoder()
			c.isolateOwner()
			e.sendChunks(t, 10)
			require.Error(t, e.Close(nil))
			c.config.Publisher.Close()
			require.Eventually(t, func() bool { return c.countSessions() == 0 }, time.Minute, time.Second)
			time.Sleep(time.Second)
			require.True(t, c.announcesDirectInput())
			if isReplaced {
				c.replaceEncoder()
			}
			paths, _ := filepath.Glob(filepath.Join(c.config.SpoolDirectory, "*"))
			require.Len(t, paths, 1)
			data, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			tornChunk := protocol.AppendChunk(nil, protocol.NewChunk(protocol.Offset(len(e.sent)), make([]byte, 100)))[:90]
			require.NoError(t, os.WriteFile(paths[0], append(data, tornChunk...), 0o600))

			c.config.Publisher = c.newConfig(c.owner).Publisher
			NewHandler(c.config)
			c.reconnectOwner(0)
			c.requireKeptInput(e, streamChunkCount)
			require.Eventually(t, func() bool { return !c.announcesDirectInput() }, time.Second, 10*time.Millisecond)
		})
	}
}

func TestSpoolStopsAtTheReserveOfTheDisk(t *testing.T) {
	directory, isDiskUsable := t.TempDir(), true
	created := createSpool(directory, spoolHeader{}, func() bool { return isDiskUsable })
	first := protocol.NewChunk(0, []byte("first"))
	require.NoError(t, created.appendChunk(first))
	for _, isDiskUsable = range []bool{false, true} { // The second chunk would follow a gap.
		require.ErrorIs(t, created.appendChunk(protocol.NewChunk(first.End(), []byte("later"))), errDiskUnusable)
	}
	created.closeFile(false)
	opened, _, chunks, err := openSpool(created.file.Name())
	require.NoError(t, err)
	defer opened.closeFile(false)
	require.Equal(t, []protocol.Chunk{{ChunkHeader: first.ChunkHeader}}, chunks)
}

func TestReadOfARemainderStopsWithin10SecondsOfADeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		e := c.startEncoder()
		c.isolateOwner()
		e.sendChunks(t, 10)
		require.Error(t, e.Close(nil))
		c.replaceEncoder()
		c.reconnectOwner(0)
		c.requireKeptInput(e, 3)
		reads := c.engines[c.world.Nodes[2]].Reads
		logs, err := host.Await(t.Context(), c.loop, func(done func([]protocol.LiveLogStatus, error)) { reads.ListLiveLogs("news", record.Record{}, done) })
		require.NoError(t, err)
		readRemainder := func() error {
			_, err := host.Await(t.Context(), c.loop, func(done func([]protocol.Chunk, error)) {
				reads.ReadRemainder(protocol.FormatLiveLogName("news", logs[0].Epoch), 0, done)
			})
			return err
		}
		require.NoError(t, readRemainder())
		_, err = host.Await(t.Context(), c.loop, func(done func(struct{}, error)) {
			c.engines[c.world.Nodes[1]].Ingest.DeleteStream("news", 0, func(err error) { done(struct{}{}, err) })
		})
		require.NoError(t, err)
		c.replaceEncoder() // The name is in use again.
		require.Eventually(t, func() bool { return protocol.GetCode(readRemainder()) == protocol.CodeNotFound }, 10*time.Second, 100*time.Millisecond)
	})
}
