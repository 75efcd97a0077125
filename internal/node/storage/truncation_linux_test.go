package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

// allocationTruncatingFS empties a chunk file just before each preallocation.
type allocationTruncatingFS struct{ fileSystem }

type allocationTruncatingFile struct{ writableFile }

func (f allocationTruncatingFS) OpenWritable(path string, isDirect bool) (writableFile, error) {
	file, err := f.fileSystem.OpenWritable(path, isDirect)
	return allocationTruncatingFile{file}, err
}

func (f allocationTruncatingFile) Allocate(position, length int64) error {
	err := f.Truncate(0)
	if err != nil {
		return err
	}
	return f.writableFile.Allocate(position, length)
}

// The file has its expected size, so only a read can show the loss.
func TestTruncationDuringAPreallocationIsFoundByARead(t *testing.T) {
	store := openConfiguredStore(t, allocationTruncatingFS{realFiles}, Config{Directory: t.TempDir(), BufferedIO: true}, defaultLimits)
	require.NoError(t, <-store.startAppend(newKey("lost"), generateChunks(1, 0, 1, 100)))
	require.NoError(t, <-store.startAppend(newKey("concurrent"), generateChunks(1, 0, 1, 2*minPreallocationBytes)))
	_, err := store.readFrom(newKey("lost"), 0)
	require.ErrorIs(t, err, env.ErrCorrupt)
	require.Zero(t, store.findEnd(newKey("lost"), 0, false))
}
