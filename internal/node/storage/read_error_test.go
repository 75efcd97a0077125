package storage

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

func (f faultFile) Read(data []byte) (int, error) {
	err := f.files.runHook("read", f.path)
	if err != nil {
		return 0, err
	}
	return f.File.Read(data)
}

func openStoreWithRegisterTable(t *testing.T, files *faultFS) *testStore {
	store := openConfiguredStore(t, files, Config{RegisterScrubInterval: time.Minute}, defaultLimits)
	require.NoError(t, <-store.startWrite(testEntry))
	require.NoError(t, store.registers.database.Flush())
	return store
}

func (s *testStore) requireRegister(expected []byte) {
	s.t.Helper()
	value, err := s.Registers().Get(testEntry.Key)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, value)
}

func TestRegistersCountAsCorruptOnlyAfterALastingReadError(t *testing.T) {
	for _, duration := range []time.Duration{defaultLimits.ioErrorTimeout - time.Minute, defaultLimits.ioErrorTimeout + 3*time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			files := newFaultFS()
			store := openStoreWithRegisterTable(t, files)
			files.injectFault("read", "registers/", func() error { return syscall.EIO })
			_, err := store.Registers().Get(testEntry.Key)
			require.ErrorIs(t, err, env.ErrQueueFull)
			require.NotErrorIs(t, err, env.ErrCorrupt)
			time.Sleep(duration)
			files.setHook(nil)
			require.Equal(t, duration > defaultLimits.ioErrorTimeout, store.HasCorruptRegisters())
			if !store.HasCorruptRegisters() {
				store.requireRegister(testEntry.Value)
			}
			require.NoError(t, store.Close())
			openTestStore(t, files).requireRegister(testEntry.Value)
			require.Empty(t, findFiles(t, files, "/data", ".corrupt"))
		})
	}
}

func TestQuarantinedRegistersOutlastLaterFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		require.NoError(t, openStoreWithRegisterTable(t, files).Close())
		for range 2 { // The second time, the empty replacement is unreadable too.
			files.injectFault("read", "/MANIFEST", func() error { return syscall.EIO })
			store := openConfiguredStore(t, files, Config{RestoresRegisters: true}, defaultLimits)
			store.requireRegister(nil)
			require.Error(t, store.VerifyQuarantinedRegisters())
			require.NoError(t, store.Close())
		}
		files.setHook(nil)
		store := openTestStore(t, files)
		require.NoError(t, store.VerifyQuarantinedRegisters())
		openConfiguredStore(t, files.cloneAfterCrash(0, 0), Config{RestoresRegisters: true}, defaultLimits).requireRegister(testEntry.Value)
		require.NoError(t, store.DiscardQuarantinedRegisters())
		require.False(t, store.HasQuarantinedRegisters())
		require.Empty(t, findFiles(t, files, "/data", "registers."))
	})
}
