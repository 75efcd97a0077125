package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// allocationTruncatingFS empties a chunk file just before each preallocation.
type allocationTruncatingFS struct{ fileSystem }

type allocationTruncatingFile struct{ writableFile }

func (f allocationTruncatingFS) OpenWritable(path string, isDirect bool) (writableFile, error) {
	file, err := f.fileSystem.OpenWritable(path, isDirect)
	return allocationTruncatingFile{file}, err
}

func (f allocationTruncatingFile) Allocate(position, length int64) error {
	if err := f.Truncate(0); err != nil {
		return err
	}
	return f.writableFile.Allocate(position, length)
}

func TestKnownIssueTruncationDuringAPreallocationIsFoundOnlyByARead(t *testing.T) {
	const message = "the lost chunk is reported as stored"
	knownissue.ExpectFailure(t, "K272", message)
	store := openConfiguredStore(t, allocationTruncatingFS{realFiles}, Config{Directory: t.TempDir(), BufferedIO: true}, defaultLimits)
	require.NoError(t, <-store.startAppend(newKey("lost"), generateChunks(1, 0, 1, 100)))
	require.NoError(t, <-store.startAppend(newKey("concurrent"), generateChunks(1, 0, 1, 2*minPreallocationBytes)))
	require.Eventually(t, func() bool { return store.findEnd(newKey("lost"), 0, false) == 0 }, 5*time.Second, 10*time.Millisecond, message)
}
