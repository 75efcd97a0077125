package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

func TestContractRegisterQueryIncludesUnsyncedWritesAndReportsFailures(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		scanAll := func() ([]env.KeyValue, error) {
			return awaitResult(s, func(_ env.ChunkStore, store env.RegisterStore, done func([]env.KeyValue, error)) {
				var entries []env.KeyValue
				store.Query(func(reader env.RegisterReader) (err error) {
					entries, err = reader.Scan("", "z", 9)
					return err
				}, func(err error) { done(entries, err) })
			})
		}
		require.NoError(t, s.writeRegisters(newEntry("a"), newEntry("c")))
		s.setSyncLatency(time.Minute)
		require.ErrorIs(t, s.writeRegisters(newEntry("b"), env.KeyValue{Key: "c"}), errPending)
		entries, err := scanAll()
		require.NoError(t, err)
		require.Equal(t, []env.KeyValue{newEntry("a"), newEntry("b")}, entries)

		s.setSyncLatency(0)
		s.advanceTime(time.Minute)
		s.failSyncs()
		require.ErrorIs(t, s.writeRegisters(newEntry("d")), env.ErrDiskFailed)
		_, err = scanAll()
		require.ErrorIs(t, err, env.ErrDiskFailed)
	})
}
