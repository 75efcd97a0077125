package client

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

const queueChunkInterval, queueChunksPerGOP = 20 * time.Millisecond, 100

// startLiveQueue receives a minute of frames of two chunks, in real time. The offset of a chunk is its index.
func startLiveQueue() *liveQueue {
	index := -1
	return newLiveQueue(func() (protocol.Chunk, error) {
		index++
		if time.Duration(index)*queueChunkInterval >= time.Minute {
			return protocol.Chunk{}, io.EOF
		}
		time.Sleep(queueChunkInterval)
		chunk := protocol.NewChunk(protocol.Offset(index), []byte{0})
		chunk.Timestamp = time.Duration(1 + index/2)
		if index%queueChunksPerGOP == 0 {
			chunk.Flags = protocol.FlagKeyframe
		}
		return chunk, nil
	})
}

func TestStalledLiveConsumerFinishesItsFrameAndSkipsToTheLatestKeyframe(t *testing.T) {
	for stall, expectedOffsets := range map[time.Duration][]protocol.Offset{2900 * time.Millisecond: {1, 2, 3}, 9 * time.Second: {1, 400, 401}} {
		synctest.Test(t, func(t *testing.T) {
			queue := startLiveQueue()
			previous, err := queue.takeChunk(t.Context())
			require.NoError(t, err)
			time.Sleep(stall)
			var offsets []protocol.Offset
			for chunk, err := queue.takeChunk(t.Context()); err == nil; chunk, err = queue.takeChunk(t.Context()) {
				require.Equal(t, chunk.Offset != previous.End(), chunk.Flags&protocol.FlagDiscontinuity != 0)
				previous, offsets = chunk, append(offsets, chunk.Offset)
				time.Sleep(queueChunkInterval)
			}
			require.Equal(t, expectedOffsets, offsets[:3])
			require.Len(t, offsets, int(previous.End()-expectedOffsets[1])+1)
		})
	}
}

func TestLiveQueueIsBoundedAndRetriesOnlyAfterItsErrorIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkCount = 2 * maxLiveQueueBytes / protocol.MaxPayloadBytes
		callCount, payload := 0, make([]byte, protocol.MaxPayloadBytes)
		queue := newLiveQueue(func() (protocol.Chunk, error) {
			callCount++
			if callCount > chunkCount {
				return protocol.Chunk{}, context.DeadlineExceeded
			}
			return protocol.Chunk{Payload: payload}, nil
		})
		for takenCount := 1; takenCount <= chunkCount+2; takenCount++ {
			_, err := queue.takeChunk(t.Context())
			require.Equal(t, takenCount > chunkCount, err != nil)
			synctest.Wait()
			require.LessOrEqual(t, callCount, min(takenCount+chunkCount/2, max(takenCount, chunkCount+1)))
		}
	})
}
