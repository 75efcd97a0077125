package lease

import (
	"encoding/binary"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// versionKey holds a storeVersion as four big-endian 64-bit integers. Every write replaces it.
const versionKey = "version.v1"

// storeVersion identifies the latest write of a table. The writes of a boot count up from its random
// ID, so no two boots share a version, and one word of the witness holds it.
type storeVersion struct {
	Boot, Latest uint64
	// Parent is the witnessed version that Boot verified, or 0. The witness still holds it if the
	// process is killed right after its first sync.
	Parent uint64
	// BaseBoot is the latest boot that could not verify its disk. No confirmed write was lost since.
	BaseBoot uint64
}

func (v storeVersion) includes(witnessed uint64) bool {
	return witnessed != 0 && (witnessed-v.Boot <= v.Latest-v.Boot || // W3: the same boot, and no earlier write.
		witnessed == v.Parent)
}

func (v storeVersion) encodeEntry() env.KeyValue {
	data := make([]byte, 0, 32)
	for _, field := range [...]uint64{v.Boot, v.Latest, v.Parent, v.BaseBoot} {
		data = binary.BigEndian.AppendUint64(data, field)
	}
	return env.KeyValue{Key: versionKey, Value: data}
}

// verifyStore keeps the stored BaseBoot if the store has the witnessed write. It precedes all writes.
func (t *table) verifyStore() (isRolledBack bool, err error) {
	data, err := t.store.Get(versionKey)
	var stored storeVersion
	_, _ = binary.Decode(data, binary.BigEndian, &stored) // An absent version stays 0, and includes nothing.
	if witnessed := t.env.Witness.GetRegisterVersion(); stored.includes(witnessed) {
		t.version.Parent, t.version.BaseBoot = witnessed, stored.BaseBoot
		t.env.Metrics.Add(verifiedRestartsMetric, 1)
	} else if witnessed != 0 && err == nil {
		t.env.Logger.Warn("the register store lacks writes of the previous process; catching up from peers")
		isRolledBack = t.env.Witness.HasRegisterVersionSince(topology.BootID(stored.Boot))
	}
	return isRolledBack, err
}
