//go:build unix

package e2e

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/protocol"
)

// writeContinuously commits a keyframe every 10 ms until the test ends.
func (s *timedStream) writeContinuously() {
	var writer errgroup.Group
	ctx, cancel := context.WithCancel(s.t.Context())
	writer.Go(func() (err error) {
		for startedAt := time.Now(); err == nil; time.Sleep(10 * time.Millisecond) {
			err = s.publisher.WriteChunk(ctx, make([]byte, 1000), time.Since(startedAt), protocol.FlagKeyframe)
			if ctx.Err() != nil {
				return nil
			}
		}
		return err
	})
	s.t.Cleanup(func() {
		cancel()
		require.NoError(s.t, writer.Wait())
	})
	s.waitForStream(s.Nodes[3], s.name, func(status protocol.StreamStatus) bool { return status.CommittedOffset > 0 })
}

func TestStartTimeThatIsNotReachedGivesNoBytes(t *testing.T) {
	t.Parallel()
	stream := startCluster(t).startTimedStream("news")
	stream.writeContinuously()
	for range 10 {
		require.Empty(t, stream.fetchPath("/data?start_time=2100-01-01T00:00:00Z"))
	}
}

func TestStartTimeBeforeTheRetainedPartSurvivesTrims(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withPromptRepair(func(settings *config.Node) {
		settings.Retention.MaxStreamSize, settings.Storage.MaxSegmentAge = 64<<10, time.Second
	}))
	cluster.startTimedStream("news").writeContinuously()
	var readers errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, node := range cluster.Nodes {
		readers.Go(func() error {
			for ctx.Err() == nil {
				// Retention may also overtake a reply that has begun, so only the status counts.
				response, err := cluster.HTTPClient.Get(node.URL + "/v1/streams/news/data?start_time=2000-01-01T00:00:00Z&token=" + cluster.Token)
				if err != nil {
					return err
				}
				_ = response.Body.Close()
				if response.StatusCode == http.StatusGone {
					return protocol.Errorf(protocol.CodeOffsetTrimmed, "node %s replied with status 410", node.URL)
				}
			}
			return nil
		})
	}
	var startOffset protocol.Offset
	for range 4 {
		startOffset = cluster.waitForStream(cluster.Nodes[0], "news", func(status protocol.StreamStatus) bool { return status.StartOffset > startOffset }).StartOffset
	}
	cancel()
	require.NoError(t, readers.Wait())
}
