package logreader

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

const (
	roundTrip = 100 * time.Millisecond
	partBytes = 1 << 20
)

var zeroPayload = make([]byte, protocol.MaxPayloadBytes)

// remoteLog is a batchSource whose reads take roundTrip.
type remoteLog struct {
	chunks         []protocol.Chunk
	end            protocol.Offset
	shouldFailPart func() bool
}

func newRemoteLog(chunkCount int, getChunkBytes func() int) *remoteLog {
	log := &remoteLog{shouldFailPart: func() bool { return false }}
	for range chunkCount {
		chunk := protocol.NewChunk(log.end, zeroPayload[:getChunkBytes()])
		log.chunks, log.end = append(log.chunks, chunk), chunk.End()
	}
	return log
}

func (l *remoteLog) startRead(key batchKey, done func(readResult)) {
	result := readResult{readAheadEnd: l.end, chunks: slices.DeleteFunc(slices.Clone(l.chunks), func(chunk protocol.Chunk) bool {
		return chunk.End() <= key.from || chunk.Offset >= min(key.end, key.from+partBytes)
	})}
	if key.isPart && l.shouldFailPart() {
		result = readResult{err: io.ErrUnexpectedEOF}
	}
	time.AfterFunc(roundTrip, func() { done(result) })
}

func (*remoteLog) splitRange(_ string, from, end protocol.Offset, maxCount int) (ends []protocol.Offset) {
	for from < end && len(ends) < maxCount {
		from = min(end, from-from%partBytes+partBytes)
		ends = append(ends, from)
	}
	return ends
}

// readUntil checks that the cursor returns each chunk below end once, in order.
func readUntil(t *testing.T, cursor *Cursor, end protocol.Offset, batchInterval time.Duration) {
	for expected := cursor.GetOffset(); expected < end; time.Sleep(batchInterval) {
		chunks, err := cursor.ReadChunks(t.Context(), nil)
		require.NoError(t, err)
		for _, chunk := range chunks {
			require.Equal(t, expected, chunk.Offset)
			expected = chunk.End()
		}
	}
}

func TestWindowFollowsTheRateOfTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cursor, startTime := openCursor(newBatchTable(newRemoteLog(500, func() int { return partBytes })), 0), time.Now()
		readUntil(t, cursor, 320*partBytes, 0)
		require.LessOrEqual(t, time.Since(startTime), 14*roundTrip)
		readUntil(t, cursor, 400*partBytes, time.Second)
		require.Less(t, len(cursor.readAhead.parts), minWindowParts)
	})
}

func TestStalledCursorsHoldBoundedPartsAndBlockNoReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newBatchTable(newRemoteLog(500, func() int { return partBytes }))
		var cursors []*Cursor
		for index := range protocol.Offset(5) {
			cursors = append(cursors, openCursor(table, index*100*partBytes))
			readUntil(t, cursors[index], (index*100+50)*partBytes, 0)
		}
		require.LessOrEqual(t, len(table.held), maxNodeParts+len(cursors))
		for _, cursor := range cursors {
			cursor.Close()
		}
		require.Empty(t, table.held)
		require.True(t, table.partBudget.TryAcquire(maxNodeParts))
	})
}

func TestFailedAndOversizedPartsAreReadOnDemand(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			log := newRemoteLog(500, func() int { return 1 + random.IntN(protocol.MaxPayloadBytes>>random.IntN(8)) })
			log.shouldFailPart = func() bool { return random.IntN(5) == 0 }
			readUntil(t, openCursor(newBatchTable(log), 0), log.end, 0)
		})
	}
}
