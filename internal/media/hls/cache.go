package hls

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// cacheIdleTimeout keeps a cache near the size of what is in use.
	cacheIdleTimeout = 10 * time.Minute
	// cacheEntryBytes estimates the key, the fixed fields and the list node of an entry.
	cacheEntryBytes = 384
)

// cache is an LRU cache that is limited in bytes. It is safe for concurrent use.
type cache[K comparable, V any] struct {
	mutex     sync.Mutex
	entries   *simplelru.LRU[K, *cacheEntry[V]]
	freeBytes int
}

type cacheEntry[V any] struct {
	value     V
	byteCount int
	usedAt    time.Time
}

func newCache[K comparable, V any](maxBytes int) *cache[K, V] {
	c := &cache[K, V]{freeBytes: maxBytes}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, entry *cacheEntry[V]) { c.freeBytes += entry.byteCount })
	return c
}

func (c *cache[K, V]) getValue(key K) (value V, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, found := c.entries.Get(key)
	if found {
		value, entry.usedAt = entry.value, time.Now()
	}
	return value, found
}

func (c *cache[K, V]) putValue(key K, value V, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := &cacheEntry[V]{value, byteCount + cacheEntryBytes, time.Now()}
	c.entries.Remove(key)
	c.entries.Add(key, entry)
	for c.freeBytes -= entry.byteCount; ; c.entries.RemoveOldest() {
		if _, oldest, found := c.entries.GetOldest(); !found || (c.freeBytes >= 0 && time.Since(oldest.usedAt) < cacheIdleTimeout) {
			return
		}
	}
}

func (c *cache[K, V]) clearEntries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Purge()
}
