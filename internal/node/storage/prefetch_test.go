package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestPrefetchMergesRecordsAndSkipsUnwrittenBlocks(t *testing.T) {
	newHeader := func(file fileID, position int64, length uint32) recordHeader {
		return recordHeader{ChunkHeader: protocol.ChunkHeader{Length: length}, location: location{file, position}}
	}
	headers := []recordHeader{
		newHeader(1, 5<<10, 100), newHeader(1, 40<<10, 100), newHeader(1, 101<<10, 20<<10), newHeader(1, 261<<10, 100), newHeader(2, 0, 100),
	}
	require.Equal(t, []extent{{0, 64 << 10}, {100 << 10, 124 << 10}, {256 << 10, 288 << 10}}, listExtents(headers, true))
	require.Equal(t, []extent{{0, 64 << 10}, {100 << 10, 124 << 10}, {256 << 10, 264 << 10}}, listExtents(headers, false))
}
