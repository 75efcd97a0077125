package env

import (
	"iter"
	"slices"
)

// OrderedMap is a map whose iteration order depends only on the operations applied to it, so
// that a simulation replays. The zero value is empty.
type OrderedMap[K comparable, V any] struct {
	byKey   map[K]*orderedEntry[K, V]
	entries []*orderedEntry[K, V]
}

type orderedEntry[K, V any] struct {
	key   K
	value V
	// index is the position in OrderedMap.entries, or -1 once the entry is deleted.
	index int
}

// Len returns the number of entries.
func (m *OrderedMap[K, V]) Len() int { return len(m.entries) }

// Get returns the value of key.
func (m *OrderedMap[K, V]) Get(key K) (value V, found bool) {
	entry, found := m.byKey[key]
	if found {
		value = entry.value
	}
	return value, found
}

// Set adds or replaces an entry.
func (m *OrderedMap[K, V]) Set(key K, value V) {
	if entry, found := m.byKey[key]; found {
		entry.value = value
		return
	}
	if m.byKey == nil {
		m.byKey = map[K]*orderedEntry[K, V]{}
	}
	added := &orderedEntry[K, V]{key, value, len(m.entries)}
	m.byKey[key], m.entries = added, append(m.entries, added)
}

// Delete removes the entry of key, if any.
func (m *OrderedMap[K, V]) Delete(key K) {
	removed, found := m.byKey[key]
	if !found {
		return
	}
	last := len(m.entries) - 1
	m.entries[removed.index], m.entries[last].index = m.entries[last], removed.index
	m.entries, removed.index = slices.Delete(m.entries, last, last+1), -1
	delete(m.byKey, key)
}

// All iterates over the entries, without a lookup. The loop body may change the map: it does not
// visit entries that it added or deleted.
func (m *OrderedMap[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, entry := range slices.Clone(m.entries) {
			if entry.index >= 0 && !yield(entry.key, entry.value) {
				return
			}
		}
	}
}
