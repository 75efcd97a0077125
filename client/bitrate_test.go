package client

import (
	"cmp"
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

func TestEncoderThatFollowsTheRecommendationStaysLive(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.uplinkBytesPerSecond = 400_000 / 8
		publisher := cluster.startPublisher(PublisherOptions{})
		getBitrate := func() int64 { return min(cmp.Or(publisher.GetStatus().RecommendedBitsPerSecond, 600_000), 600_000) }
		encodeFrames(t, publisher, time.Minute, getBitrate, func(elapsed time.Duration) {
			if elapsed > 20*time.Second {
				require.Less(t, publisher.GetStatus().UnackedDuration, 2*time.Second)
			}
		})
		require.Greater(t, publisher.GetStatus().AckedBytes, int64(0.8*400_000/8*60))
	})
}

func TestMaxBacklogPacesWritesAndDiscardsNothing(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.uplinkBytesPerSecond = 400_000 / 8
		publisher := cluster.startPublisher(PublisherOptions{MaxBacklog: 2 * time.Second})
		var writtenBytes int
		var writtenAt time.Duration
		encodeFrames(t, publisher, time.Minute, func() int64 { return 600_000 }, func(elapsed time.Duration) {
			require.Less(t, publisher.GetStatus().UnackedDuration, 2500*time.Millisecond)
			require.Less(t, elapsed-writtenAt, 1500*time.Millisecond)
			writtenBytes, writtenAt = writtenBytes+600_000/8/25, elapsed
		})
		require.NoError(t, publisher.End(t.Context()))
		require.Len(t, cluster.readLog(), writtenBytes)
		require.Greater(t, writtenBytes, int(0.9*400_000/8*60))

		_, err := NewPublisher(cluster.getConfig(), "news", PublisherOptions{MaxBacklog: time.Millisecond})
		require.ErrorContains(t, err, "expected at least 1s")
	})
}
