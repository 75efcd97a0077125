package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

const (
	liveFrameBytes, liveFrameInterval, liveFramesPerKeyframe = 10_000, 40 * time.Millisecond, 12
	// narrowUplinkRate, in bytes per second, is a tenth above the stream's, so a backlog outlasts each test.
	narrowUplinkRate = rate.Limit(1.1 * liveFrameBytes * float64(time.Second/liveFrameInterval))
)

// switchedUplink limits the rate of all connections of one publisher, and resets them in an outage.
type switchedUplink struct {
	limiter *rate.Limiter
	isDown  atomic.Bool
}

type switchedConn struct {
	net.Conn
	uplink *switchedUplink
}

func (u *switchedUplink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if u.isDown.Load() {
		return nil, errors.New("the uplink is down")
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return switchedConn{conn, u}, nil
}

func (c switchedConn) Write(data []byte) (count int, err error) {
	for part := range slices.Chunk(data, c.uplink.limiter.Burst()) {
		err := c.uplink.limiter.WaitN(context.Background(), len(part))
		if err != nil || c.uplink.isDown.Load() {
			_ = c.Close() // The write below fails.
		}
		written, err := c.Conn.Write(part)
		count += written
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

// liveReporter publishes frames in real time over a narrow uplink, and has a live reader.
type liveReporter struct {
	testCluster
	uplink    switchedUplink
	publisher *client.Publisher
	stopInput func()
	// input has every frame that a publisher has accepted.
	input lockedBuffer
	// liveEnd follows the last chunk of the live reader.
	liveEnd atomic.Uint64
}

func startLiveReporter(t *testing.T, options client.PublisherOptions, edits ...func(*localcluster.Spec)) *liveReporter {
	r := &liveReporter{testCluster: startCluster(t, edits...), uplink: switchedUplink{limiter: rate.NewLimiter(narrowUplinkRate, 16<<10)}}
	r.startPublisher(options)
	r.waitForCommit(r.Nodes[3], "news", 1)
	reader, err := client.NewReader(client.Config{Servers: localcluster.ListURLs(r.Nodes[3:]...), Token: r.Token, TLS: r.TLS}, "news", client.ReaderOptions{Follow: true, Live: true})
	require.NoError(t, err)
	var worker sync.WaitGroup
	worker.Go(func() { r.checkLiveChunks(reader) })
	t.Cleanup(func() {
		reader.Close()
		worker.Wait()
	})
	waitUntil(t, "the live reader has a chunk", func() bool { return r.liveEnd.Load() > 0 })
	return r
}

func createLiveFrame(index int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%10d", index), liveFrameBytes/10)
}

func (r *liveReporter) checkLiveChunks(reader *client.Reader) {
	const skipFlags = protocol.FlagKeyframe | protocol.FlagDiscontinuity
	for chunk, err := reader.ReadChunk(context.Background()); err == nil; chunk, err = reader.ReadChunk(context.Background()) {
		end := protocol.Offset(r.liveEnd.Swap(uint64(chunk.End())))
		isValidSkip := chunk.Offset > end && chunk.Flags&skipFlags == skipFlags
		if end != 0 && chunk.Offset != end && !isValidSkip || !bytes.Equal(chunk.Payload, createLiveFrame(int(chunk.Offset/liveFrameBytes))) {
			r.t.Errorf("the live reader got %+v after offset %d", chunk.ChunkHeader, end)
		}
	}
}

// startPublisher drops the frames of the time for which a write blocks, as an encoder does. A late timer drops
// none, since the uplink would then clear a backlog too soon for it to be overtaken.
func (r *liveReporter) startPublisher(options client.PublisherOptions) {
	options.LiveFirst = true
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(r.Nodes[:3]...), Token: r.Token, TLS: r.TLS, Dial: r.uplink.dial}, "news", options)
	require.NoError(r.t, err)
	ctx, cancel := context.WithCancel(r.t.Context())
	var worker sync.WaitGroup
	worker.Go(func() {
		for dueAt := time.Now(); ; dueAt = dueAt.Add(liveFrameInterval) {
			time.Sleep(time.Until(dueAt))
			index, flags := len(r.input.getBytes())/liveFrameBytes, protocol.ChunkFlags(0)
			if index%liveFramesPerKeyframe == 0 {
				flags = protocol.FlagKeyframe
			}
			startedAt := time.Now()
			if ctx.Err() != nil || publisher.WriteChunk(ctx, createLiveFrame(index), time.Duration(1+index)*liveFrameInterval, flags) != nil {
				return
			}
			dueAt = dueAt.Add(time.Since(startedAt).Truncate(liveFrameInterval))
			_, _ = r.input.Write(createLiveFrame(index)) // It never fails.
		}
	})
	r.publisher, r.stopInput = publisher, func() {
		cancel()
		worker.Wait()
	}
	r.t.Cleanup(func() { _ = publisher.Close() }) // The test has checked what it needs.
}

func (r *liveReporter) interruptUplink(duration time.Duration) {
	r.uplink.isDown.Store(true)
	waitUntil(r.t, "a backlog has formed", func() bool { return r.publisher.GetStatus().LiveDelay > duration })
	r.uplink.isDown.Store(false)
}

// waitUntilAhead waits until the live reader has frames from after the call, which the stream lacks.
func (r *liveReporter) waitUntilAhead() {
	r.t.Helper()
	written := uint64(len(r.input.getBytes()))
	waitUntil(r.t, "the live reader has new frames", func() bool { return r.liveEnd.Load() > written+liveFramesPerKeyframe*liveFrameBytes })
	require.Less(r.t, uint64(r.waitForCommit(r.Nodes[3], "news", 1).CommittedOffset), written)
}

func TestLiveFirstSurvivesAKilledOwnerAndARestartOnTheSpool(t *testing.T) {
	t.Parallel()
	options := client.PublisherOptions{SpoolDirectory: t.TempDir()}
	r := startLiveReporter(t, options)
	r.interruptUplink(4 * time.Second)
	r.waitUntilAhead()

	ownerName := r.publisher.GetStatus().LastResume.Node
	owner := r.Nodes[slices.IndexFunc(r.Nodes, func(node *localcluster.Node) bool { return string(node.ID) == ownerName })]
	require.NoError(t, owner.Kill())
	r.waitUntilAhead()
	r.startNode(owner)

	r.stopInput()
	require.NoError(t, r.publisher.Close())
	r.startPublisher(options)
	r.waitUntilAhead()

	r.stopInput()
	r.uplink.limiter.SetLimit(rate.Inf)
	require.NoError(t, r.publisher.End(t.Context()))
	requireEqualBytes(t, r.input.getBytes(), r.readStream(r.Nodes, "news"))
	require.Positive(t, r.sumMetric(r.Nodes, "baton_live_copied_bytes_total"))
	require.Empty(t, r.waitForCommit(r.Nodes[3], "news", 1).LiveLogs)
}

func TestMaxBacklogGoesByTheLiveDelay(t *testing.T) {
	t.Parallel()
	const maxBacklog = 8 * time.Second // A backlog that an idle input lets clear in 3 s may not be overtaken.
	r := startLiveReporter(t, client.PublisherOptions{MaxBacklog: maxBacklog})
	// The rate of acks limits the bytes of the backlog. Its first samples may be so low that nothing is left to overtake.
	r.waitForCommit(r.Nodes[3], "news", int(4*time.Second/liveFrameInterval)*liveFrameBytes)
	r.interruptUplink(maxBacklog + time.Second)
	require.True(t, r.publisher.GetStatus().IsBacklogFull)
	r.waitUntilAhead()
	require.Greater(t, r.publisher.GetStatus().UnackedDuration, maxBacklog)
}

func TestLiveFirstStreamIsLateAndCountsOnce(t *testing.T) {
	t.Parallel()
	r := startLiveReporter(t, client.PublisherOptions{})
	r.interruptUplink(4 * time.Second)
	r.waitUntilAhead()
	waitUntil(t, "the gauges show the late stream", func() bool { return r.sumMetric(r.Nodes, "baton_late_streams") > 0 })
	r.waitUntilAhead()
	for _, node := range r.Nodes {
		require.LessOrEqual(t, r.sumMetric([]*localcluster.Node{node}, "baton_owned_streams"), 1.0)
	}
}

func TestLiveLogOfAPublisherThatNeverReturnsStaysReadable(t *testing.T) {
	t.Parallel()
	r := startLiveReporter(t, client.PublisherOptions{})
	r.interruptUplink(4 * time.Second)
	r.waitUntilAhead()
	r.stopInput()
	input := r.input.getBytes()
	waitUntil(t, "the live log has every frame", func() bool { return r.liveEnd.Load() == uint64(len(input)) })
	require.ErrorIs(t, r.publisher.Close(), client.ErrUnackedBytes)
	r.startClient(r.Nodes, "end", "news").requireSuccess()

	status, recording := r.waitForCommit(r.Nodes[3], "news", 1), r.readStream(r.Nodes, "news")
	requireEqualBytes(t, input[:status.CommittedOffset], recording)
	require.Len(t, status.LiveLogs, 1)
	epoch := fmt.Sprint(status.LiveLogs[0].Epoch)
	require.Contains(t, string(r.startClient(r.Nodes, "status", "news").requireSuccess()), "--live-log "+epoch)
	remainder := r.startClient(r.Nodes, "read", "news", "--live-log", epoch).requireSuccess()
	// A live log that falls behind skips to the latest keyframe.
	const groupBytes = liveFramesPerKeyframe * liveFrameBytes
	require.True(t, bytes.HasSuffix(remainder, input[(len(input)-1)/groupBytes*groupBytes:]))
	previousEnd := 0
	for frame := range slices.Chunk(remainder, liveFrameBytes) {
		offset := bytes.Index(input, frame)
		isValidSkip := offset > previousEnd && (previousEnd == 0 || offset%groupBytes == 0)
		require.True(t, offset == previousEnd || isValidSkip, "the remainder has the frame at offset %d after offset %d", offset, previousEnd)
		previousEnd = offset + len(frame)
	}
	require.Less(t, len(recording)+len(remainder), len(input))
	_, body := r.sendRequest(r.Nodes[1], http.MethodGet, "/v1/streams/news/data?live_log="+epoch)
	requireEqualBytes(t, remainder, body)

	for query, expectedStatus := range map[string]int{
		"news/data?live=true": http.StatusBadRequest, "news/data?live=true&follow=true&offset=5": http.StatusBadRequest,
		"news/data?live=true&follow=true&end_offset=5": http.StatusBadRequest, "news/data?follow=true&live_log=" + epoch: http.StatusBadRequest,
		"news/data?format=mp4&live_log=" + epoch: http.StatusBadRequest, "news~" + epoch + "/data": http.StatusBadRequest,
		"news/data?live_log=1" + epoch: http.StatusNotFound,
	} {
		code, _ := r.sendRequest(r.Nodes[1], http.MethodGet, "/v1/streams/"+query)
		require.Equal(t, expectedStatus, code, query)
	}
	r.startClient(r.Nodes, "delete", "news").requireSuccess()
	r.publishBytes(r.Nodes, "news", []byte("another user of the name"))
	r.startClient(r.Nodes, "read", "news", "--live-log", epoch).requireFailure("not_found")
}

func TestReadOfATrimmedRemainderFails(t *testing.T) {
	t.Parallel()
	r := startLiveReporter(t, client.PublisherOptions{}, withPromptRepair(func(settings *config.Node) { settings.Retention.MaxAge = 2 * time.Second }))
	r.interruptUplink(4 * time.Second)
	r.waitUntilAhead()
	r.stopInput()
	require.ErrorIs(t, r.publisher.Close(), client.ErrUnackedBytes)
	r.startClient(r.Nodes, "end", "news").requireSuccess()

	epoch := fmt.Sprint(r.waitForCommit(r.Nodes[3], "news", 1).LiveLogs[0].Epoch)
	waitUntil(t, "retention has removed the remainder", func() bool {
		code, body := r.sendRequest(r.Nodes[1], http.MethodGet, "/v1/streams/news/data?live_log="+epoch)
		require.NotEmpty(t, body)
		return code == http.StatusGone
	})
	r.startClient(r.Nodes, "read", "news", "--live-log", epoch).requireFailure("offset_trimmed")
}

func TestSlowLiveReaderSkipsToTheLatestKeyframe(t *testing.T) {
	t.Parallel()
	const chunkBytes, chunkCount, chunkDuration = 256 << 10, 160, 100 * time.Millisecond // The reader would take 16 s.
	cluster := startCluster(t)
	config := client.Config{Servers: localcluster.ListURLs(cluster.Nodes...), Token: cluster.Token, TLS: cluster.TLS}
	publisher, err := client.NewPublisher(config, "news", client.PublisherOptions{})
	require.NoError(t, err)
	defer publisher.Close()
	writeKeyframes := func(count int) {
		for range count {
			require.NoError(t, publisher.WriteChunk(t.Context(), make([]byte, chunkBytes), 0, protocol.FlagKeyframe))
		}
		require.NoError(t, publisher.Flush(t.Context()))
	}
	writeKeyframes(1)
	reader, err := client.NewReader(config, "news", client.ReaderOptions{Follow: true, Live: true})
	require.NoError(t, err)
	defer reader.Close()
	chunk, err := reader.ReadChunk(t.Context())
	require.NoError(t, err)
	writeKeyframes(chunkCount - 1)

	skipCount := 0
	for end := chunk.End(); end < chunkCount*chunkBytes; end = chunk.End() {
		time.Sleep(chunkDuration)
		chunk, err = reader.ReadChunk(t.Context())
		require.NoError(t, err)
		if chunk.Offset != end {
			require.EqualValues(t, (chunkCount-1)*chunkBytes, chunk.Offset)
			skipCount++
		}
	}
	require.Equal(t, 1, skipCount)
}
