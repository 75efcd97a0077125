package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
)

func TestInputThatWaitsForATakeoverHasTheTimeAtWhichItWasRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		sink := c.openSink(func(error) {})
		c.isolateOwner()
		var readAt time.Time
		c.loop.Run(func() { readAt = c.world.WallTime() })
		require.NoError(t, sink.WriteChunk(media.Chunk{Payload: make([]byte, testChunkBytes)}))
		require.Error(t, sink.Close(nil))
		time.Sleep(20 * time.Second)
		c.reconnectOwner(1 << 30)
		require.EqualValues(t, testChunkBytes, c.endStream())
		require.WithinDuration(t, readAt, time.UnixMilli(c.readRecord().SealedLast.Time), 3*commitPollInterval)
	})
}
