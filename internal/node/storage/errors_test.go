package storage

import (
	"math"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

func TestDamageIsReportedAsCorruption(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.EILSEQ, syscall.ENODATA, syscall.ENOENT, syscall.ESTALE} {
		checkDamageIsRepairable(t, errno)
	}
}

func checkDamageIsRepairable(t *testing.T, errno syscall.Errno) {
	for _, operation := range []string{"open", "read"} {
		files := newFaultFS()
		store, key, chunks := openTestStore(t, files), newKey("a"), generateChunks(1, 0, 1, int(testLimits.fileBytes))
		require.NoError(t, <-store.startAppend(key, chunks))
		files.injectFault(operation, findFiles(t, files, "/data", chunkFileSuffix)[0], func() error { return errno })

		end, err := store.tryFindEnd(key)
		require.Zero(t, end, "%s: %v", operation, errno)
		if errno == syscall.ENOENT {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, env.ErrPersistentReadError)
		}
		_, err = store.readFrom(key, 0)
		require.ErrorIs(t, err, env.ErrCorrupt)
		require.NoError(t, <-store.startAppend(key, chunks))
		store.requireChunks(key, chunks)
	}
}

func TestResourceShortageDisablesNothing(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		synctest.Test(t, func(t *testing.T) {
			files := newFaultFS()
			store, key, chunks := openTestStore(t, files), newKey("a"), generateChunks(1, 0, 2, int(testLimits.fileBytes))
			require.NoError(t, <-store.startAppend(key, chunks[:1]))
			require.NoError(t, <-store.startWrite(testEntry))
			require.NoError(t, store.registers.database.Flush())

			files.setHook(func(operation, _ string) error {
				if operation == "open" || operation == "create" {
					return errno
				}
				return nil
			})
			_, err := store.Registers().Get(testEntry.Key)
			require.ErrorIs(t, err, env.ErrQueueFull)
			_, err = store.Registers().Scan("", "\xff", math.MaxInt)
			require.ErrorIs(t, err, env.ErrQueueFull)
			_, err = store.readFrom(key, 0)
			require.ErrorIs(t, err, env.ErrQueueFull)
			_, err = host.Await(t.Context(), store.loop, func(done func(protocol.Offset, error)) { store.Chunks().FindEnd(key, 0, true, done) })
			require.ErrorIs(t, err, env.ErrQueueFull)
			appended := store.startAppend(key, chunks[1:]) // It needs a new file.
			time.Sleep(time.Second)

			files.setHook(nil)
			require.ErrorIs(t, <-appended, env.ErrQueueFull)
			require.NoError(t, <-store.startAppend(key, chunks[1:]))
			store.requireChunks(key, chunks)
			value, err := store.Registers().Get(testEntry.Key)
			require.NoError(t, err)
			require.Equal(t, testEntry.Value, value)
			require.NoError(t, <-store.startWrite(testEntry))
			require.Zero(t, store.readMetric("baton_disk_corruptions_total"))
		})
	}
}

func TestIndexRebuildWaitsForFileDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		store, chunks := openTestStore(t, files), generateChunks(1, 0, 1, 100)
		require.NoError(t, <-store.startAppend(newKey("a"), chunks))
		files.injectFault("create", "index.corrupt", func() error { return syscall.EMFILE })
		store.chunks.reclaimer.requestRebuild()
		time.Sleep(time.Second)
		files.setHook(nil)
		store.requireChunks(newKey("a"), chunks)
		require.False(t, store.Chunks().GetHealth().Failed)
	})
}
