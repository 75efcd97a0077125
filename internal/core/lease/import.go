package lease

import (
	"cmp"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
)

// ImportRegisters adds new registers of one shard, and their digests, to the store of a stopped
// node. It lets tests and benchmarks start from a long history. The caller awaits the sync.
func ImportRegisters(environment *env.Env, store env.RegisterStore, shardIndex int, registers []StoredRegister) error {
	changes := make([]registerChange, len(registers))
	for index, stored := range registers {
		id, value := newRecordID(stored.Stream), any(stored.Record)
		if stored.Descriptor != nil {
			id, value = newDescriptorID(stored.Stream, stored.Descriptor.End), stored.Descriptor
		}
		changes[index] = registerChange{key: id.formatKey(shardIndex), next: register{Promised: stored.Promised, Revision: stored.Accepted, Value: encodeValue(value)}}
	}
	slices.SortFunc(changes, func(a, b registerChange) int { return cmp.Compare(a.key, b.key) })
	target := newTable(environment, store)
	if len(changes) > 0 {
		absent := newPathRange(changes[0].key, changes[len(changes)-1].key)
		from, end := absent.formatRegisterKeys()
		stored, err := store.Scan(from, end, 1)
		if err == nil && len(stored) == 0 {
			target.absentRange = absent
		}
	}
	return target.writeRegisters(changes, func() {})
}
