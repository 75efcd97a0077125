package env

import (
	"iter"
	"slices"
)

// OrderedMap is a map whose iteration order depends only on the operations applied to it, so
// that a simulation replays. The zero value is empty.
type OrderedMap[K comparable, V any] struct {
	indexes map[K]int
	keys    []K
	values  []V
}

// Len returns the number of entries.
func (m *OrderedMap[K, V]) Len() int { return len(m.keys) }

// Get returns the value of key.
func (m *OrderedMap[K, V]) Get(key K) (value V, found bool) {
	index, found := m.indexes[key]
	if found {
		value = m.values[index]
	}
	return value, found
}

// Set adds or replaces an entry.
func (m *OrderedMap[K, V]) Set(key K, value V) {
	if index, found := m.indexes[key]; found {
		m.values[index] = value
		return
	}
	if m.indexes == nil {
		m.indexes = map[K]int{}
	}
	m.indexes[key] = len(m.keys)
	m.keys, m.values = append(m.keys, key), append(m.values, value)
}

// Delete removes the entry of key, if any.
func (m *OrderedMap[K, V]) Delete(key K) {
	index, found := m.indexes[key]
	if !found {
		return
	}
	last := len(m.keys) - 1
	m.keys[index], m.values[index] = m.keys[last], m.values[last]
	m.indexes[m.keys[index]] = index
	delete(m.indexes, key)
	m.keys, m.values = slices.Delete(m.keys, last, last+1), slices.Delete(m.values, last, last+1)
}

// All iterates over the entries. The loop body may change the map: it does not visit entries
// that it added or deleted.
func (m *OrderedMap[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, key := range slices.Clone(m.keys) {
			if value, found := m.Get(key); found && !yield(key, value) {
				return
			}
		}
	}
}
