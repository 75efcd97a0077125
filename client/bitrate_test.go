package client

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// encodeFrames writes 25 frames per second at getBitrate, or as fast as writes return. It calls check after each.
func encodeFrames(t *testing.T, publisher *Publisher, duration time.Duration, getBitrate func() int64, check func(elapsed time.Duration)) {
	for startedAt, index := time.Now(), 0; time.Since(startedAt) < duration; index++ {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * 40 * time.Millisecond)))
		require.NoError(t, publisher.WriteChunk(t.Context(), make([]byte, getBitrate()/8/25), 0, 0))
		check(time.Since(startedAt))
	}
}

// getSingleConnectionConfig refuses every dial but the first. The fake uplink serves connections in turn, so several
// would reorder the chunks. Acks would then come in batches, whose sizes depend on the order of goroutines.
func getSingleConnectionConfig(cluster *fakeCluster) Config {
	var dialCount atomic.Int32
	config := cluster.getConfig()
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		isFirst := dialCount.Add(1) == 1
		if !isFirst {
			return nil, syscall.ECONNREFUSED
		}
		return cluster.dialNode(ctx, network, address)
	}
	return config
}

// followRecommendation encodes at the recommended bitrate. It returns the longest backlog after 20 s, and the used share of the uplink.
func followRecommendation(t *testing.T, cluster *fakeCluster, config Config) (maxBacklog time.Duration, uplinkShare float64) {
	cluster.uplinkBytesPerSecond = 400_000 / 8
	publisher := startPublisher(t, config, PublisherOptions{})
	getBitrate := func() int64 { return min(cmp.Or(publisher.GetStatus().RecommendedBitsPerSecond, 600_000), 600_000) }
	encodeFrames(t, publisher, time.Minute, getBitrate, func(elapsed time.Duration) {
		if elapsed > 20*time.Second {
			maxBacklog = max(maxBacklog, publisher.GetStatus().UnackedDuration)
		}
	})
	return maxBacklog, float64(publisher.GetStatus().AckedBytes) / (400_000 / 8 * 60)
}

func TestEncoderThatFollowsTheRecommendationStaysLive(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		maxBacklog, uplinkShare := followRecommendation(t, cluster, getSingleConnectionConfig(cluster))
		require.Less(t, maxBacklog, 2*time.Second)
		require.Greater(t, uplinkShare, 0.8)
	})
}

func TestRecommendationLimitsTheBacklogOnSeveralConnections(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		maxBacklog, uplinkShare := followRecommendation(t, cluster, cluster.getConfig())
		require.Less(t, maxBacklog, 8*time.Second) // The encoder's own bitrate gives 20 s.
		require.Greater(t, uplinkShare, 0.6)
	})
}

// checkMaxBacklog writes 1.5 times what the uplink carries, and returns the longest time between two writes.
func checkMaxBacklog(t *testing.T, cluster *fakeCluster, config Config) (maxWriteInterval time.Duration) {
	cluster.uplinkBytesPerSecond = 400_000 / 8
	publisher := startPublisher(t, config, PublisherOptions{MaxBacklog: 2 * time.Second})
	var writtenBytes int
	var writtenAt time.Duration
	encodeFrames(t, publisher, time.Minute, func() int64 { return 600_000 }, func(elapsed time.Duration) {
		require.Less(t, publisher.GetStatus().UnackedDuration, 2500*time.Millisecond)
		maxWriteInterval = max(maxWriteInterval, elapsed-writtenAt)
		writtenBytes, writtenAt = writtenBytes+600_000/8/25, elapsed
	})
	require.NoError(t, publisher.End(t.Context()))
	require.Len(t, cluster.readLog(), writtenBytes)
	require.Greater(t, writtenBytes, int(0.9*400_000/8*60))
	return maxWriteInterval
}

func TestMaxBacklogPacesWritesAndDiscardsNothing(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		require.Less(t, checkMaxBacklog(t, cluster, cluster.getConfig()), 5*time.Second) // A limit on the age alone gives 28 s.

		_, err := NewPublisher(cluster.getConfig(), "news", PublisherOptions{MaxBacklog: time.Millisecond})
		require.ErrorContains(t, err, "expected at least 1s")
	})
}

func TestMaxBacklogPacesWritesOnOneConnection(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		require.Less(t, checkMaxBacklog(t, cluster, getSingleConnectionConfig(cluster)), 500*time.Millisecond)
	})
}
