package lease

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/localindex"
)

// cachedKeyCount holds the register and the two lower digests of 5,000 active streams in about
// 5 MB. An acceptor among 30 nodes with 8,000 streams has 1,333.
const cachedKeyCount = 16384

// maxPendingWrites bounds the unsynced votes to about 16 MB, below the store's own limit, at which
// a refused write would be fatal. An acceptor at this bound ignores requests.
const maxPendingWrites = 16384

// readRetryDelay follows a transient read error in work that no peer repeats.
const readRetryDelay = 200 * time.Millisecond

// table stores registers and maintains their digests.
//
// A transient read error, such as a lack of file descriptors, fails only the operation that met it.
// After any other store error no callback runs again. Every reply of an acceptor is sent from such
// a callback, so an acceptor whose store failed is silent.
type table struct {
	env   *env.Env
	store env.RegisterStore
	recordDecoder
	// cache is write-through, and also holds the absence of a key.
	cache     *simplelru.LRU[string, []byte]
	loads     map[string]*keyLoad
	lastWrite *writeLogEntry
	// absentRange is set only during the reads of one merge.
	absentRange       pathRange
	pendingWriteCount int
	version           storeVersion
	err               error
}

// registerChange replaces the stored state of a register.
type registerChange struct {
	key          string
	stored, next register
}

func newTable(env *env.Env, store env.RegisterStore) *table {
	cache, _ := simplelru.NewLRU[string, []byte](cachedKeyCount, nil) // It fails only for a size below 1.
	boot := uint64(env.Boot)
	return &table{
		env: env, store: store, cache: cache, loads: map[string]*keyLoad{}, lastWrite: &writeLogEntry{},
		version: storeVersion{Boot: boot, Latest: boot, BaseBoot: boot},
	}
}

func (t *table) recordError(err error) { t.stopVoting(err, errors.Is(err, env.ErrWriteNotStarted)) }

// stopVoting keeps the witness if isIntact: all earlier writes are synced, and the store starts no later one.
func (t *table) stopVoting(err error, isIntact bool) {
	if err != nil && t.err == nil {
		t.err = err
		if !isIntact {
			t.env.Witness.SetRegisterVersion(0) // The store may have a write but not an earlier one.
		}
		t.env.Metrics.Add(storeFailuresMetric, 1)
		t.env.Logger.Error("register store failed; this node stops voting until it restarts", "error", err)
	}
}

// checkRead records the error of a read, and returns it.
func (t *table) checkRead(err error) error {
	if errors.Is(err, env.ErrCorrupt) || errors.Is(err, env.ErrDiskFailed) {
		t.stopVoting(err, !errors.Is(err, env.ErrCorrupt) && t.pendingWriteCount == 0)
	} else if err != nil {
		t.env.Metrics.Add(transientReadErrorsMetric, 1)
	}
	return err
}

func (t *table) get(key string) ([]byte, error) {
	if value, isCached := t.cache.Get(key); isCached {
		return value, nil
	}
	if t.absentRange.contains(key) {
		return nil, nil
	}
	value, err := t.getBlockingReader().Get(key)
	if err == nil {
		t.cache.Add(key, value)
	}
	return value, t.checkRead(err) // L2: unreadable is never absent.
}

func (t *table) scan(from, end string, maxCount int) ([]env.KeyValue, error) {
	entries, err := t.getBlockingReader().Scan(from, end, maxCount)
	return entries, t.checkRead(err)
}

func (t *table) decodeStored(data []byte) register {
	stored, err := decodeRegister(data)
	t.recordError(err)
	return stored
}

func (t *table) getRegister(key string) (register, error) {
	data, err := t.get(key)
	return t.decodeStored(data), err
}

func (t *table) getTrimOffset(shardIndex int, id registerID) (uint64, error) {
	trim, err := t.getRegister(id.withPosition(trimPosition).formatKey(shardIndex))
	return trim.Revision.Version, err
}

// loadRegister returns a change that leaves the register as it is. It is empty if the register is trimmed.
func (t *table) loadRegister(shardIndex int, id registerID) (change registerChange, isTrimmed bool, err error) {
	if id.isDescriptor() {
		trimOffset, err := t.getTrimOffset(shardIndex, id)
		if err != nil || id.Position <= trimOffset {
			return change, err == nil, err
		}
	}
	key := id.formatKey(shardIndex)
	stored, err := t.getRegister(key)
	return registerChange{key: key, stored: stored, next: stored}, false, err
}

func (t *table) getDigest(key string) (uint64, error) {
	var digest [8]byte
	data, err := t.get(key)
	copy(digest[:], data)
	return binary.BigEndian.Uint64(digest[:]), err
}

func (t *table) getShardDigest(shardIndex int) (uint64, error) {
	return t.getDigest(formatShardPrefix(levelShard, shardIndex))
}

// hasDigest reports whether key is known to have the encoded digest.
func (t *table) hasDigest(key string, digest []byte) bool {
	stored, err := t.get(key)
	return err == nil && bytes.Equal(stored, digest)
}

// write calls onSynced once entries and all earlier writes are synced, which may be at once.
func (t *table) write(entries []env.KeyValue, onSynced func()) {
	t.absentRange = (pathRange{})
	if t.err != nil {
		return
	}
	if len(entries) == 0 && t.pendingWriteCount == 0 {
		onSynced()
		return
	}
	for _, entry := range entries {
		if !localindex.IsIndexKey(entry.Key) {
			t.cache.Add(entry.Key, entry.Value)
		}
	}
	if len(entries) > 0 {
		t.invalidateReads(entries)
		t.version.Latest++
		entries = append(entries, t.version.encodeEntry())
	}
	version := t.version.Latest
	t.pendingWriteCount++
	t.store.Write(entries, func(err error) {
		t.pendingWriteCount--
		t.recordError(err)
		if t.err == nil {
			t.env.Witness.SetRegisterVersion(version) // W1: after the sync and before the reply.
			onSynced()                                // L2: acceptors sync before they reply.
		}
	})
}

// writeRegisters is like write. The keys of changes are distinct and sorted. It writes nothing if it
// cannot read a digest.
func (t *table) writeRegisters(changes []registerChange, onSynced func()) error {
	entries := make([]env.KeyValue, 0, len(changes)+levelRegister-levelShard+1)
	deltas := make([]uint64, 0, 1)
	for _, change := range changes {
		if stored, next := change.stored.encode(), change.next.encode(); !bytes.Equal(stored, next) {
			entries = append(entries, env.KeyValue{Key: change.key, Value: next})
			deltas = append(deltas, hashEntry(change.key, stored)^hashEntry(change.key, next))
		}
	}
	for level := levelShard; level < levelRegister; level++ {
		var combined uint64
		for index, delta := range deltas {
			combined ^= delta
			key := formatDigestKey(level, entries[index].Key)
			if index+1 == len(deltas) || key != formatDigestKey(level, entries[index+1].Key) {
				digest, err := t.getDigest(key)
				if err != nil {
					return err
				}
				entries = append(entries, env.KeyValue{Key: key, Value: encodeDigest(digest ^ combined)})
				combined = 0
			}
		}
	}
	for _, change := range changes {
		t.indexChange((*localindex.Batch)(&entries), change)
	}
	t.write(entries, onSynced)
	return nil
}

// deleteRegisters deletes the registers with from <= key < end, one page per sync, for as long
// as isObsolete holds.
func (t *table) deleteRegisters(from, end string, isObsolete func() bool) {
	if !isObsolete() {
		return
	}
	t.scanAsync(from, end, maxPageEntries, func(entries []env.KeyValue, err error) {
		var keys []string
		for _, entry := range entries {
			shardIndex, id, _ := parseRegisterKey(entry.Key)
			t.cache.Add(entry.Key, entry.Value)
			keys = t.appendUncachedKeys(keys, shardIndex, id, true)
		}
		t.loadKeys(keys, func(loadErr error) {
			err = cmp.Or(err, loadErr)
			if err == nil && len(entries) > 0 && isObsolete() {
				err = t.deleteEntries(entries, func() { t.deleteRegisters(entries[len(entries)-1].Key, end, isObsolete) })
			}
			if err != nil {
				t.scheduleRetry(func() { t.deleteRegisters(from, end, isObsolete) })
			}
		})
	})
}

func (t *table) deleteEntries(entries []env.KeyValue, onSynced func()) (err error) {
	changes := make([]registerChange, len(entries))
	for index, entry := range entries {
		changes[index].key = entry.Key
		changes[index].stored, err = t.getRegister(entry.Key)
		if err != nil {
			return err
		}
	}
	return t.writeRegisters(changes, onSynced)
}

// scheduleRetry repeats an operation after a read error, unless the store has failed.
func (t *table) scheduleRetry(retry func()) {
	if t.err == nil {
		t.env.AfterFunc(t.env.AddJitter(readRetryDelay), retry)
	}
}

func hashEntry(key string, value []byte) uint64 {
	if value == nil {
		return 0
	}
	var hash xxhash.Digest
	hash.ResetWithSeed(xxhash.Sum64String(key))
	_, _ = hash.Write(value) // Digest.Write never fails.
	return hash.Sum64()
}

func encodeDigest(digest uint64) []byte {
	if digest == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, digest)
}
