package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestBacklogListsAPauseButNoDelayThatTheInputMakesUp(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.setMode(1, modeRefusing)
		publisher, timestamp := cluster.startPublisher(PublisherOptions{}), time.Second
		writeFrames := func(count int, interval time.Duration) {
			for range count {
				timestamp += 100 * time.Millisecond
				require.NoError(t, publisher.WriteChunk(t.Context(), []byte("a"), timestamp, 0))
				time.Sleep(interval)
			}
		}
		writeFrames(10, 100*time.Millisecond)
		time.Sleep(5 * time.Second)
		writeFrames(50, 0)
		writeFrames(10, 100*time.Millisecond)
		time.Sleep(time.Minute)
		writeFrames(30, 100*time.Millisecond)
		publisher.mutex.Lock()
		defer publisher.mutex.Unlock()
		require.Equal(t, []protocol.WriteTime{{AgeMilliseconds: 70_000}, {Distance: 70, AgeMilliseconds: 3000, FollowsPause: true}}, publisher.listWriteTimes())
	})
}

func TestReportBeforeAMarkAlsoListsTheEarlierUnackedOnes(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.setMode(1, modeRefusing)
		publisher := cluster.startPublisher(PublisherOptions{})
		for range 9 {
			require.NoError(t, publisher.WriteChunk(t.Context(), []byte("a"), time.Second, protocol.FlagDiscontinuity))
		}
		publisher.mutex.Lock()
		defer publisher.mutex.Unlock()
		for start, expected := range map[position][]protocol.Offset{1: {0, 1, 2, 3, 4, 5, 6}, 6: {0, 1, 2, 3, 4, 5, 6}, 7: {7, 8}} {
			var distances []protocol.Offset
			for _, written := range publisher.listWriteTimesWithMark(start) {
				distances = append(distances, written.Distance)
			}
			require.Equal(t, expected, distances, "start=%d", start)
		}
	})
}

func TestFirstUnackedChunkIsDatedWithoutTheDelayOfItsInput(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		publisher := cluster.startPublisher(PublisherOptions{})
		require.NoError(t, publisher.WriteChunk(t.Context(), []byte("a"), time.Second, 0))
		time.Sleep(9 * time.Second)
		cluster.runLocked(func() { cluster.isWithholdingAcks = true })
		for timestamp := 2 * time.Second; timestamp <= 10*time.Second; timestamp += 100 * time.Millisecond {
			require.NoError(t, publisher.WriteChunk(t.Context(), []byte("a"), timestamp, 0))
		}
		publisher.mutex.Lock()
		times := publisher.listWriteTimes()
		publisher.mutex.Unlock()
		cluster.runLocked(func() { cluster.isWithholdingAcks = false })
		require.NoError(t, publisher.End(t.Context()))
		require.Len(t, times, 1)
		require.InDelta(t, 8000, times[0].AgeMilliseconds, 1000)
	})
}
