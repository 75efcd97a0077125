package logreader

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

type readCallback = func([]protocol.Chunk, error)

// onDemandSource is a batchSource without read-ahead.
type onDemandSource func(batchKey, readCallback)

func (read onDemandSource) startRead(key batchKey, done func(readResult)) {
	read(key, func(chunks []protocol.Chunk, err error) { done(readResult{chunks: chunks, err: err}) })
}

func (onDemandSource) splitRange(string, protocol.Offset, protocol.Offset, int) []protocol.Offset {
	return nil
}

// newManualTable returns a table whose reads the test completes.
func newManualTable() (*batchTable, chan readCallback) {
	reads := make(chan readCallback, 1000)
	return newBatchTable(onDemandSource(func(_ batchKey, done readCallback) { reads <- done })), reads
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
	const liveOffset = 1 << 40
	payload := make([]byte, 2*maxSmallBatchBytes)
	table := newBatchTable(onDemandSource(func(key batchKey, done readCallback) {
		if key.from == liveOffset {
			done([]protocol.Chunk{protocol.NewChunk(key.from, payload[:1])}, nil)
		} else {
			done([]protocol.Chunk{protocol.NewChunk(key.from, payload)}, nil)
		}
	}))
	readAt := func(from protocol.Offset, expected protocol.Code) *Cursor {
		cursor := openCursor(table, from)
		_, err := cursor.ReadChunks(t.Context(), nil)
		require.Equal(t, expected, protocol.GetCode(err))
		return cursor
	}
	var slow *Cursor
	for index := range maxLargeBytes / len(payload) {
		slow = readAt(protocol.Offset(index*len(payload)), "")
	}
	readAt(maxLargeBytes, protocol.CodeOverloaded)
	readAt(liveOffset, "")
	slow.Close()
	readAt(maxLargeBytes, "")
}

func TestOldBatchDoesNotHideADeletion(t *testing.T) {
	for _, payloadBytes := range []int{1, maxSmallBatchBytes + 1} {
		synctest.Test(t, func(t *testing.T) {
			result := readResult{chunks: []protocol.Chunk{protocol.NewChunk(0, make([]byte, payloadBytes))}}
			table := newBatchTable(onDemandSource(func(_ batchKey, done readCallback) { done(result.chunks, result.err) }))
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
			require.Zero(t, table.largeBytes)
		})
	}
}
