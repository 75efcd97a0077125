// Package witness records what a node has confirmed to others, in memory that outlives its process
// but not a reboot. The next boot can then tell whether its disk lost any of it (rules W1 to W3).
//
// Layout, in 64-bit words, of which 0 means absent:
//
//	register version
//	boot count
//	maxBootCount boot IDs, as a ring
//	slots of: boot ID, segment hash (2 words), acknowledged end
//
// The slot of positionKey holds a position of the chunk store instead of an end. Earlier releases never look it up.
//
// Invariants, which hold after every single store, since a process can be killed between any two:
//   - A boot in the ring has a slot for each segment that it acknowledged and that is not released.
//   - A slot counts only if its end is not 0 and its boot is in the ring.
package witness

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Format is the version of the layout. Memory of another version must be cleared.
const Format = 1

const (
	maxBootCount = 64
	// maxFenceGenerations bounds the distance between a boot ID and its fence scopes: 10^12 streams.
	maxFenceGenerations = 1 << 24
	// maxRegisterWrites bounds the distance between a boot ID and its register versions.
	maxRegisterWrites = 1 << 40

	registerVersionIndex = 0
	bootCountIndex       = 1
	firstBootIndex       = 2
	firstSlotIndex       = firstBootIndex + maxBootCount

	slotHashOffset = 1
	slotEndOffset  = 3
	slotWordCount  = 4
)

// positionKey names no segment, because a stream's name is not empty.
var positionKey = record.SegmentKey{}

// Memory is an array of words. A process finds in it zeros, or a prefix of the stores of its
// predecessors, all of which have exited.
type Memory interface {
	Len() int
	Load(index int) uint64
	Store(index int, value uint64)
}

// Words is a Memory on the heap.
type Words []uint64

// Len implements Memory.
func (w Words) Len() int { return len(w) }

// Load implements Memory.
func (w Words) Load(index int) uint64 { return w[index] }

// Store implements Memory.
func (w Words) Store(index int, value uint64) { w[index] = value }

// CountWords returns the length of a Memory for segmentCount open segments.
func CountWords(segmentCount int) int { return firstSlotIndex + segmentCount*slotWordCount }

// Slot is the index of a segment's entry. The zero value is no entry.
type Slot int

type segmentHash [2]uint64

// Witness is the view of one boot on a Memory.
type Witness struct {
	memory Memory
	boot   uint64
	// ringIndexes has the indexes of the boots in the ring, oldest first. It is empty once this boot
	// has had more open segments than there are slots.
	ringIndexes []int
	// slots has several for one hash if a cluster that was rebuilt on empty disks repeats a segment key.
	slots     map[segmentHash][]Slot
	freeSlots []Slot
	// positionSlot is this boot's slot of positionKey.
	positionSlot Slot
}

// Open adds boot to memory. If memory is nil, the witness knows no earlier boot and reaches no later one.
func Open(memory Memory, boot topology.BootID) *Witness {
	if memory == nil {
		memory = make(Words, CountWords(0))
	}
	w := &Witness{memory: memory, boot: uint64(boot), slots: map[segmentHash][]Slot{}}
	bootCount := memory.Load(bootCountIndex)
	memory.Store(firstBootIndex+int(bootCount%maxBootCount), w.boot)
	memory.Store(bootCountIndex, bootCount+1)
	for age := range uint64(maxBootCount) {
		if index := firstBootIndex + int((bootCount+1+age)%maxBootCount); memory.Load(index) != 0 {
			w.ringIndexes = append(w.ringIndexes, index)
		}
	}
	w.loadSlots()
	return w
}

func (w *Witness) loadSlots() {
	isInRing := map[uint64]bool{}
	for _, index := range w.ringIndexes {
		isInRing[w.memory.Load(index)] = true
	}
	clear(w.slots)
	w.freeSlots = nil
	for index := w.memory.Len() - slotWordCount; index >= firstSlotIndex; index -= slotWordCount {
		if w.memory.Load(index+slotEndOffset) != 0 && isInRing[w.memory.Load(index)] {
			hash := segmentHash{w.memory.Load(index + slotHashOffset), w.memory.Load(index + slotHashOffset + 1)}
			w.slots[hash] = append(w.slots[hash], Slot(index))
		} else {
			w.freeSlot(Slot(index))
		}
	}
}

func (w *Witness) freeSlot(slot Slot) {
	w.memory.Store(int(slot)+slotEndOffset, 0)
	w.freeSlots = append(w.freeSlots, slot)
}

// hashSegment is collision resistant, because users choose stream names.
func hashSegment(key record.SegmentKey) segmentHash {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, 160), uint64(key.ID.Epoch))
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(data, key.ID.Version), key.Stream...))
	return segmentHash{binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:])}
}

// GetRegisterVersion returns the last argument of SetRegisterVersion in any boot, or 0.
func (w *Witness) GetRegisterVersion() uint64 { return w.memory.Load(registerVersionIndex) }

// HasRegisterVersionSince reports whether boot or a later one wrote the version of GetRegisterVersion.
// It is false if boot ran without this memory, which may then be stale.
func (w *Witness) HasRegisterVersionSince(boot topology.BootID) bool {
	isFound := false
	for _, index := range w.ringIndexes {
		writer := w.memory.Load(index)
		isFound = isFound || writer == uint64(boot)
		if isFound && w.GetRegisterVersion()-writer < maxRegisterWrites {
			return true
		}
	}
	return false
}

// SetRegisterVersion must precede every reply that depends on the synced write with that version.
func (w *Witness) SetRegisterVersion(version uint64) { w.memory.Store(registerVersionIndex, version) }

// SetChunkPosition must precede the acknowledgment of every append below position.
func (w *Witness) SetChunkPosition(position uint64) {
	w.positionSlot = w.RecordEnd(w.positionSlot, positionKey, protocol.Offset(position))
}

// GetChunkPositionSince returns the highest argument of SetChunkPosition in boot and the later ones.
// It is 0 if boot ran without this memory, which may then be stale.
func (w *Witness) GetChunkPositionSince(boot topology.BootID) (position uint64) {
	isFound := false
	for _, index := range w.ringIndexes {
		writer := topology.BootID(w.memory.Load(index))
		isFound = isFound || writer == boot
		if isFound {
			end, _ := w.GetAcknowledgedEnd(positionKey, writer)
			position = max(position, uint64(end))
		}
	}
	return position
}

// RecordEnd must precede the acknowledgment of a segment up to end. slot is the result of the
// previous call for that segment, with which the call is a single store.
func (w *Witness) RecordEnd(slot Slot, key record.SegmentKey, end protocol.Offset) Slot {
	if slot == 0 {
		slot = w.allocateSlot(key)
	}
	if slot != 0 {
		w.memory.Store(int(slot)+slotEndOffset, uint64(end))
	}
	return slot
}

// allocateSlot drops the oldest boots until a slot is free. It returns 0 once it has dropped this one.
func (w *Witness) allocateSlot(key record.SegmentKey) Slot {
	for len(w.freeSlots) == 0 && len(w.ringIndexes) > 0 {
		w.memory.Store(w.ringIndexes[0], 0) // W1: a boot leaves the ring before its slots are reused.
		w.ringIndexes = w.ringIndexes[1:]
		w.loadSlots()
	}
	if len(w.ringIndexes) == 0 {
		return 0
	}
	slot, hash := w.freeSlots[len(w.freeSlots)-1], hashSegment(key)
	w.freeSlots, w.slots[hash] = w.freeSlots[:len(w.freeSlots)-1], append(w.slots[hash], slot)
	w.memory.Store(int(slot), w.boot)
	w.memory.Store(int(slot)+slotHashOffset, hash[0])
	w.memory.Store(int(slot)+slotHashOffset+1, hash[1])
	return slot
}

// ReleaseSegment forgets a segment that a chosen record has closed. Its Slot becomes invalid.
func (w *Witness) ReleaseSegment(key record.SegmentKey) {
	hash := hashSegment(key)
	for _, slot := range w.slots[hash] {
		w.freeSlot(slot)
	}
	delete(w.slots, hash)
}

// GetAcknowledgedEnd returns the highest end that an earlier boot acknowledged for a segment, which
// is 0 if it acknowledged nothing or the segment is released. scope names that boot, as a result of
// record.Replica.GetFenceScope.
func (w *Witness) GetAcknowledgedEnd(key record.SegmentKey, scope topology.BootID) (end protocol.Offset, isKnown bool) {
	for _, index := range w.ringIndexes {
		boot := w.memory.Load(index)
		isKnown = isKnown || boot != w.boot && isScopeOfBoot(scope, boot) // W2: the witness covers the named boot.
	}
	for _, slot := range w.slots[hashSegment(key)] {
		if isScopeOfBoot(scope, w.memory.Load(int(slot))) {
			end = max(end, protocol.Offset(w.memory.Load(int(slot)+slotEndOffset)))
		}
	}
	return end, isKnown
}

func isScopeOfBoot(scope topology.BootID, boot uint64) bool {
	return uint64(scope)-boot < maxFenceGenerations
}
