package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

func TestMergeIsOrderIndependent(t *testing.T) {
	var states []register
	for promised := range protocol.Epoch(3) {
		for promisedTo := range uint64(3) {
			for accepted := range promised + 1 {
				states = append(states, register{Promised: promised, PromisedTo: promisedTo, Revision: record.Revision{Epoch: accepted}, Value: []byte{byte(accepted)}})
			}
		}
	}
	for _, a := range states {
		require.Equal(t, a, a.merge(a))
		for _, b := range states {
			require.Equal(t, a.merge(b), b.merge(a))
			for _, c := range states {
				require.Equal(t, a.merge(b).merge(c), a.merge(b.merge(c)))
			}
		}
	}
}

func FuzzStoredEntryRoundTrips(f *testing.F) {
	f.Add(newRecordID(testStream).formatKey(300), register{Promised: 2, Value: []byte{1}}.encode())
	f.Add("3", []byte{})
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		if shardIndex, id, isRegister := parseRegisterKey(key); isRegister {
			formatted := id.formatKey(shardIndex)
			require.Equal(t, key[:shardKeyBytes]+key[bucketKeyBytes:], formatted[:shardKeyBytes]+formatted[bucketKeyBytes:])
		}
		state, err := decodeRegister(value)
		if err == nil && state.Promised != 0 {
			require.Equal(t, value, state.encode())
		}
	})
}
