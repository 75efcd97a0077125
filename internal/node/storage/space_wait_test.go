package storage

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRegisterWriteThatWaitsForSpaceIsReported(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	files.injectFault("write", ".log", func() error { return syscall.ENOSPC })
	result := store.startWrite(testEntry)
	require.Eventually(t, func() bool { return store.Chunks().GetHealth().IsWaitingForSpace }, time.Minute, 10*time.Millisecond)
	require.False(t, store.Chunks().GetHealth().Failed)
	files.setHook(nil)
	require.NoError(t, <-result)
	require.Eventually(t, func() bool { return !store.Chunks().GetHealth().IsWaitingForSpace }, time.Minute, 10*time.Millisecond)
}
