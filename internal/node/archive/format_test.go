package archive

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestIndexKeepsTheTimesOfItsChunks(t *testing.T) {
	const chunkCount = 2*headersPerPage + 10
	for untimedCount, expectedVersion := range map[int]uint32{0: timedVersion, headersPerPage + 5: timedVersion, chunkCount: untimedVersion} {
		headers := make([]protocol.ChunkHeader, chunkCount)
		for index := range headers {
			headers[index] = protocol.ChunkHeader{Offset: protocol.Offset(index), Length: 1}
			if index >= untimedCount {
				headers[index].Time = 1_800_000_000_000 + int64(index)
			}
		}
		encoded := encodeIndex(headers)
		require.Equal(t, expectedVersion, binary.BigEndian.Uint32(encoded[len(magic):]))
		readBlock := func(block byteRange) ([]byte, error) { return verifyBlock(encoded[block.position:][:block.length]) }
		var decoded []protocol.ChunkHeader
		for len(decoded) < chunkCount {
			stored, page, err := lookUpHeaders(readBlock, layout{end: chunkCount}, protocol.Offset(len(decoded)), chunkCount)
			require.NoError(t, err)
			require.EqualValues(t, len(encoded), stored.locatePayload(0, 1).position)
			decoded = append(decoded, page...)
		}
		require.Equal(t, headers, decoded)
	}
}

// encodeIndex returns everything that precedes the payload.
func encodeIndex(headers []protocol.ChunkHeader) []byte {
	format := layout{start: headers[0].Offset, end: headers[len(headers)-1].End(), version: untimedVersion}
	format.addPage(headers)
	var pageOffsets []protocol.Offset
	var pages []byte
	for page := range slices.Chunk(headers, headersPerPage) {
		pageOffsets, pages = append(pageOffsets, page[0].Offset), append(pages, format.encodePage(page)...)
	}
	return append(format.encodeDirectory(pageOffsets), pages...)
}
