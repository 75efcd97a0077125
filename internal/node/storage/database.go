package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/covey-live/baton/internal/core/env"
)

// databaseCacheBytes bounds the block cache and the memtables of one database. It is allocated on use.
const databaseCacheBytes = 16 << 20

const (
	// Every flush spans the keys of all streams, so merging it rewrites the whole base level.
	// baseLevelBytes bounds that cost at the size of a memtable, where Pebble's default is 64 MiB.
	baseLevelBytes = 4 << 20
	// flushesPerMerge flushes share one such merge. A lookup reads one more table for each.
	flushesPerMerge = 6
	// compactionRetryDelay follows a failed compaction. One that lacks space briefly takes all of it.
	compactionRetryDelay = 30 * time.Second
	// maxIOErrorGap separates two I/O errors that count as one. A scrub or a compaction meets a bad block more often.
	maxIOErrorGap = 2 * time.Minute
)

var errCorruptDatabase = fmt.Errorf("database: %w", env.ErrCorrupt)

// database is a Pebble database that survives disk failures and corruption. While a marker file
// exists beside its directory, its contents are not trusted.
type database struct {
	*pebble.DB // nil while closed
	disk       *disk
	path       string
	options    *pebble.Options
	isCorrupt  atomic.Bool
	// onCorruption is called, without blocking, for each corruption found after start-up.
	onCorruption func()
	// quarantine is set unless the contents can be recomputed. It moves the directory away in place of a deletion.
	quarantine func() error

	ioErrorMutex                sync.Mutex
	firstIOError, latestIOError time.Time
}

// openAndLoad opens the database and calls loadState. With verifiesTables it also reads all tables.
func (d *database) openAndLoad(loadState func() error, verifiesTables bool) error {
	err := d.openFiles()
	if err == nil {
		err = loadState()
	}
	if err == nil && verifiesTables {
		err = d.verifyTables(false)
	}
	return cmp.Or(err, d.getError())
}

// openOrReplace opens the database. It empties one that cannot be opened or fails loadState. With a marker,
// it empties one that can be recomputed, and verifies any other.
func (d *database) openOrReplace(loadState func() error, verifiesTables bool) error {
	hasMarker, _, err := d.findMarkers()
	if err != nil {
		return err
	}
	if !hasMarker || d.quarantine != nil {
		err = d.openAndLoad(loadState, verifiesTables || hasMarker)
		if err == nil && hasMarker {
			return d.closeOnError(d.removeMarker())
		}
		if err == nil || isEnvironmentError(err) || d.disk.getFailure() != nil {
			return d.closeOnError(err)
		}
		d.reportCorruption(err)
	}
	err = d.replaceWithEmpty()
	if err == nil {
		err = cmp.Or(loadState(), d.removeMarker())
	}
	return d.closeOnError(err)
}

func (d *database) closeOnError(err error) error {
	if err != nil {
		return errors.Join(err, d.Close())
	}
	return nil
}

func (d *database) openFiles() (err error) {
	options := d.options.Clone()
	options.FS = failStopFS{d.disk.files, d.disk}
	options.FormatMajorVersion = pebble.FormatTableFormatV6 // checksums table footers, and logs sync offsets
	options.CacheSize = databaseCacheBytes
	options.MaxOpenFiles = 128
	options.LBaseMaxBytes = baseLevelBytes
	options.L0CompactionThreshold = 2 * flushesPerMerge // Pebble compacts at half of this value
	options.MemTableStopWritesThreshold = 4
	options.L0StopWritesThreshold = math.MaxInt32 // a compaction backlog never stalls a commit
	options.DisableTableStats = true              // they open every table at start-up
	options.Logger = databaseLogger{d}
	scheduler := &compactionScheduler{database: d}
	options.EventListener = &pebble.EventListener{
		CompactionEnd:   func(info pebble.CompactionInfo) { scheduler.recordResult(info.Err) },
		BackgroundError: func(err error) { _ = d.checkReadError(err) },
		DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = d.checkReadError(info.Details) },
	}
	options.Experimental.FileCacheShards = 1 // each shard has a goroutine
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.CompactionScheduler = scheduler
	d.DB, err = pebble.Open(d.path, options)
	return cmp.Or(d.disk.getFailure(), err)
}

func (d *database) Close() (err error) {
	if d.DB != nil {
		err = d.DB.Close()
		d.DB = nil
	}
	return err
}

func (d *database) getMarkerPath() string { return d.path + ".corrupt" }

func (d *database) writeMarker() error {
	marker, err := d.disk.files.Create(d.getMarkerPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), d.disk.syncDirectory(d.disk.Directory))
}

func (d *database) removeMarker() error {
	return errors.Join(d.disk.files.Remove(d.getMarkerPath()), d.disk.syncDirectory(d.disk.Directory))
}

// replaceWithEmpty empties the database. It first writes the marker, which the caller removes, so
// that a crash cannot leave a partial database in use.
func (d *database) replaceWithEmpty() error {
	d.disk.Logger.Warn("replacing a database with an empty one", "path", d.path)
	_ = d.Close() // the contents are not trusted
	err := d.writeMarker()
	if err != nil {
		return err
	}
	if d.quarantine != nil {
		err = d.quarantine()
	} else {
		err = errors.Join(d.disk.files.RemoveAll(d.path), d.disk.syncDirectory(d.disk.Directory))
	}
	if err != nil {
		return err
	}
	d.isCorrupt.Store(false)
	return d.openFiles()
}

func (d *database) reportCorruption(cause error) {
	wasCorrupt := d.isCorrupt.Swap(true)
	if !wasCorrupt && !d.options.ReadOnly {
		d.disk.corruptionCount.Inc()
		d.disk.Logger.Error("database is corrupt", "path", d.path, "error", cause.Error())
	}
}

// checkReadError converts an error of Pebble, and marks the database if it shows corruption.
func (d *database) checkReadError(err error) error {
	if err == nil || isEnvironmentError(err) {
		return markRefusal(err)
	}
	failure := d.disk.getFailure()
	if failure != nil {
		return failure // Pebble may have read a table that failStopFS discarded.
	}
	if isIOError(err) && d.recordIOError(err) < d.disk.limits.ioErrorTimeout {
		return fmt.Errorf("%w: %w: path=%q: %w", env.ErrQueueFull, env.ErrUnreadable, d.path, err)
	}
	d.reportCorruption(err)
	if d.disk.isOpen.Load() && !d.options.ReadOnly {
		d.onCorruption()
	}
	return fmt.Errorf("%w: path=%q: %w", errCorruptDatabase, d.path, err)
}

// recordIOError returns the time for which reads of the database have been failing.
func (d *database) recordIOError(cause error) time.Duration {
	d.ioErrorMutex.Lock()
	defer d.ioErrorMutex.Unlock()
	now := time.Now()
	if now.Sub(d.latestIOError) > maxIOErrorGap {
		d.firstIOError = now
		d.disk.Logger.Warn("database is unreadable; the affected requests are refused", "path", d.path, "error", cause.Error())
	}
	d.latestIOError = now
	return now.Sub(d.firstIOError)
}

// getError returns an error if the disk has failed or the database is corrupt.
func (d *database) getError() error {
	if d.isCorrupt.Load() {
		return fmt.Errorf("%w: path=%q", errCorruptDatabase, d.path)
	}
	return d.disk.getFailure()
}

// getValue returns a copy of the value of key, or nil if it has none.
func (d *database) getValue(key []byte) ([]byte, error) {
	value, closer, err := d.Get(key)
	if err != nil {
		return nil, d.checkReadError(ignoreError(err, pebble.ErrNotFound))
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

// getNumber returns the number stored at key, or 0 if there is none.
func (d *database) getNumber(key []byte) (uint64, error) {
	value, err := d.getValue(key)
	number, _ := binary.Uvarint(value)
	return number, err
}

func encodeNumber(number uint64) []byte { return binary.AppendUvarint(nil, number) }

// iterateRange calls use with an iterator over from <= key < end. If it returns an error, the
// iterator may have ended early.
func (d *database) iterateRange(from, end []byte, use func(*pebble.Iterator) error) error {
	iterator, err := d.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: end})
	if err == nil {
		err = cmp.Or(use(iterator), iterator.Close())
	}
	return d.checkReadError(err)
}

// writeBatch is an atomic update of a database.
type writeBatch struct{ batch *pebble.Batch }

// setValue copies key and value into the batch. A nil value deletes the key.
func (b writeBatch) setValue(key, value []byte) {
	// Only an indexed batch can return an error.
	if value == nil {
		_ = b.batch.Delete(key, nil)
	} else {
		_ = b.batch.Set(key, value, nil)
	}
}

func (d *database) commitBatch(options *pebble.WriteOptions, fill func(writeBatch)) error {
	err := d.disk.getFailure()
	if err != nil {
		return err
	}
	batch := d.NewBatch()
	defer batch.Close()
	fill(writeBatch{batch})
	return d.disk.failOnError(batch.Commit(options))
}

type databaseLogger struct{ *database }

func (databaseLogger) Infof(string, ...any) {}

func (l databaseLogger) Errorf(format string, arguments ...any) {
	l.disk.Logger.Error("database error", "path", l.path, "error", fmt.Sprintf(format, arguments...))
}

// Fatalf reports a violated invariant of Pebble; failStopFS keeps I/O errors away from it.
func (databaseLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}

// compactionScheduler runs one Pebble compaction at a time, and none after a failure or
// corruption. The default scheduler retries a failed compaction forever, and wakes an idle process
// ten times a second.
type compactionScheduler struct {
	database *database

	// compactorMutex is held across Schedule, which must not run once Close has called Unregister.
	compactorMutex sync.Mutex
	compactor      pebble.DBForCompaction

	mutex                 sync.Mutex
	isRunning, hasRefused bool

	needsRetryDelay atomic.Bool
}

func (s *compactionScheduler) recordResult(err error) {
	if isOutOfSpace(err) || isIOError(err) {
		s.needsRetryDelay.Store(true)
	}
}

func (s *compactionScheduler) Register(_ int, compactor pebble.DBForCompaction) {
	s.compactor = compactor
}

func (s *compactionScheduler) Unregister() {
	s.compactorMutex.Lock()
	defer s.compactorMutex.Unlock()
	s.compactor = nil
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRunning || s.database.getError() != nil {
		s.hasRefused = true
		return false, nil
	}
	s.isRunning = true
	return true, s
}

// Done starts the next compaction. After a refusal, Pebble does not call TrySchedule again until
// Schedule has returned false.
func (s *compactionScheduler) Done() {
	tasks := s.database.disk.tasks
	needsDelay := s.needsRetryDelay.Swap(false)
	if needsDelay {
		tasks.start(func() {
			hasElapsed := tasks.sleep(compactionRetryDelay)
			if hasElapsed {
				s.Done()
			}
		})
		return
	}
	for !s.startNextCompaction() {
		isReleased := s.releaseUnlessRefused()
		if isReleased {
			return
		}
	}
}

func (s *compactionScheduler) startNextCompaction() (isStarted bool) {
	s.compactorMutex.Lock()
	defer s.compactorMutex.Unlock()
	return s.compactor != nil && s.database.getError() == nil && s.compactor.Schedule(s)
}

// releaseUnlessRefused ends the grant, unless TrySchedule has refused since the previous call.
func (s *compactionScheduler) releaseUnlessRefused() (isReleased bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRunning, s.hasRefused = s.hasRefused, false
	return !s.isRunning
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
