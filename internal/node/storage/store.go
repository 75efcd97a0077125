// Package storage implements env.ChunkStore and env.RegisterStore in one directory.
// docs/storage.md describes the files.
//
// Invariants:
//   - The chunk files are the source of truth. The index can be rebuilt from them.
//   - An index entry is written only after its record is synced, and a synced block of a chunk
//     file is never written again.
//   - Space is freed only after the index durably stopped referring to it, and never because a read failed.
//   - A file that holds bytes of a record without an entry is a candidate for erasure.
//   - After a failed write or sync, no write of this boot succeeds (S7).
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	indexDirectoryName    = "index"
	registerDirectoryName = "registers"
	chunkDirectoryPrefix  = "chunks-"
)

// Config configures a Store. Directory and Run are required.
type Config struct {
	Directory string
	// Run runs a completion as an event. It is never called during a call to a store.
	Run func(event func())
	// GetSyncDelay returns a delay that fault injection adds to every sync.
	GetSyncDelay func(appendedBytes int) time.Duration
	// GetReadDelay does the same for each read of chunks.
	GetReadDelay func(byteCount int) time.Duration
	// CommitInterval is the minimum time between the starts of two chunk writes.
	CommitInterval time.Duration
	// BufferedIO writes chunks through the page cache, so that recent chunks are read from memory.
	// It is off because it halves the peak throughput (journal/buffered-or-direct-io.md). Turn it on
	// for a filesystem without O_DIRECT.
	BufferedIO bool
	// RegisterScrubInterval, if not 0, is the pause between two verifications of all register tables.
	RegisterScrubInterval time.Duration
	// VerifiesRegisters makes Open read all register tables, as it does after a boot that found them corrupt.
	VerifiesRegisters bool
	// RestoresRegisters makes Open replace the registers by the quarantined ones, if those are intact.
	RestoresRegisters bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Store owns a data directory.
type Store struct {
	chunks    *chunkStore
	registers *registerStore
	closeOnce func() error
}

// Open locks config.Directory, creating it if necessary, and recovers both stores.
func Open(config Config) (*Store, error) {
	store, err := openStore(config, osFileSystem{vfs.Default}, defaultLimits)
	if err != nil {
		return nil, fmt.Errorf("open data directory %q: %w", config.Directory, err)
	}
	return store, nil
}

// IsStoreDirectory reports whether Open creates a subdirectory with that name for chunks or registers.
func IsStoreDirectory(name string) bool {
	return name == indexDirectoryName || name == registerDirectoryName || name == quarantineDirectoryName || strings.HasPrefix(name, chunkDirectoryPrefix)
}

// limits holds the bounds that tests reduce.
type limits struct {
	// fileBytes is the size at which a chunk file is closed.
	fileBytes int64
	// appendQueueBytes and registerQueueBytes bound the writes that have not completed.
	appendQueueBytes, registerQueueBytes int
	// compactionDelay is how long after its first deletion a file is erased, if space is plentiful.
	compactionDelay time.Duration
	// rebuildWaitTimeout is how long after the start of an index rebuild queries wait for it.
	rebuildWaitTimeout time.Duration
	// deletionInterval is the minimum spacing of rounds of deletions. Each one flushes the index.
	deletionInterval time.Duration
	// erasureTimeSlice is how long erasures may keep deletions waiting.
	erasureTimeSlice time.Duration
	// ioErrorTimeout is how long reads must keep failing before the data counts as lost.
	ioErrorTimeout time.Duration
	readRetryUnit  time.Duration
}

var defaultLimits = limits{
	// Start-up after a crash scans about one file: 0.3 s at 400 MB/s.
	fileBytes:          128 << 20,
	appendQueueBytes:   env.AppendQueueBytes,
	registerQueueBytes: env.RegisterQueueBytes,
	// The segments of a file expire, or are archived, within 5 minutes and an audit of each other. That leaves
	// 2 minutes until no deleted byte may remain.
	compactionDelay: 8 * time.Minute,
	// Half of the time for a takeover. A refused caller uses another replica.
	rebuildWaitTimeout: time.Second,
	// A node that stores 50 MB/s flushes as often when it closes its files.
	deletionInterval: 2500 * time.Millisecond,
	// It exceeds deletionInterval, so a backlog of erasures never pauses.
	erasureTimeSlice: 5 * time.Second,
	// It outlasts a failover of shared storage. Other replicas serve the data meanwhile.
	ioErrorTimeout: 5 * time.Minute,
	readRetryUnit:  time.Millisecond,
}

func openStore(config Config, files fileSystem, limits limits) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	disk := newDisk(config, files, limits)
	lock, err := disk.lockDirectory()
	if err != nil {
		return nil, err
	}
	err = disk.releaseBallast()
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	chunks, err := openChunkStore(disk)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	registers, err := openRegisterStore(disk)
	if err != nil {
		return nil, errors.Join(err, closeStores(disk, chunks, lock))
	}
	registers.startScrubber()
	disk.startSpaceMonitor(chunks.reclaimer.resumeDeferredWork)
	return &Store{chunks, registers, sync.OnceValue(func() error { return closeStores(disk, chunks, registers, lock) })}, nil
}

func closeStores(disk *disk, closers ...io.Closer) (err error) {
	disk.tasks.stopAndWait()
	for _, closer := range closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// Chunks returns the chunk store.
func (s *Store) Chunks() env.ChunkStore { return s.chunks }

// CollectAppends calls collect, and then writes the appends that are due, on the calling goroutine. It is called outside
// events, about once per two commit intervals. If collect blocks, the next call or StartSync starts the write.
func (s *Store) CollectAppends(collect func()) { s.chunks.writer.collectAppends(collect) }

// Registers returns the register store.
func (s *Store) Registers() env.RegisterStore { return s.registers }

// HasCorruptRegisters reports whether every register operation fails until the directory is opened again.
func (s *Store) HasCorruptRegisters() bool { return s.registers.database.isCorrupt.Load() }

// Close waits for the I/O in progress and unlocks the directory. Requests that are still queued,
// or made later, may never complete. It must be called outside an event.
func (s *Store) Close() error { return s.closeOnce() }
