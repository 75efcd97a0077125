package storage

import (
	"bytes"
	"encoding/hex"
	"io"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

var testMarker = recordMarker{0xb1, 0xb2, 0xb3, 0xb4, 0xb5, 0xb6, 0xb7, 0xb8}

const testFileID = fileID(1 << generationBits)

func appendTestRecord(data []byte, chunk protocol.Chunk) []byte {
	return testMarker.appendRecord(data, recordHeader{chunk.ChunkHeader, newKey("a"), location{testFileID, int64(len(data))}}, 0, chunk.Payload)
}

func scanIntactChunks(t *testing.T, file io.ReaderAt, fileBytes int) (chunks []protocol.Chunk) {
	window := newFileWindow(file, 0, int64(fileBytes))
	require.NoError(t, testMarker.scanRecords(testFileID, window, func(scanned scannedRecord) error {
		if payload := scanned.decodePayload(scanned.data); payload != nil {
			chunks = append(chunks, protocol.Chunk{ChunkHeader: scanned.ChunkHeader, Payload: slices.Clone(payload)})
		}
		return nil
	}))
	return chunks
}

func TestRecordEncodingIsStable(t *testing.T) {
	const expected = "b1b2b3b4b5b6b7b8" + "a00a845e" + "3779b100" + "00000000" + "00000000000000030000000000000001" +
		"00000000000000050000000000000000000000000000000000000002da06ef2c0000000000000000" + "0161" + "7879"
	require.Equal(t, expected, hex.EncodeToString(appendTestRecord(nil, protocol.NewChunk(5, []byte("xy")))))
}

func TestScanIgnoresRecordAtAnotherLocation(t *testing.T) {
	chunks := generateChunks(1, 0, 1, 10)
	data := bytes.Repeat(appendTestRecord(nil, chunks[0]), 2)
	requireEqualChunks(t, chunks, scanIntactChunks(t, bytes.NewReader(data), len(data)))
}

func TestScanFindsMarkerAcrossWindows(t *testing.T) {
	t.Parallel()
	chunks := generateChunks(1, 0, 1, 10)
	for overlapBytes := range markerBytes + 1 {
		data := appendTestRecord(make([]byte, scanWindowBytes-overlapBytes, scanWindowBytes+blockBytes), chunks[0])
		requireEqualChunks(t, chunks, scanIntactChunks(t, bytes.NewReader(data), len(data)))
	}
}

// badBlockReader fails every read that overlaps the block at badPosition.
type badBlockReader struct {
	io.ReaderAt
	badPosition int64
}

func (r badBlockReader) ReadAt(data []byte, position int64) (int, error) {
	if position < r.badPosition+blockBytes && r.badPosition < position+int64(len(data)) {
		return 0, syscall.EIO
	}
	return r.ReaderAt.ReadAt(data, position)
}

func TestUnreadableBlockCostsOnlyItsRecord(t *testing.T) {
	var data []byte
	chunks := generateChunks(1, 0, 5, 20_000)
	for _, chunk := range chunks {
		data = appendTestRecord(data, chunk)
	}
	requireEqualChunks(t, slices.Delete(chunks, 1, 2), scanIntactChunks(t, badBlockReader{bytes.NewReader(data), 6 * blockBytes}, len(data)))
}

func FuzzScanRecords(f *testing.F) {
	chunks := generateChunks(1, 0, 2, 10)
	f.Add(appendTestRecord(nil, chunks[0]))
	f.Add(bytes.Repeat(testMarker[:], 20))
	f.Fuzz(func(t *testing.T, prefix []byte) {
		for _, chunk := range scanIntactChunks(t, bytes.NewReader(prefix), len(prefix)) {
			require.NoError(t, chunk.Verify())
		}
		// Damage never hides a record in a later block.
		data := appendTestRecord(slices.Concat(prefix, zeroBlock[:]), chunks[1])
		require.Contains(t, scanIntactChunks(t, bytes.NewReader(data), len(data)), chunks[1])
	})
}

func FuzzDecodeIndexEntry(f *testing.F) {
	header := recordHeader{generateChunks(1, 9, 1, 10)[0].ChunkHeader, newKey("a"), location{testFileID, 77}}
	f.Add(appendEntryKey(nil, header), protocol.AppendChunkHeader(nil, header.ChunkHeader)[offsetBytes:])
	f.Fuzz(func(t *testing.T, entryKey, value []byte) {
		key, keyErr := decodeEntrySegment(entryKey)
		header, err := decodeEntry(key, entryKey, value)
		if err == nil && keyErr == nil {
			require.Equal(t, entryKey[1:], appendEntryKey(nil, header)[1:])
			require.Equal(t, value, protocol.AppendChunkHeader(nil, header.ChunkHeader)[offsetBytes:])
		}
	})
}
