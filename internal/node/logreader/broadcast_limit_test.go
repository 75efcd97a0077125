package logreader

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

func TestFollowerOfAnOpenBroadcastStopsBeforeTheNextOne(t *testing.T) {
	const nextSessionStart, nextBroadcastStart = 3, 6
	table := newTestTable(func(key batchKey, done readCallback) {
		chunk := protocol.NewChunk(key.from, []byte{1})
		if key.from == nextSessionStart || key.from == nextBroadcastStart {
			chunk.Flags = protocol.FlagDiscontinuity
		}
		go done([]protocol.Chunk{chunk}, nil)
	})
	for _, test := range []struct {
		from, expectedEnd   protocol.Offset
		expectedLookupCount int
	}{{0, nextBroadcastStart, 3}, {nextBroadcastStart + 1, nextBroadcastStart + 1, 1}} {
		cursor, lookupCount := openCursor(table, test.from), 0
		cursor.LimitBroadcast(func(context.Context) (protocol.Offset, error) {
			if lookupCount++; cursor.GetOffset() < nextBroadcastStart {
				return read.NoEnd, nil
			}
			return nextBroadcastStart, nil
		})
		var err error
		for err == nil && cursor.GetOffset() < 100 {
			_, err = cursor.ReadChunks(t.Context(), nil)
		}
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, test.expectedEnd, cursor.GetOffset())
		require.Equal(t, test.expectedLookupCount, lookupCount)
		cursor.Close()
	}
}
