//go:build unix

package spool

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClosedSpoolReopensWhileAForkedChildHasItsDescriptors(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for range 2 {
		spool, err := openSpool(unsyncedFileSystem, directory, "news")
		require.NoError(t, err)
		inherited, err := syscall.Dup(int(spool.lockFile.Fd()))
		require.NoError(t, err)
		t.Cleanup(func() { _ = syscall.Close(inherited) })
		require.NoError(t, spool.Close(false))
	}
}
