package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/covey-live/baton/internal/machine"
)

// databaseCacheBytes bounds the block cache and the memtables of one database. It is allocated on use.
const databaseCacheBytes = 16 << 20

var errCorruptDatabase = fmt.Errorf("database: %w", machine.ErrCorrupt)

// database is a Pebble database that survives disk failures and corruption. Once found corrupt, it
// is marked by a file beside its directory, and is empty when it is next opened.
type database struct {
	*pebble.DB
	disk      *disk
	path      string
	isCorrupt atomic.Bool
}

// openDatabase opens the database in the subdirectory name. It empties the database if it is
// marked as corrupt, cannot be opened, or fails verify.
func openDatabase(disk *disk, name string, options *pebble.Options, verify func(*database) error) (*database, error) {
	d := &database{disk: disk, path: disk.getPath(name)}
	if _, err := disk.files.Stat(d.getMarkerPath()); errors.Is(err, fs.ErrNotExist) {
		err := d.openAndVerify(options, verify)
		if err == nil || isEnvironmentError(err) || disk.getFailure() != nil {
			return d, cmp.Or(disk.getFailure(), err)
		}
		disk.corruptionCount.Inc()
		disk.Logger.Error("database is corrupt", "path", d.path, "error", err)
	} else if err != nil {
		return nil, err
	}
	disk.Logger.Warn("replacing a corrupt database with an empty one", "path", d.path)
	if err := d.removeFiles(); err != nil {
		return nil, err
	}
	d.isCorrupt.Store(false)
	err := d.openAndVerify(options, verify)
	return d, cmp.Or(disk.getFailure(), err)
}

func (d *database) openAndVerify(options *pebble.Options, verify func(*database) error) (err error) {
	options = options.Clone()
	options.FS = failStopFS{d.disk.files, d.disk}
	options.FormatMajorVersion = pebble.FormatTableFormatV6 // checksums table footers, and logs sync offsets
	options.CacheSize = databaseCacheBytes
	options.MaxOpenFiles = 128
	options.MemTableStopWritesThreshold = 4
	options.L0StopWritesThreshold = math.MaxInt32 // a compaction backlog never stalls a commit
	options.DisableTableStats = true              // they open every table at start-up
	options.Logger = databaseLogger{d}
	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) { _ = d.checkReadError(err) },
		DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = d.checkReadError(info.Details) },
	}
	options.Experimental.FileCacheShards = 1 // each shard has a goroutine
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.CompactionScheduler = &compactionScheduler{database: d}
	if d.DB, err = pebble.Open(d.path, options); err != nil {
		return err
	}
	if err := cmp.Or(verify(d), d.getError()); err != nil {
		return errors.Join(err, d.Close())
	}
	return nil
}

func (d *database) getMarkerPath() string { return d.path + ".corrupt" }

func (d *database) writeMarker() error {
	marker, err := d.disk.files.Create(d.getMarkerPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), d.disk.syncDirectory(d.disk.Directory))
}

// removeFiles empties the database. The marker exists throughout, so that a crash cannot leave a
// part of the database in use.
func (d *database) removeFiles() error {
	if err := d.writeMarker(); err != nil {
		return err
	}
	if err := errors.Join(d.disk.files.RemoveAll(d.path), d.disk.syncDirectory(d.disk.Directory)); err != nil {
		return err
	}
	return errors.Join(d.disk.files.Remove(d.getMarkerPath()), d.disk.syncDirectory(d.disk.Directory))
}

// checkReadError converts an error of Pebble, and marks the database if it shows corruption.
func (d *database) checkReadError(err error) error {
	if err == nil || isEnvironmentError(err) {
		return err
	}
	if failure := d.disk.getFailure(); failure != nil {
		return failure // Pebble may have read a table that failStopFS discarded.
	}
	if !d.isCorrupt.Swap(true) && d.disk.isMonitored.Load() {
		d.disk.corruptionCount.Inc()
		d.disk.failedGauge.Set(1)
		d.disk.Logger.Error("database is corrupt; restart the node to rebuild it", "path", d.path, "error", err)
		d.disk.tasks.start(func() { failStopFS{d.disk.files, d.disk}.runModification(d.writeMarker) })
	}
	return fmt.Errorf("%w: path=%q: %w", errCorruptDatabase, d.path, err)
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
	if err := d.disk.getFailure(); err != nil {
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
	database  *database
	isRunning atomic.Bool

	mutex  sync.Mutex // held while calling target, which must not be called after Unregister
	target pebble.DBForCompaction
}

func (s *compactionScheduler) Register(_ int, target pebble.DBForCompaction) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.target = target
}

func (s *compactionScheduler) Unregister() { s.Register(0, nil) }

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	return s.database.getError() == nil && s.isRunning.CompareAndSwap(false, true), s
}

// Done starts the next compaction. One that is refused meanwhile starts after the next flush.
func (s *compactionScheduler) Done() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.target == nil || s.database.getError() != nil || !s.target.Schedule(s) {
		s.isRunning.Store(false)
	}
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
