package lease

import (
	"slices"

	"github.com/covey-live/baton/internal/core/env"
)

// maxComparedKeyCount is the number of written keys whose comparison costs about as much as a query on cached blocks.
// Without a limit, each query would cost more the longer the store's queue is, and that queue would never shrink.
const maxComparedKeyCount = 4096

// keyLoad is a read of one key into the cache. A write of the key cancels it.
type keyLoad struct {
	key string
}

// writeLogEntry is an element of the list of a table's writes, which only pending reads keep alive.
type writeLogEntry struct {
	entries []env.KeyValue
	// keyCount is the sum of the lengths of entries up to this element.
	keyCount int
	next     *writeLogEntry
}

func (w *writeLogEntry) hasLaterWrite(from, end string) bool {
	for w = w.next; w != nil; w = w.next {
		if slices.ContainsFunc(w.entries, func(entry env.KeyValue) bool { return from <= entry.Key && entry.Key < end }) {
			return true
		}
	}
	return false
}

// appendUncached appends key unless get has its value without the store.
func (t *table) appendUncached(keys []string, key string) []string {
	if t.cache.Contains(key) || t.absentRange.contains(key) {
		return keys
	}
	return append(keys, key)
}

// appendUncachedKeys appends the keys that loadRegister, and with isWrite also writeRegisters, would
// read from the store.
func (t *table) appendUncachedKeys(keys []string, shardIndex int, id registerID, isWrite bool) []string {
	key := id.formatKey(shardIndex)
	keys = t.appendUncached(keys, key)
	if id.isDescriptor() {
		keys = t.appendUncached(keys, id.withPosition(trimPosition).formatKey(shardIndex))
	}
	for level := levelShard; isWrite && level < levelRegister; level++ {
		keys = t.appendUncached(keys, formatDigestKey(level, key))
	}
	return keys
}

// loadKeys reads keys into the cache, outside the node's events. Without keys, done runs at once.
func (t *table) loadKeys(keys []string, done func(error)) {
	if len(keys) == 0 {
		done(nil)
		return
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	loads, values := make([]*keyLoad, len(keys)), make([][]byte, len(keys))
	for index, key := range keys {
		loads[index] = t.loads[key]
		if loads[index] == nil {
			loads[index] = &keyLoad{key: key}
			t.loads[key] = loads[index]
		}
	}
	t.store.Query(func(reader env.RegisterReader) (err error) {
		for index := 0; index < len(keys) && err == nil; index++ {
			values[index], err = reader.Get(keys[index])
		}
		return err
	}, func(err error) {
		for index, load := range loads {
			if t.loads[load.key] != load { // L2: a read never replaces a later write.
				continue
			}
			delete(t.loads, load.key)
			if err == nil { // L2: unreadable is never absent.
				t.cache.Add(load.key, values[index])
			}
		}
		done(t.checkRead(err))
	})
}

// queryRange runs query, which reads only keys with from <= key < end, outside the node's events. Its
// result is current when done runs: after a write to that range, it runs again, on cached blocks.
func (t *table) queryRange(from, end string, query func(env.RegisterReader) error, done func(error)) {
	seen := t.lastWrite
	t.store.Query(query, func(err error) {
		if err == nil && (t.lastWrite.keyCount-seen.keyCount > maxComparedKeyCount || seen.hasLaterWrite(from, end)) {
			err = query(t.getBlockingReader())
		}
		done(t.checkRead(err))
	})
}

// scanAsync is like scan, through queryRange.
func (t *table) scanAsync(from, end string, maxCount int, done func([]env.KeyValue, error)) {
	var entries []env.KeyValue
	t.queryRange(from, end, func(reader env.RegisterReader) (err error) {
		entries, err = reader.Scan(from, end, maxCount)
		return err
	}, func(err error) { done(entries, err) })
}

// invalidateReads tells the pending reads of a write.
func (t *table) invalidateReads(entries []env.KeyValue) {
	for _, entry := range entries {
		delete(t.loads, entry.Key)
	}
	t.lastWrite.next = &writeLogEntry{entries: entries, keyCount: t.lastWrite.keyCount + len(entries)}
	t.lastWrite = t.lastWrite.next
}

func (t *table) getBlockingReader() env.RegisterReader {
	t.env.Metrics.Add(blockingReadsMetric, 1)
	return t.store
}
