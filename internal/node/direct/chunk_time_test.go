package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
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

// writeInRealTime offers 8 s of input at 6 Mbps. It returns the cluster's time at which the last chunk was offered.
func (c *simulatedCluster) writeInRealTime(sink media.Sink) (byteCount int, lastTime time.Time) {
	const interval, chunkCount, chunkBytes = 100 * time.Millisecond, 80, 75_000
	c.loop.Run(func() { lastTime = c.world.WallTime().Add((chunkCount - 1) * interval) })
	for index, origin := 0, time.Now(); index < chunkCount; index++ {
		time.Sleep(time.Until(origin.Add(time.Duration(index) * interval)))
		require.NoError(c.t, sink.WriteChunk(media.Chunk{Payload: make([]byte, chunkBytes)}))
	}
	return chunkCount * chunkBytes, lastTime
}

// The shorter outage ends within resumeTimeout, and the longer one detaches the session.
func TestInputDuringALeaseRetryHasTheTimeOfItsArrival(t *testing.T) {
	for _, outage := range []time.Duration{9 * time.Second, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := startSimulatedCluster(t)
			sink := c.openSink(func(error) {})
			c.isolateOwner()
			time.AfterFunc(outage, func() { c.reconnectOwner(1 << 30) })
			byteCount, expectedTime := c.writeInRealTime(sink)
			require.Equal(t, outage > resumeTimeout, protocol.GetCode(sink.Close(nil)) == protocol.CodeNoQuorum)
			time.Sleep(outage)
			require.EqualValues(t, byteCount, c.endStream())
			require.WithinDuration(t, expectedTime, time.UnixMilli(c.readRecord().SealedLast.Time), 3*commitPollInterval)
		})
	}
}

func TestKnownIssueInputBehindAFullWindowHasTheTimeOfItsArrival(t *testing.T) {
	const message = "the time of the last chunk"
	knownissue.ExpectFailure(t, "K803", message)
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		sink := c.openSink(func(error) {})
		c.reconnectOwner(slowLinkBytesPerSecond)
		byteCount, expectedTime := c.writeInRealTime(sink)
		require.NoError(t, sink.Close(nil))
		require.EqualValues(t, byteCount, c.endStream())
		require.WithinDuration(t, expectedTime, time.UnixMilli(c.readRecord().SealedLast.Time), 5*time.Second, message)
	})
}

// A takeover or an end would otherwise take the session for one that has committed its input.
func TestProbeCountsNoWaitForInputDuringALeaseRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		s := c.openSink(func(error) {}).(*session)
		getWait := func() time.Duration {
			return s.answerProbe(&directinput.Probe{CanWait: true}, s.request, nil).InputWait
		}
		c.isolateOwner()
		require.NoError(t, s.WriteChunk(media.Chunk{Payload: make([]byte, testChunkBytes)}))
		<-s.connection.Done()
		require.NoError(t, s.WriteChunk(media.Chunk{Payload: make([]byte, testChunkBytes)}))
		s.request.InputWait.SetRunning(true)
		time.Sleep(commitPollInterval)
		require.Zero(t, getWait())
		c.reconnectOwner(1 << 30)
		s.waitForRetry()
		require.Zero(t, getWait())
		time.Sleep(commitPollInterval)
		require.Equal(t, commitPollInterval, getWait())
		require.NoError(t, s.Close(nil))
		require.EqualValues(t, 2*testChunkBytes, c.endStream())
	})
}
