package world

import (
	"slices"
	"strings"

	"github.com/covey-live/baton/internal/core/env"
)

// registerTable is sorted by key. Its values are immutable.
type registerTable []env.KeyValue

func (t registerTable) clone() registerTable { return slices.Clone(t) }

func (t registerTable) findKey(key string) (int, bool) {
	return slices.BinarySearchFunc(t, key, func(entry env.KeyValue, key string) int { return strings.Compare(entry.Key, key) })
}

func (t registerTable) getRange(from, end string) registerTable {
	first, _ := t.findKey(from)
	last, _ := t.findKey(end)
	return t[first:max(first, last)]
}

func (t registerTable) applyWrite(entries []env.KeyValue) registerTable {
	for _, entry := range entries {
		switch index, found := t.findKey(entry.Key); {
		case found && entry.Value == nil:
			t = slices.Delete(t, index, index+1)
		case found:
			t[index] = entry
		case entry.Value != nil:
			t = slices.Insert(t, index, entry)
		}
	}
	return t
}

// registerStore implements env.RegisterStore for one boot.
type registerStore struct {
	syncQueue
	disk *Disk
	// visible includes the unsynced writes.
	visible registerTable
}

func (s *registerStore) Get(key string) ([]byte, error) {
	if index, found := s.visible.findKey(key); found {
		return s.visible[index].Value, nil
	}
	return nil, nil
}

func (s *registerStore) Scan(from, end string, maxCount int) ([]env.KeyValue, error) {
	entries := s.visible.getRange(from, end)
	return entries[:min(len(entries), maxCount)].clone(), nil
}

func (s *registerStore) ScanReverse(from, end string, maxCount int) ([]env.KeyValue, error) {
	entries := s.visible.getRange(from, end)
	entries = entries[max(len(entries)-maxCount, 0):].clone()
	slices.Reverse(entries)
	return entries, nil
}

func (s *registerStore) Write(entries []env.KeyValue, done func(error)) {
	entries = slices.Clone(entries)
	s.visible = s.visible.applyWrite(entries)
	s.enqueueWrite(s.disk.RegisterSyncLatency, pendingWrite{unitCount: 1, done: done, persist: func(int) {
		s.disk.image.registers = s.disk.image.registers.applyWrite(entries)
		if s.disk.OnRegistersSynced != nil {
			s.disk.OnRegistersSynced(entries)
		}
	}})
}
