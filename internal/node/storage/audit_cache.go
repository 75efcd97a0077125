package storage

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxAuditedRanges bounds an auditCache to about 4 MB.
	maxAuditedRanges = 1 << 14
	// auditedRangeLifetime covers the audits that follow a fault. A later one also finds a corrupt block of the index.
	auditedRangeLifetime = 5 * time.Minute
)

// auditCache holds the ranges in which an audit has found contiguous entries. Only a read of every entry shows
// that a copy has no gap, but repair audits a segment several times, and only a removal can add a gap.
type auditCache struct {
	mutex  sync.Mutex
	ranges *simplelru.LRU[record.SegmentKey, auditedRange]
	// removalCount keeps out the result of a read that overlapped a removal.
	removalCount uint64
}

type auditedRange struct {
	start, end protocol.Offset
	readAt     time.Time
}

func newAuditCache() *auditCache {
	ranges, _ := simplelru.NewLRU[record.SegmentKey, auditedRange](maxAuditedRanges, nil) // It fails only for a size below 1.
	return &auditCache{ranges: ranges}
}

// findEnd returns the result of readEnd from start, which it calls only for the entries that follow the cached range.
func (c *auditCache) findEnd(key record.SegmentKey, start protocol.Offset, readEnd func(record.SegmentKey, protocol.Offset) (protocol.Offset, error)) (protocol.Offset, error) {
	c.mutex.Lock()
	known, found := c.ranges.Get(key)
	removalCount := c.removalCount
	c.mutex.Unlock()
	if !found || known.start != start || time.Since(known.readAt) > auditedRangeLifetime {
		known = auditedRange{start, start, time.Now()}
	}
	end, err := readEnd(key, known.end)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && end > known.end && c.removalCount == removalCount {
		c.ranges.Add(key, auditedRange{start, end, known.readAt})
	}
	return end, err
}

// invalidateEntries follows the removal of the entries of headers.
func (c *auditCache) invalidateEntries(headers []recordHeader) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removalCount++
	for _, header := range headers {
		c.ranges.Remove(header.key)
	}
}

// invalidateAll requires that no query runs.
func (c *auditCache) invalidateAll() { c.ranges.Purge() }

// findAuditedEnd is findIndexedEnd for an audit. Damage is known by location, so any of it needs every entry.
func (s *chunkStore) findAuditedEnd(key record.SegmentKey, start protocol.Offset) (protocol.Offset, error) {
	if s.hasDamage() {
		return s.findIndexedEnd(key, start)
	}
	return s.index.audited.findEnd(key, start, s.findIndexedEnd)
}
