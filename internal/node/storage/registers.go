package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/pacing"
)

// Keys of the register database. Each commit stores its number in commitNumberKey and adds 1 to
// commitCountKey. They differ if commits are missing from the middle of the history, as when Pebble
// takes a corrupt manifest record for the end of the manifest.
const (
	registerKeyPrefix = "k"
	commitNumberKey   = "n"
	commitCountKey    = "c"
)

// registerStore implements env.RegisterStore. Writes collect in a group in memory, which reads
// consult first, while one goroutine commits the previous group. No event waits for a sync.
type registerStore struct {
	database     *database
	commitNumber uint64       // owned by the committing goroutine
	pacer        pacing.Pacer // likewise
	queries      *workerPool
	// closeMutex orders Close after the reads in progress.
	closeMutex sync.RWMutex

	// mutex is never held during I/O, since events take it.
	mutex              sync.Mutex
	queued, committing registerGroup
	isCommitting       bool
	// refused holds the completions of refused writes that have yet to run.
	refused []func(error)
}

// registerGroup holds the writes that share one sync.
type registerGroup struct {
	values    map[string][]byte
	callbacks []func(error)
	byteCount int
}

func newRegisterOptions() *pebble.Options {
	// The log is preallocated to the size of a memtable.
	options := &pebble.Options{MemTableSize: 1 << 20, Merger: &pebble.Merger{Name: "baton.sum", Merge: newSumMerger}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return options
}

func openRegisterStore(disk *disk) (*registerStore, error) {
	err := disk.removeDiscardedDirectory()
	if err == nil && disk.RestoresRegisters {
		err = disk.restoreQuarantinedRegisters()
	}
	if err != nil {
		return nil, err
	}
	database := &database{disk: disk, path: disk.getPath(registerDirectoryName), options: newRegisterOptions(), quarantine: disk.quarantineRegisters}
	database.onCorruption = sync.OnceFunc(func() {
		disk.hasFailedStore.Store(true)
		disk.tasks.start(func() { failStopFS{disk.files, disk}.runModification(database.writeMarker) })
	})
	store := &registerStore{database: database, pacer: pacing.NewControlPacer()}
	store.queries = &workerPool{tasks: disk.tasks, maxWorkers: 16, maxJobs: maxQueuedRequests}
	return store, database.openOrReplace(store.loadCommitNumber, disk.VerifiesRegisters)
}

func (s *registerStore) loadCommitNumber() error {
	number, numberErr := s.database.getNumber([]byte(commitNumberKey))
	count, countErr := s.database.getNumber([]byte(commitCountKey))
	err := cmp.Or(numberErr, countErr)
	if err != nil {
		return err
	}
	if number != count {
		return fmt.Errorf("commits are missing: commit_number=%d, commit_count=%d", number, count)
	}
	s.commitNumber = number
	return nil
}

func (s *registerStore) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	return s.database.Close()
}

func (s *registerStore) checkReadable() error {
	if s.database.DB == nil {
		return fmt.Errorf("%w: the register store is closed", env.ErrDiskFailed)
	}
	if s.database.isCorrupt.Load() {
		s.database.onCorruption() // a compaction may have found it during start-up
	}
	return s.database.getError()
}

func encodeRegisterKey(key string) []byte { return []byte(registerKeyPrefix + key) }

func (s *registerStore) Query(query func(env.RegisterReader) error, done func(error)) {
	disk := s.database.disk
	isQueued := s.queries.submit(func() {
		err := query(s)
		disk.Run(func() { done(err) })
	})
	if !isQueued {
		disk.refuseRequest("max_queued_reads", s.queries.maxJobs, done)
	}
}

func (s *registerStore) Get(key string) ([]byte, error) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	err := s.checkReadable()
	if err != nil {
		return nil, err
	}
	if value, isPending := s.getPendingValue(key); isPending {
		return value, nil
	}
	return s.database.getValue(encodeRegisterKey(key))
}

func (s *registerStore) getPendingValue(key string) (value []byte, isPending bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value, isPending = s.queued.values[key]
	if !isPending {
		value, isPending = s.committing.values[key]
	}
	return value, isPending
}

func (s *registerStore) Scan(from, end string, maxCount int) ([]env.KeyValue, error) {
	return s.scanRange(from, end, maxCount, false)
}

func (s *registerStore) ScanReverse(from, end string, maxCount int) ([]env.KeyValue, error) {
	return s.scanRange(from, end, maxCount, true)
}

func (s *registerStore) scanRange(from, end string, maxCount int, isReverse bool) (entries []env.KeyValue, err error) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	err = s.checkReadable()
	if err != nil || from >= end || maxCount <= 0 {
		return nil, err
	}
	pending, iterator, err := s.openRange(from, end)
	if err != nil {
		return nil, s.database.checkReadError(err)
	}
	seekFirst, advance := iterator.First, iterator.Next
	if isReverse {
		seekFirst, advance = iterator.Last, iterator.Prev
	}
	for isValid := seekFirst(); isValid; isValid = len(entries) < maxCount && advance() {
		key := string(iterator.Key()[len(registerKeyPrefix):])
		if _, isPending := pending[key]; !isPending {
			entries = append(entries, env.KeyValue{Key: key, Value: append([]byte{}, iterator.Value()...)})
		}
	}
	err = iterator.Close()
	if err != nil {
		return nil, s.database.checkReadError(err)
	}
	for key, value := range pending {
		if value != nil {
			entries = append(entries, env.KeyValue{Key: key, Value: value})
		}
	}
	slices.SortFunc(entries, func(a, b env.KeyValue) int { return cmp.Compare(a.Key, b.Key) })
	if isReverse {
		slices.Reverse(entries)
	}
	return entries[:min(len(entries), maxCount)], nil
}

// openRange returns the pending writes and the database of one instant, for from <= key < end.
func (s *registerStore) openRange(from, end string) (pending map[string][]byte, iterator *pebble.Iterator, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending = map[string][]byte{}
	for _, values := range []map[string][]byte{s.committing.values, s.queued.values} {
		for key, value := range values {
			if from <= key && key < end {
				pending[key] = value
			}
		}
	}
	iterator, err = s.database.NewIter(&pebble.IterOptions{LowerBound: encodeRegisterKey(from), UpperBound: encodeRegisterKey(end)})
	return pending, iterator, err
}

func (s *registerStore) Write(entries []env.KeyValue, done func(error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	disk := s.database.disk
	if s.queued.byteCount+s.committing.byteCount >= disk.limits.registerQueueBytes {
		s.refused = append(s.refused, done)
		disk.refusals.submit(func() { disk.Run(s.reportRefusals) })
		return
	}
	if s.queued.values == nil {
		s.queued.values = map[string][]byte{}
	}
	for _, entry := range entries {
		s.queued.values[entry.Key] = entry.Value
		s.queued.byteCount += len(entry.Key) + len(entry.Value)
	}
	s.queued.byteCount += env.QueueOverheadBytes
	s.queued.callbacks = append(s.queued.callbacks, done)
	if !s.isCommitting {
		s.isCommitting = true
		disk.tasks.start(s.commitGroups)
	}
}

// reportRefusals runs in an event.
func (s *registerStore) reportRefusals() {
	s.mutex.Lock()
	refused := s.refused
	s.refused = nil
	s.mutex.Unlock()
	for _, done := range refused {
		done(newRefusal("register_queue_bytes", s.database.disk.limits.registerQueueBytes))
	}
}

func (s *registerStore) commitGroups() {
	for group, exists := s.takeGroup(); exists; group, exists = s.takeGroup() {
		s.pacer.StartBatch(time.Now())
		err := s.commitValues(group.values)
		s.database.disk.Run(func() {
			s.reportRefusals() // A barrier would otherwise confirm an earlier write that was dropped.
			for _, done := range group.callbacks {
				done(err)
			}
		})
		s.database.disk.tasks.sleep(s.pacer.GetDelay(time.Now()))
	}
}

func (s *registerStore) takeGroup() (group registerGroup, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.committing, s.queued = s.queued, registerGroup{}
	s.isCommitting = len(s.committing.callbacks) > 0 && !s.database.disk.tasks.isStopped()
	return s.committing, s.isCommitting
}

func (s *registerStore) commitValues(values map[string][]byte) error {
	err := s.database.getError()
	if errors.Is(err, env.ErrDiskFailed) {
		return fmt.Errorf("%w: %w", env.ErrWriteNotStarted, err)
	}
	// A group of barriers needs no sync, because all earlier groups are synced.
	if err != nil || len(values) == 0 {
		return err
	}
	s.commitNumber++
	return s.database.commitBatch(pebble.Sync, func(update writeBatch) {
		for key, value := range values {
			update.setValue(encodeRegisterKey(key), value)
		}
		update.setValue([]byte(commitNumberKey), encodeNumber(s.commitNumber))
		_ = update.batch.Merge([]byte(commitCountKey), encodeNumber(1), nil)
	})
}

// sumMerger is a Pebble merge operator that adds numbers.
type sumMerger struct{ sum uint64 }

func newSumMerger(_, value []byte) (pebble.ValueMerger, error) {
	merger := &sumMerger{}
	return merger, merger.MergeNewer(value)
}

func (m *sumMerger) MergeNewer(value []byte) error {
	number, _ := binary.Uvarint(value)
	m.sum += number
	return nil
}

func (m *sumMerger) MergeOlder(value []byte) error { return m.MergeNewer(value) }

func (m *sumMerger) Finish(bool) ([]byte, io.Closer, error) { return encodeNumber(m.sum), nil, nil }
