package lease

import (
	"bytes"
	"encoding/binary"
	"maps"
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

// A large shard of which this node has nothing is copied in key order by one fetch. A walk of its
// tree would cost two ranges and four point reads per stream. See journal/history.md.
const (
	// minBulkBucketCount is reached by a shard of about 180 streams.
	minBulkBucketCount = 128
	// bulkCopyTimeout is how long other fetches wait for the next page of a bulk copy.
	bulkCopyTimeout = 2 * time.Second
)

func (r keyRange) getShardIndex() int { return int(binary.BigEndian.Uint16(r.Prefix[1:])) }

func (r keyRange) isBulk() bool {
	return r.Prefix[0] == levelRegister && len(r.Prefix) == shardKeyBytes
}

// showsLargeMissingShard reports whether page lists many buckets of a shard that is empty on this
// node. Streams are hashed to shards, so the other shards are then large too.
func (s *Service) showsLargeMissingShard(page *pageReply) bool {
	if len(page.Entries) < minBulkBucketCount {
		return false
	}
	prefix := page.Entries[0].Key[:shardKeyBytes]
	return prefix[0] == levelBucket && bytes.HasPrefix(page.Entries[minBulkBucketCount-1].Key, prefix) && s.table.hasDigest(formatParentKey(string(prefix)), nil)
}

// selectBulkRange makes f.pending[0] the range of a bulk copy, if f has one or can start one.
func (s *Service) selectBulkRange(f *fetch) (isSelected bool) {
	if len(f.pending) > 0 && f.pending[0].isBulk() {
		return true
	}
	s.endBulkCopy(f)
	for index, pending := range f.pending {
		if shardIndex := pending.getShardIndex(); f.hasLargeShards && pending.Prefix[0] == levelBucket && !s.isCopiedByOther(f, shardIndex) &&
			s.table.hasDigest(formatShardPrefix(levelShard, shardIndex), nil) {
			f.pending[index] = f.pending[0]
			f.pending[0] = keyRange{Prefix: []byte(formatShardPrefix(levelRegister, shardIndex))}
			s.bulkCopies[shardIndex], f.lastPageAt = f, s.env.Now()
			return true
		}
	}
	return false
}

func (s *Service) isCopiedByOther(f *fetch, shardIndex int) bool {
	other := s.bulkCopies[shardIndex]
	return other != nil && other != f && s.env.Now() < other.lastPageAt+bulkCopyTimeout
}

func (s *Service) endBulkCopy(f *fetch) {
	maps.DeleteFunc(s.bulkCopies, func(_ int, other *fetch) bool { return other == f })
}

// pathRange is the register and block keys whose part after the level lies in [from, end).
type pathRange struct{ from, end string }

func (r pathRange) contains(key string) bool {
	return (key[0] == levelBlock || key[0] == levelRegister) && r.from <= key[1:] && key[1:] < r.end
}

// newPathRange returns the streams after that of the register key first, through that of last.
func newPathRange(first, last string) pathRange {
	return pathRange{first[1:len(first)-positionBytes] + prefixEnd, last[1:len(last)-positionBytes] + prefixEnd}
}

func (r pathRange) formatRegisterKeys() (from, end string) {
	return string(levelRegister) + r.from, string(levelRegister) + r.end
}

// loadSparseRange is loadKeys for the registers from first through last. If this node has none in their
// newPathRange, one scan replaces the point reads, and done runs with that absentRange.
func (t *table) loadSparseRange(first, last string, listUncachedKeys func() []string, done func(error)) {
	absent := newPathRange(first, last)
	from, end := absent.formatRegisterKeys()
	t.scanAsync(from, end, 1, func(stored []env.KeyValue, err error) {
		if err != nil || len(stored) > 0 {
			absent = pathRange{}
		}
		t.absentRange = absent
		keys, seen := listUncachedKeys(), t.lastWrite
		t.absentRange = pathRange{}
		t.loadKeys(keys, func(err error) {
			if !seen.hasLaterWrite(from, end) {
				t.absentRange = absent
			}
			done(err)
			t.absentRange = pathRange{}
		})
	})
}
