package storage

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueStoreOpensWithoutAnyFreeSpace(t *testing.T) {
	knownissue.ExpectFailure(t, "K21", syscall.ENOSPC.Error())
	files, chunks := newFaultFS(), generateChunks(1, 0, 1, 100)
	store := openTestStore(t, files)
	require.NoError(t, <-store.startAppend(newKey("a"), chunks))
	require.NoError(t, store.Close())
	files.injectFault("write", "", func() error { return syscall.ENOSPC })
	openTestStore(t, files).requireChunks(newKey("a"), chunks)
}
