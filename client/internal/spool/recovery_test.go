package spool

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

var unsyncedFileSystem = FileSystem{os.OpenFile, os.Rename, os.Remove, func(*os.File) error { return nil }, WriteAtIndex}

// createSpool returns a spool directory whose only chunk file has the given content.
func createSpool(t testing.TB, content []byte) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, ManifestFileName), []byte(`{"version": 1, "stream": "news"}`), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "00000000000000000000.chunks"), content, 0o600))
	return directory
}

func encodeTwoRecords() (first, second []byte) {
	return encodeRecord(chunkRecord{Chunk: protocol.NewChunk(0, []byte("abc"))}), encodeRecord(chunkRecord{Chunk: protocol.NewChunk(3, []byte("defg"))})
}

func TestSpoolDropsATornLastRecord(t *testing.T) {
	t.Parallel()
	first, second := encodeTwoRecords()
	for _, tail := range [][]byte{second[:1], second[:recordHeaderBytes], second[:len(second)-1], make([]byte, 4096)} {
		spool, err := openSpool(OSFileSystem, createSpool(t, slices.Concat(first, tail)), "news")
		require.NoError(t, err)
		require.EqualValues(t, 3, spool.end)
		expected := protocol.NewChunk(3, []byte("x"))
		require.NoError(t, spool.AppendChunk(expected))
		chunk, err := spool.ReadChunk(3)
		require.NoError(t, err)
		require.Equal(t, expected, chunk)
		require.NoError(t, spool.Close(false))
	}
}

func TestSpoolReportsCorruptionBeforeTheLastRecord(t *testing.T) {
	t.Parallel()
	first, second := encodeTwoRecords()
	for index := range first {
		content := slices.Concat(first, second)
		content[index] ^= 1
		spool, err := openSpool(unsyncedFileSystem, createSpool(t, content), "news")
		require.NoError(t, err)
		_, err = spool.ReadChunk(0)
		require.ErrorIs(t, err, ErrDamaged, "index=%d", index)
		chunk, err := spool.ReadChunk(3)
		require.NoError(t, err)
		require.Equal(t, "defg", string(chunk.Payload))
		require.NoError(t, spool.Close(false))
	}
}

func TestSpoolRefusesAnotherStreamVersionOrProcess(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	directory := createSpool(t, nil)
	_, err := openSpool(OSFileSystem, directory, "sports")
	require.ErrorContains(t, err, `stream "news"`)

	spool, err := openSpool(OSFileSystem, directory, "news")
	require.NoError(t, err)
	_, err = openSpool(OSFileSystem, directory, "news")
	require.ErrorContains(t, err, "only one publisher")
	require.NoError(t, spool.Close(false))

	require.NoError(t, os.WriteFile(filepath.Join(directory, ManifestFileName), []byte(`{"version": 5}`), 0o600))
	_, err = openSpool(OSFileSystem, directory, "news")
	require.ErrorContains(t, err, "version 5")
}

func FuzzSpoolRecovery(f *testing.F) {
	first, second := encodeTwoRecords()
	f.Add(slices.Concat(first, second))
	f.Add(slices.Concat(first, second[:20]))
	f.Fuzz(func(t *testing.T, content []byte) {
		spool, err := openSpool(unsyncedFileSystem, createSpool(t, content), "news")
		require.NoError(t, err)
		var prefix []byte
		for start, index := Position(0), 0; start < spool.end; {
			chunk, err := spool.ReadChunk(start)
			if err != nil {
				require.ErrorIs(t, err, ErrDamaged)
				break
			}
			record, err := readRecord(bytes.NewReader(content[index:]), start)
			require.NoError(t, err)
			headerBytes := record.CountEncodedBytes() + checksumBytes
			require.Equal(t, content[index+headerBytes:][:chunk.Length], chunk.Payload)
			prefix, start, index = append(prefix, chunk.Payload...), chunk.End(), index+headerBytes+len(chunk.Payload)
		}
		export, err := spool.ExportAndClose()
		require.NoError(t, err)
		require.Equal(t, len(prefix) < int(spool.end), export.LostBytes > 0)
		var exported []byte
		if paths, _ := filepath.Glob(filepath.Join(spool.directory, "unacked-0-*")); len(paths) > 0 {
			exported, err = os.ReadFile(paths[0])
			require.NoError(t, err)
		}
		require.Equal(t, string(prefix), string(exported))
	})
}

// A power loss may keep any subset of the records that one sync would have covered.
func TestHoleAmongUnsyncedRecordsIsATornWrite(t *testing.T) {
	t.Parallel()
	first, second := encodeTwoRecords()
	third := encodeRecord(chunkRecord{protocol.NewChunk(7, []byte("h")), 4})
	spool, err := openSpool(unsyncedFileSystem, createSpool(t, slices.Concat(first, make([]byte, len(second)), third)), "news")
	require.NoError(t, err)
	require.EqualValues(t, 3, spool.end)
	require.NoError(t, spool.Close(false))
}

func TestScanFindsARecordAfterCorruptOnesOfBothSizes(t *testing.T) {
	t.Parallel()
	for timedCount := range Position(15) {
		for untimedCount := range Position(3) {
			recordCount := timedCount + untimedCount
			skippedBytes := recordCount + timedCount*MaxRecordHeaderBytes + untimedCount*recordHeaderBytes
			require.True(t, isPossibleRecordStart(recordCount, skippedBytes))
			require.False(t, isPossibleRecordStart(recordCount, skippedBytes+1))
		}
	}
}
