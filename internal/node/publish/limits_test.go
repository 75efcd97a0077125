package publish

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/protocol"
)

// startSlowSenders starts sessions that each announce a chunk of the maximum size and never send it.
func startSlowSenders(t *testing.T, service *Service, count int) (connections []*Connection, reservedCount *atomic.Int32) {
	reservedCount = new(atomic.Int32)
	for range count {
		connection := startStream(t, service, resumingHello, nil).connection
		connections = append(connections, connection)
		go func() {
			_, err := connection.ReserveBuffer(protocol.MaxPayloadBytes)
			if err == nil {
				reservedCount.Add(1)
			}
		}()
		synctest.Wait()
	}
	return connections, reservedCount
}

func countClosed(connections []*Connection) (count int) {
	for _, connection := range connections {
		if connection.ctx.Err() != nil {
			count++
		}
	}
	return count
}

func measureBufferWait(t *testing.T, connection *Connection, byteCount int) time.Duration {
	startTime := time.Now()
	buffer, err := connection.ReserveBuffer(byteCount)
	require.NoError(t, err)
	buffer.Release()
	return time.Since(startTime)
}

func TestSlowSendersCannotHoldBuffersAgainstOtherStreams(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		live := startStream(t, service, newHello, nil)
		(*encoder)(live.connection).UpdateState(ingest.ResumeState{BytesPerSecond: 2_500_000})
		slowSenders, reservedCount := startSlowSenders(t, service, 300)
		require.EqualValues(t, maxBufferBytes/protocol.MaxPayloadBytes, reservedCount.Load())

		require.Zero(t, measureBufferWait(t, live.connection, protocol.MaxPayloadBytes))
		require.Zero(t, measureBufferWait(t, startStream(t, service, resumingHello, nil).connection, 312_000))
		require.Less(t, measureBufferWait(t, startStream(t, service, newHello, nil).connection, 312_000), time.Second)
		require.ErrorContains(t, slowSenders[0].Wait(), "a chunk of 4194304 bytes is incomplete")
	})
}

func TestSlowSenderKeepsItsBufferWithoutContention(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		slowSenders, _ := startSlowSenders(t, service, maxBufferBytes/protocol.MaxPayloadBytes)
		time.Sleep(5 * time.Minute)
		require.Zero(t, countClosed(slowSenders))
	})
}

func TestSendersOfEqualRankGetTheTimeOfOneMegabitPerSecond(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		slowSenders, _ := startSlowSenders(t, service, 20)
		time.Sleep(33 * time.Second)
		require.Zero(t, countClosed(slowSenders))
		time.Sleep(2 * time.Second)
		require.Equal(t, 4, countClosed(slowSenders), "one per waiter")
	})
}

func TestStreamRateIsLimited(t *testing.T) {
	for name, test := range map[string]struct {
		length            uint32
		expectedChunkRate float64
	}{"bytes": {1_000_000, maxStreamBytesPerSecond / 1_000_000}, "chunks": {1, maxStreamChunksPerSecond}} {
		t.Run(name, func(t *testing.T) {
			runWithService(t, func(t *testing.T, service *Service) {
				owner, startTime, chunkCount := startStream(t, service, resumingHello, nil), time.Now(), 0.0
				for ; owner.connection.Write(protocol.Chunk{ChunkHeader: protocol.ChunkHeader{Offset: owner.written, Length: test.length}}) == nil; chunkCount++ {
					service.loop.Run(func() { (*encoder)(owner.connection).Ack(owner.written) })
					if chunkCount > 20*test.expectedChunkRate {
						t.Fatal("the connection is not throttled")
					}
				}
				const burstSeconds = 1
				require.InEpsilon(t, test.expectedChunkRate, chunkCount/(time.Since(startTime).Seconds()+burstSeconds), 0.01)
				require.ErrorIs(t, owner.connection.Wait(), errRateLimit)
			})
		})
	}
}
