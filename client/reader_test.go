package client

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func (c *fakeCluster) fillLog() {
	c.runLocked(func() {
		for _, payload := range []string{"abc", "def", "ghi"} {
			c.chunks = append(c.chunks, protocol.NewChunk(c.getEnd(), []byte(payload)))
		}
	})
}

func (c *fakeCluster) openReader(options ReaderOptions) *Reader {
	reader, err := NewReader(c.getConfig(), "news", options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, reader.Close()) })
	return reader
}

func corruptLastChunk(frames []protocol.Frame) []protocol.Frame {
	frames[len(frames)-2].(*protocol.Chunk).CRC++
	return frames
}

func TestReaderLeavesAFaultyNode(t *testing.T) {
	type frames = []protocol.Frame
	for name, test := range map[string]struct {
		modifyReply func(frames) frames
		expected    protocol.Code
	}{
		"bad CRC":       {corruptLastChunk, protocol.CodeBadChecksum},
		"gap":           {func(reply frames) frames { return slices.Delete(reply, 1, 2) }, protocol.CodeOffsetGap},
		"missing tail":  {func(reply frames) frames { return slices.Delete(reply, 2, 3) }, protocol.CodeOffsetGap},
		"repeat":        {func(reply frames) frames { return slices.Insert(reply, 1, reply[0]) }, protocol.CodeOffsetOverlap},
		"silence":       {func(reply frames) frames { return reply[:1] }, protocol.CodeTimeout},
		"error in body": {func(reply frames) frames { return frames{reply[0], createRefusal(protocol.CodeDraining)} }, protocol.CodeDraining},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
				cluster.fillLog()
				cluster.nodes[0].modifyReply = test.modifyReply
				var codes []protocol.Code
				data, err := io.ReadAll(cluster.openReader(ReaderOptions{Offset: 1, OnDisconnect: func(err error) { codes = append(codes, protocol.GetCode(err)) }}))
				require.NoError(t, err)
				require.Equal(t, "bcdefghi", string(data))
				require.Equal(t, []protocol.Code{test.expected}, slices.Compact(codes))
			})
		})
	}
}

func TestReaderFailsWhenEveryCopyIsCorrupt(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.fillLog()
		cluster.nodes[0].modifyReply = corruptLastChunk
		data, err := io.ReadAll(cluster.openReader(ReaderOptions{}))
		require.Equal(t, protocol.CodeBadChecksum, protocol.GetCode(err))
		require.Equal(t, "abcdef", string(data))
	})
}

func TestOnlyAFollowingReaderWaitsForTheStream(t *testing.T) {
	runWithFakeCluster(t, 2, func(t *testing.T, cluster *fakeCluster) {
		_, err := io.ReadAll(cluster.openReader(ReaderOptions{}))
		require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err))
		time.AfterFunc(5*time.Second, cluster.fillLog)
		data, err := io.ReadAll(cluster.openReader(ReaderOptions{Follow: true}))
		require.NoError(t, err)
		require.Equal(t, "abcdefghi", string(data))
		dialCount, _ := cluster.countRequests(1)
		require.Zero(t, dialCount, "not_found is no reason to leave the nearest node")
	})
}

func TestHeartbeatsOfAFailingNodeAreNoProgress(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.fillLog()
		cluster.nodes[0].modifyReply = func([]protocol.Frame) []protocol.Frame {
			return []protocol.Frame{&protocol.Heartbeat{}, createRefusal(protocol.CodeNoQuorum)}
		}
		for _, isFollowing := range []bool{false, true} {
			startedAt := time.Now()
			_, err := io.ReadAll(cluster.openReader(ReaderOptions{Follow: isFollowing, Timeout: 3 * time.Second}))
			require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(err))
			require.Equal(t, 3*time.Second, time.Since(startedAt))
		}
	})
}

func TestPendingReadEndsAtTimeoutOrClose(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.setMode(1, modeRefusing)
		reader := cluster.openReader(ReaderOptions{Timeout: 3 * time.Second})
		_, err := reader.ReadChunk(t.Context())
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
		time.AfterFunc(time.Second, func() { reader.Close() })
		_, err = reader.ReadChunk(t.Context())
		require.ErrorIs(t, err, ErrClosed)
	})
}
