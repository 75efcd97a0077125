package lease

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
)

// Registers are the leaves of one hash tree per shard. A key is a level followed by a prefix of a
// register's path, and the value of an inner key is the XOR of the hashes of the registers below it.
// Integers are big-endian; sizes are in bytes.
//
//	levelShard     shard(2)
//	levelBucket    shard(2) bucket(1)
//	levelBlock     shard(2) bucket(1) name 0x00 position(upper 4)
//	levelRegister  shard(2) bucket(1) name 0x00 position(8)
//
// A block covers 4 GiB of a stream, so catch-up never transfers a long stream's whole history.
const (
	levelShard = '0' + iota
	levelBucket
	levelBlock
	levelRegister

	shardKeyBytes  = 3
	bucketKeyBytes = 4
	positionBytes  = 8
	// prefixEnd, appended to a prefix of a key, sorts after every key that has the prefix.
	prefixEnd = "\xff\xff\xff\xff\xff\xff\xff\xff\xff"

	// mapKey holds a storedMap.
	mapKey = "map"
	// unrestoredKey exists while localState.HasLostDisk is set. Unlike that field, it outlasts a boot of an earlier release.
	unrestoredKey = "unrestored.v1"
)

// The position of a descriptor register is the descriptor's end offset. The highest ones are reserved.
const (
	valuePosition = math.MaxUint64 - 2 + iota
	recordPosition
	// trimPosition holds, as Revision.Version, the offset up to which descriptor registers are
	// deleted. It sorts last, so a scan that misses a deleted register then finds the reason.
	trimPosition
)

// registerID identifies a register within its shard.
type registerID struct {
	Name     string `cbor:"1,keyasint"`
	Position uint64 `cbor:"2,keyasint"`
}

func (id registerID) isDescriptor() bool { return id.Position < valuePosition }

func (id registerID) withPosition(position uint64) registerID {
	return registerID{Name: id.Name, Position: position}
}

func newRecordID(stream string) registerID {
	return registerID{Name: stream, Position: recordPosition}
}

func (id registerID) formatKey(shardIndex int) string {
	key := make([]byte, 0, 160)
	key = binary.BigEndian.AppendUint16(append(key, levelRegister), uint16(shardIndex))
	key = append(key, byte(xxhash.Sum64String(id.Name)>>56))
	key = append(append(key, id.Name...), 0)
	return string(binary.BigEndian.AppendUint64(key, id.Position))
}

func parseRegisterKey(key string) (shardIndex int, id registerID, isRegister bool) {
	nameEnd := len(key) - positionBytes - 1
	if nameEnd < bucketKeyBytes || key[0] != levelRegister {
		return 0, registerID{}, false
	}
	id = registerID{Name: key[bucketKeyBytes:nameEnd], Position: binary.BigEndian.Uint64([]byte(key[nameEnd+1:]))}
	return int(key[1])<<8 | int(key[2]), id, true
}

func formatShardPrefix(level byte, shardIndex int) string {
	return string(binary.BigEndian.AppendUint16([]byte{level}, uint16(shardIndex)))
}

// formatDigestKey returns the key of the ancestor of registerKey at the given level.
func formatDigestKey(level rune, registerKey string) string {
	lengths := [...]int{shardKeyBytes, bucketKeyBytes, len(registerKey) - positionBytes/2}
	return string(level) + registerKey[1:lengths[level-levelShard]]
}

// formatChildPrefix returns the common prefix of the children of digestKey.
func formatChildPrefix(digestKey string) string { return string(rune(digestKey[0]+1)) + digestKey[1:] }

// formatParentKey reverses formatChildPrefix.
func formatParentKey(prefix string) string { return string(rune(prefix[0]-1)) + prefix[1:] }

// groupID identifies one generation of the acceptors of a shard.
type groupID struct {
	ShardIndex int    `cbor:"1,keyasint"`
	Generation uint64 `cbor:"2,keyasint"`
}

// formatKey returns the key of this node's memberState in the group.
func (id groupID) formatKey() string { return fmt.Sprintf("group/%d/%d", id.ShardIndex, id.Generation) }
