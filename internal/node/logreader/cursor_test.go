package logreader

import (
	"cmp"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

type readCallback = func([]protocol.Chunk, error)

// newTestTable returns a table whose reads ignore cancellation.
func newTestTable(startRead func(batchKey, readCallback)) *batchTable {
	return newBatchTable(func(key batchKey, _ int, done func(readResult)) func() {
		startRead(key, func(chunks []protocol.Chunk, err error) { done(readResult{chunks: chunks, err: err}) })
		return func() {}
	})
}

// newManualTable returns a table whose reads the test completes.
func newManualTable() (*batchTable, chan readCallback) {
	reads := make(chan readCallback, 1000)
	return newTestTable(func(_ batchKey, done readCallback) { reads <- done }), reads
}

func openCursor(table *batchTable, from protocol.Offset) *Cursor {
	return newCursor(table, batchKey{stream: "news", from: from, end: read.NoEnd})
}

func TestCursorsAtOnePositionShareEachRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, reads := newManualTable()
		for range 1000 {
			cursor := openCursor(table, 0)
			go func() {
				defer cursor.Close()
				for offset := range protocol.Offset(3) {
					chunks, _ := cursor.ReadChunks(t.Context(), nil)
					assert.Equal(t, []protocol.Chunk{protocol.NewChunk(offset, []byte{1})}, chunks)
				}
				_, err := cursor.ReadChunks(t.Context(), nil)
				assert.ErrorIs(t, err, io.EOF)
			}()
		}
		completeOnlyRead := func(chunks []protocol.Chunk, err error) {
			synctest.Wait()
			require.Len(t, reads, 1)
			(<-reads)(chunks, err)
		}
		for offset := range protocol.Offset(3) {
			completeOnlyRead(nil, nil)
			completeOnlyRead([]protocol.Chunk{protocol.NewChunk(offset, []byte{1})}, nil)
		}
		completeOnlyRead(nil, io.EOF)
		synctest.Wait()
		require.Empty(t, table.held)
	})
}

func TestTimeoutAndCancellationLeaveTheSharedReadRunning(t *testing.T) {
	table, reads := newManualTable()
	canceled, remaining := openCursor(table, 0), openCursor(table, 0)
	for _, cursor := range []*Cursor{canceled, remaining} {
		chunks, err := cursor.ReadChunks(t.Context(), time.After(0))
		require.NoError(t, err)
		require.Empty(t, chunks)
	}
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(io.ErrClosedPipe)
	_, err := canceled.ReadChunks(ctx, nil)
	require.ErrorIs(t, err, io.ErrClosedPipe)
	canceled.Close()

	(<-reads)([]protocol.Chunk{protocol.NewChunk(0, []byte{1})}, nil)
	chunks, err := remaining.ReadChunks(t.Context(), nil)
	require.NoError(t, err)
	require.Len(t, chunks, 1)
	require.Empty(t, reads)
}

func TestCursorIgnoresAnEndThatPredatesIt(t *testing.T) {
	table, reads := newManualTable()
	earlier := openCursor(table, 0)
	_, err := earlier.ReadChunks(t.Context(), time.After(0))
	require.NoError(t, err)
	later := openCursor(table, 0)
	(<-reads)(nil, io.EOF)

	go func() { (<-reads)([]protocol.Chunk{protocol.NewChunk(0, []byte{1})}, nil) }()
	_, err = later.ReadChunks(t.Context(), nil)
	require.NoError(t, err)
	_, err = earlier.ReadChunks(t.Context(), nil)
	require.ErrorIs(t, err, io.EOF)
}

func TestSlowReadersHoldBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const liveOffset = 1 << 40
		payload := make([]byte, 2*maxLiveBatchBytes)
		table := newTestTable(func(key batchKey, done readCallback) {
			if key.from == liveOffset {
				done([]protocol.Chunk{protocol.NewChunk(key.from, payload[:1])}, nil)
			} else {
				done([]protocol.Chunk{protocol.NewChunk(key.from, payload)}, nil)
			}
		})
		readChunks := func(cursor *Cursor) []protocol.Chunk {
			chunks, err := cursor.ReadChunks(t.Context(), time.After(time.Second))
			require.NoError(t, err)
			return chunks
		}
		slow := []*Cursor{openCursor(table, 0)}
		for len(readChunks(slow[len(slow)-1])) > 0 {
			require.LessOrEqual(t, len(slow)*len(payload), maxBulkBytes)
			slow = append(slow, openCursor(table, protocol.Offset(len(slow)*len(payload))))
		}
		require.NotEmpty(t, readChunks(openCursor(table, liveOffset)))
		slow[0].Close()
		require.NotEmpty(t, readChunks(slow[len(slow)-1]))
	})
}

func TestStalledReadersDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frame := protocol.NewChunk(0, make([]byte, 25_000))
		table := newBatchTable(func(key batchKey, maxBytes int, done func(readResult)) func() {
			result := readResult{hasBacklog: true}
			for frame.Offset = key.from; int(frame.Offset-key.from) < cmp.Or(maxBytes, maxLiveBatchBytes); frame.Offset = frame.End() {
				result.chunks = append(result.chunks, frame)
			}
			done(result)
			return func() {}
		})
		for index := range protocol.Offset(1500) {
			chunks, err := openCursor(table, index<<30).ReadChunks(t.Context(), time.After(time.Millisecond))
			require.NoError(t, err)
			require.NotEmpty(t, chunks, "reader %d", index)
		}
	})
}

func TestOldBatchDoesNotHideADeletion(t *testing.T) {
	for _, payloadBytes := range []int{1, maxLiveBatchBytes + 1} {
		synctest.Test(t, func(t *testing.T) {
			result := readResult{chunks: []protocol.Chunk{protocol.NewChunk(0, make([]byte, payloadBytes))}}
			table := newTestTable(func(_ batchKey, done readCallback) { done(result.chunks, result.err) })
			earlier := openCursor(table, 0)
			_, err := earlier.ReadChunks(t.Context(), nil)
			require.NoError(t, err)

			result = readResult{err: protocol.Errorf(protocol.CodeNotFound, "the stream was deleted")}
			time.Sleep(maxBatchAge)
			later := openCursor(table, 0)
			_, err = later.ReadChunks(t.Context(), nil)
			require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err))
			earlier.Close()
			later.Close()
			require.Empty(t, table.held)
			require.Zero(t, table.bulkBytes)
		})
	}
}

func TestClosingTheLastCursorCancelsItsRead(t *testing.T) {
	cancelCount := 0
	table := newBatchTable(func(batchKey, int, func(readResult)) func() { return func() { cancelCount++ } })
	cursors := []*Cursor{openCursor(table, 0), openCursor(table, 0)}
	for _, cursor := range cursors {
		require.NoError(t, cursor.WaitForChunks(t.Context(), time.After(0)))
	}
	for expectedCount, cursor := range cursors {
		cursor.Close()
		require.Equal(t, expectedCount, cancelCount)
	}
}

func TestPrefixEndsOnlyAtTheResolvedEnd(t *testing.T) {
	table := newTestTable(func(key batchKey, done readCallback) {
		done([]protocol.Chunk{protocol.NewChunk(key.from, []byte{1})}, nil)
	})
	cursor, ends := newCursor(table, batchKey{stream: "news", end: 1}), make(chan resolvedEnd, 1)
	cursor.resolveEnd = func() <-chan resolvedEnd { return ends }
	requireRead := func(timeout <-chan time.Time, expectedCount int, expectedError error) {
		t.Helper()
		chunks, err := cursor.ReadChunks(t.Context(), timeout)
		require.Equal(t, expectedError, err)
		require.Len(t, chunks, expectedCount)
	}
	require.Equal(t, read.NoEnd, cursor.GetEnd())
	requireRead(nil, 1, nil)
	requireRead(time.After(0), 0, nil)
	ends <- resolvedEnd{err: io.ErrNoProgress}
	requireRead(nil, 0, io.ErrNoProgress)
	ends <- resolvedEnd{end: 2}
	requireRead(nil, 1, nil)
	requireRead(nil, 0, io.EOF)
}

func TestOneTenantCannotTakeAllReadMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payload := make([]byte, protocol.MaxPayloadBytes)
		table := newBatchTable(func(key batchKey, _ int, done func(readResult)) func() {
			// A batch ends at the next multiple of the largest chunk.
			done(readResult{chunks: []protocol.Chunk{{Payload: payload[key.from%protocol.MaxPayloadBytes:]}}, hasBacklog: true})
			return func() {}
		})
		var err error
		for index := protocol.Offset(1); err == nil; index++ {
			startTime := time.Now()
			err = openCursor(table, index*protocol.MaxPayloadBytes-100_000).WaitForChunks(budget.WithTenant(t.Context(), "site"), nil)
			require.True(t, err == nil || time.Since(startTime) < admissionTimeout+time.Second)
		}
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
		require.InDelta(t, maxBulkBytes, table.bulkBytes, 1<<20)
		require.NoError(t, openCursor(table, 0).WaitForChunks(budget.WithTenant(t.Context(), "other"), nil))
	})
}

func TestLiveLogThatSkipsPastTheLimitIsTrimmed(t *testing.T) {
	table := newTestTable(func(_ batchKey, done readCallback) { done([]protocol.Chunk{protocol.NewChunk(100, []byte{1})}, nil) })
	cursor := newCursor(table, batchKey{stream: "news~1", end: read.NoEnd, kind: kindReadLiveLog})
	defer cursor.Close()
	cursor.LimitOffset(100)
	_, err := cursor.ReadChunks(t.Context(), nil)
	require.Equal(t, protocol.CodeOffsetTrimmed, protocol.GetCode(err))
}
