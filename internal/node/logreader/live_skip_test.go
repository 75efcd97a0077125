package logreader

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// The test stream has 2 Mbps, frames of two chunks, and a GOP of 2 s.
const (
	liveChunkBytes, liveChunkInterval = 5000, 20 * time.Millisecond
	liveChunksPerGOP, maxBatchChunks  = 100, 200
	lookupTime                        = 100 * time.Millisecond
)

// liveLog commits each chunk publisherDelay after its Time.
type liveLog struct {
	startedAt      time.Time
	publisherDelay time.Duration
	startOffset    protocol.Offset
}

func (l *liveLog) countChunks() int { return int(time.Since(l.startedAt) / liveChunkInterval) }

func (l *liveLog) readChunks(key batchKey, done readCallback) {
	if key.from < l.startOffset {
		done(nil, protocol.Errorf(protocol.CodeOffsetTrimmed, "offset %d is trimmed", key.from))
		return
	}
	first := int(key.from / liveChunkBytes)
	time.AfterFunc(time.Until(l.startedAt.Add(time.Duration(first+1)*liveChunkInterval)), func() {
		var chunks []protocol.Chunk
		for index := first; index < min(l.countChunks(), first+maxBatchChunks); index++ {
			chunk := protocol.NewChunk(protocol.Offset(index*liveChunkBytes), make([]byte, liveChunkBytes))
			chunk.Timestamp = time.Duration(1+index/2) * 2 * liveChunkInterval
			chunk.Time = l.startedAt.Add(time.Duration(index)*liveChunkInterval - l.publisherDelay).UnixMilli()
			if index%liveChunksPerGOP == 0 {
				chunk.Flags = protocol.FlagKeyframe
			}
			chunks = append(chunks, chunk)
		}
		done(chunks, nil)
	})
}

func (l *liveLog) openCursor(from protocol.Offset) *Cursor {
	cursor := newCursor(newTestTable(l.readChunks), batchKey{stream: "news", from: from, end: read.NoEnd, kind: kindFollowLive})
	cursor.skipper = &liveSkipper{findStart: func(done func(read.Position)) {
		time.AfterFunc(lookupTime, func() {
			done(read.Position{Offset: protocol.Offset((l.countChunks() - 1) / liveChunksPerGOP * liveChunksPerGOP * liveChunkBytes)})
		})
	}}
	return cursor
}

// followLiveLog takes chunkTime for each chunk, for a minute. It checks that each skip goes from a frame's end to a keyframe.
func followLiveLog(t *testing.T, cursor *Cursor, chunkTime time.Duration) (skipCount int, delays []time.Duration) {
	defer cursor.Close()
	end := cursor.GetOffset()
	for startedAt := time.Now(); time.Since(startedAt) < time.Minute; {
		chunks, err := cursor.ReadChunks(t.Context(), nil)
		require.NoError(t, err)
		for _, chunk := range chunks {
			if chunk.Offset != end {
				require.Greater(t, chunk.Offset, end)
				require.Equal(t, protocol.FlagKeyframe|protocol.FlagDiscontinuity, chunk.Flags)
				require.Zero(t, end%(2*liveChunkBytes))
				skipCount++
			}
			time.Sleep(chunkTime)
			end, delays = chunk.End(), append(delays, time.Since(time.UnixMilli(chunk.Time)))
		}
	}
	time.Sleep(lookupTime)
	return skipCount, delays
}

func TestSlowLiveCursorSkipsFromTheEndOfAFrameToARecentKeyframe(t *testing.T) {
	for _, chunkTime := range []time.Duration{23 * time.Millisecond, 31 * time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			cursor := (&liveLog{startedAt: time.Now()}).openCursor(0)
			cursor.SkipWhenLate()
			_, delays := followLiveLog(t, cursor, chunkTime)
			for _, delay := range delays {
				require.Less(t, delay, protocol.MaxLiveDelay+liveChunksPerGOP*liveChunkInterval, "chunk_time=%v", chunkTime)
			}
		})
	}
}

func TestReconnectedLiveCursorSkipsTheOutageWithinHalfASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cursor := (&liveLog{startedAt: time.Now().Add(-15 * time.Second)}).openCursor(liveChunkBytes)
		cursor.SkipWhenLate()
		skipCount, delays := followLiveLog(t, cursor, 16*time.Millisecond)
		require.Equal(t, 1, skipCount)
		require.Less(t, delays[30], protocol.MaxLiveDelay)
	})
}

func TestLiveCursorThatKeepsUpWithALatePublisherSkipsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cursor := (&liveLog{startedAt: time.Now(), publisherDelay: 10 * time.Second}).openCursor(0)
		cursor.SkipWhenLate()
		time.Sleep(150 * time.Millisecond)
		skipCount, _ := followLiveLog(t, cursor, liveChunkInterval)
		require.Zero(t, skipCount)
	})
}

func TestLiveCursorSkipsWhatRetentionHasRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &liveLog{startedAt: time.Now().Add(-15 * time.Second), startOffset: liveChunkBytes}
		skipCount, delays := followLiveLog(t, log.openCursor(0), 0)
		require.Equal(t, 1, skipCount)
		require.Less(t, delays[0], protocol.MaxLiveDelay)
	})
}
