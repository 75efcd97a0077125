//go:build unix

package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// timedStream has chunks of 1,000 bytes and 1 s, with a keyframe every fourth.
type timedStream struct {
	testCluster
	name       string
	publisher  *client.Publisher
	data       []byte
	firstAckAt time.Time
}

func (c testCluster) newClientConfig() client.Config {
	return client.Config{Servers: localcluster.ListURLs(c.Nodes...), Token: c.Token}
}

func (c testCluster) startTimedStream(name string) *timedStream {
	publisher, err := client.NewPublisher(c.newClientConfig(), name, client.PublisherOptions{})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = publisher.Close() })
	return &timedStream{testCluster: c, name: name, publisher: publisher}
}

func (s *timedStream) writeChunks(count int) {
	for range count {
		payload, index, flags := generateNullPackets(1000), len(s.data)/1000, protocol.ChunkFlags(0)
		if index%4 == 0 {
			flags = protocol.FlagKeyframe
		}
		require.NoError(s.t, s.publisher.WriteChunk(s.t.Context(), payload, time.Duration(index+1)*time.Second, flags))
		s.data = append(s.data, payload...)
	}
}

// writeLiveChunks writes each chunk after its timestamp, so that the times of all follow their timestamps.
func (s *timedStream) writeLiveChunks(count int) {
	for range count {
		time.Sleep(time.Until(s.firstAckAt.Add(time.Duration(len(s.data)/1000) * time.Second)))
		s.writeChunks(1)
		if s.firstAckAt.IsZero() {
			require.NoError(s.t, s.publisher.Flush(s.t.Context()))
			s.firstAckAt = time.Now()
		}
	}
}

func (s *timedStream) fetchPath(path string) []byte {
	code, body := s.sendRequest(s.Nodes[3], http.MethodGet, "/v1/streams/"+s.name+path)
	require.Equal(s.t, http.StatusOK, code, "%s", body)
	return body
}

// getStartTime waits for the written chunks, and returns the first time of the replay playlist.
func (s *timedStream) getStartTime() time.Time {
	require.NoError(s.t, s.publisher.Flush(s.t.Context()))
	var match [][]byte
	waitUntil(s.t, "the playlist has a time", func() bool {
		match = regexp.MustCompile(`#EXT-X-PROGRAM-DATE-TIME:(.*)`).FindSubmatch(s.fetchPath("/hls/replay.m3u8"))
		return match != nil
	})
	startTime, err := time.Parse(time.RFC3339, string(match[1]))
	require.NoError(s.t, err)
	return startTime
}

func formatTimeAfter(start time.Time, seconds float64) string {
	return start.Add(time.Duration(seconds * float64(time.Second))).UTC().Format(time.RFC3339Nano)
}

// requireClip reads seconds 5.5 to 9.5 through each interface.
func (s *timedStream) requireClip(startTime time.Time) {
	t, start, end, expected := s.t, formatTimeAfter(startTime, 5.5), formatTimeAfter(startTime, 9.5), s.data[4000:10_000]
	response, err := s.HTTPClient.Get(fmt.Sprintf("%s/v1/streams/%s/data?start_time=%s&end_time=%s&token=%s", s.Nodes[3].URL, s.name, start, end, s.Token))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	requireEqualBytes(t, expected, body)
	require.Equal(t, "4000", response.Header.Get("Baton-Start-Offset"))

	reader := s.startClient(s.Nodes[2:], "read", s.name, "--start-time", start, "--end-time", end, "--follow")
	requireEqualBytes(t, expected, reader.requireSuccess())
	require.Contains(t, string(reader.stderr.getBytes()), "start_offset=4000\n")

	playlist := string(s.fetchPath("/hls/replay.m3u8?start_time=" + start + "&end_time=" + end))
	require.Equal(t, []string{"4000-8000.ts", "8000-12000.ts", "ENDLIST"}, regexp.MustCompile(`\d+-\d+\.ts|ENDLIST`).FindAllString(playlist, -1))
}

func TestReadsByTime(t *testing.T) {
	t.Parallel()
	cluster, _ := startArchivingCluster(t, true)
	cluster.runSubtest("clip", func(t *testing.T, cluster testCluster) {
		stream, before := cluster.startTimedStream("clip"), time.Now()
		stream.writeLiveChunks(14)
		startTime := stream.getStartTime()
		require.WithinRange(t, startTime, before.Add(-time.Second), time.Now())
		stream.requireClip(startTime)
		require.NoError(t, stream.publisher.End(t.Context()))
		cluster.waitUntilArchived("clip", 0)
		stream.requireClip(startTime)
	})
	cluster.runSubtest("offsets", func(t *testing.T, cluster testCluster) {
		stream := cluster.startTimedStream("offsets")
		stream.writeChunks(6)
		require.NoError(t, stream.publisher.Flush(t.Context()))
		for query, expected := range map[string][]byte{
			"start=keyframe": stream.data[4000:], "offset=1500&end_offset=3001": stream.data[1500:3001], "offset=1500&end_offset=1600&follow=true": stream.data[1500:1600],
			"end_offset=99999": stream.data, "end_offset=6000&follow=true": stream.data, "start=keyframe&end_offset=10": nil, "start_time=2100-01-01T00:00:00Z": nil,
		} {
			requireEqualBytes(t, expected, stream.fetchPath("/data?"+query))
		}
		requireEqualBytes(t, stream.data[1500:3001], cluster.startClient(cluster.Nodes, "read", "offsets", "--offset=1500", "--end-offset=3001").requireSuccess())
		for query, expected := range map[string]string{
			"start=live": "is not keyframe", "start=keyframe&offset=0": "exclude each other", "start_time=yesterday": "RFC 3339", "offset=2&end_offset=1": "is below",
			"start_time=2027-01-02T00:00:00Z&end_time=2027-01-01T00:00:00Z": "is not after",
		} {
			code, body := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/offsets/data?"+query)
			require.Equal(t, http.StatusBadRequest, code)
			require.Contains(t, string(body), expected)
		}
	})
	cluster.runSubtest("future end", func(t *testing.T, cluster testCluster) {
		stream := cluster.startTimedStream("future")
		stream.writeLiveChunks(6)
		reader := cluster.startClient(cluster.Nodes[2:], "read", "future", "--follow", "--end-time", formatTimeAfter(stream.getStartTime(), 9.5))
		reader.waitForOutput(6000)
		stream.writeLiveChunks(1)
		reader.waitForOutput(7000)
		stream.writeLiveChunks(5)
		requireEqualBytes(t, stream.data[:10_000], reader.requireSuccess())
	})
}

func TestReaderAtTheLiveEdgeContinuesByOffset(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	stream := cluster.startTimedStream("news")
	stream.writeChunks(6)
	require.NoError(t, stream.publisher.Flush(t.Context()))
	var starts []protocol.Offset
	var servingURL string
	reader, err := client.NewReader(cluster.newClientConfig(), "news", client.ReaderOptions{
		Follow: true, Range: client.ReadRange{StartsAtLatestKeyframe: true, EndOffset: 13_500},
		OnStart: func(offset protocol.Offset) { starts = append(starts, offset) }, OnConnect: func(endpoint client.Endpoint) { servingURL = endpoint.URL },
	})
	require.NoError(t, err)
	defer reader.Close()
	_, err = io.ReadFull(reader, make([]byte, 100))
	require.NoError(t, err)
	require.NoError(t, cluster.Nodes[slices.Index(localcluster.ListURLs(cluster.Nodes...), servingURL)].Kill())
	stream.writeChunks(9)
	require.NoError(t, stream.publisher.Flush(t.Context()))
	rest, err := io.ReadAll(reader)
	require.NoError(t, err)
	requireEqualBytes(t, stream.data[4100:13_500], rest)
	require.Equal(t, []protocol.Offset{4000}, starts)
}

func TestSessionThatBeganOfflineHasTheTimeOfItsRecording(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.isolateEveryNode()
	stream, writtenAt := cluster.startTimedStream("news"), time.Now()
	stream.writeChunks(6)
	time.Sleep(6 * time.Second)
	cluster.isolateNodes()
	require.WithinDuration(t, writtenAt, stream.getStartTime(), 3*time.Second)
}

func TestFirstChunkOfAResumedSpoolKeepsItsWriteTime(t *testing.T) {
	const message, downtime = "the date of the first chunk is after its publisher closed", 4 * time.Second
	t.Parallel()
	cluster := startCluster(t)
	options := client.PublisherOptions{SpoolDirectory: t.TempDir(), Timeout: waitTimeout}
	offline := client.Config{Resolve: func(context.Context) ([]client.Endpoint, error) { return nil, nil }}
	publisher, err := client.NewPublisher(offline, "news", options)
	require.NoError(t, err)
	stream := &timedStream{testCluster: cluster, name: "news", publisher: publisher}
	stream.writeChunks(9)
	require.NoError(t, publisher.Close())
	closedAt := time.Now()
	time.Sleep(downtime)

	stream.publisher, err = client.NewPublisher(cluster.newClientConfig(), "news", options)
	require.NoError(t, err)
	defer stream.publisher.Close()
	require.Less(t, stream.getStartTime().Sub(closedAt), downtime/2, message)
}

func TestEachDiscontinuityOfABacklogKeepsItsWriteTime(t *testing.T) {
	t.Parallel()
	const chunkCount = 12
	cluster := startCluster(t)
	config, online := cluster.newClientConfig(), make(chan struct{})
	config.Token, config.GetToken = "", func(ctx context.Context) (string, error) {
		select {
		case <-online:
			return cluster.Token, nil
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
	publisher, err := client.NewPublisher(config, "news", client.PublisherOptions{})
	require.NoError(t, err)
	defer publisher.Close()
	for range chunkCount {
		require.NoError(t, publisher.WriteChunk(t.Context(), []byte{0}, time.Second, protocol.FlagKeyframe|protocol.FlagDiscontinuity))
	}
	writtenAt := time.Now()
	waitUntil(t, "the backlog is 8 s old", func() bool { return time.Since(writtenAt) > 8*time.Second })
	close(online)
	require.NoError(t, publisher.End(t.Context()))
	_, body := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news/data?end_time="+formatTimeAfter(writtenAt, 7))
	require.Len(t, body, chunkCount)
}
