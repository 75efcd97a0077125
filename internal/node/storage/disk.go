package storage

import (
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	// maxReserveBytes is the free space that appends leave to the registers, the index and
	// compaction. It holds their write queues and one compacted file. A filesystem below 4 GiB
	// reserves a sixteenth of its size.
	maxReserveBytes = 256 << 20
	// fullReserveFactor sets DiskHealth.Full at this multiple of the reserve, which leaves owners
	// 5 s at 150 MB/s to move their segments.
	fullReserveFactor = 4
	// Above that threshold, additional copies leave live streams an eighth of the size of the chunk files,
	// within minKeptBytes and maxKeptBytes, and at most a tenth of the filesystem.
	keptChunkDivisor, keptFilesystemDivisor = 8, 10
	minKeptBytes, maxKeptBytes              = 1 << 30, 32 << 30
	spacePollInterval                       = time.Second
)

// disk holds what both stores share: the filesystem, its free space and its failure state.
type disk struct {
	Config
	files    fileSystem
	limits   limits
	tasks    *taskGroup
	refusals workerPool

	failure atomic.Pointer[error]
	isFull  atomic.Bool
	isOpen  atomic.Bool // set once Open has succeeded
	// headroomBytes is the free space above the threshold of isFull.
	headroomBytes, spareBytes atomic.Int64
	// chunkFileBytes is the indexed length of all chunk files at their last check.
	chunkFileBytes atomic.Int64
	stalls         stallDetector
	// spaceWaitCount is the number of database modifications that wait for space.
	spaceWaitCount atomic.Int64
	// hasFailedStore is set after a failure, and if the register store is corrupt.
	hasFailedStore atomic.Bool

	// compactedBytes and databaseBytes are parts of writtenBytes.
	compactedBytes, databaseBytes prometheus.Counter
	writtenBytes, corruptionCount prometheus.Counter
	availableBytes                prometheus.Gauge
	syncSeconds                   prometheus.Histogram
}

func newDisk(config Config, files fileSystem, limits limits) *disk {
	tasks := &taskGroup{stopped: make(chan struct{})}
	metrics := promauto.With(config.Registerer)
	d := &disk{
		Config: config, files: retryingFS{files, limits.readRetryUnit}, limits: limits, tasks: tasks, stalls: stallDetector{pendingCounts: map[int]int{}},
		// A refusal does no I/O, so this queue drains as fast as events can fill it.
		refusals:        workerPool{tasks: tasks, maxWorkers: 1, maxJobs: math.MaxInt},
		writtenBytes:    metrics.NewCounter(prometheus.CounterOpts{Name: "baton_disk_written_bytes_total", Help: "Bytes written to chunk files, the index and the registers."}),
		compactedBytes:  metrics.NewCounter(prometheus.CounterOpts{Name: "baton_disk_compacted_bytes_total", Help: "Bytes of live records that were copied to free the rest of their chunk files."}),
		databaseBytes:   metrics.NewCounter(prometheus.CounterOpts{Name: "baton_disk_database_written_bytes_total", Help: "Bytes written to the index and the registers."}),
		corruptionCount: metrics.NewCounter(prometheus.CounterOpts{Name: "baton_disk_corruptions_total", Help: "Chunk records and databases found corrupt."}),
		availableBytes:  metrics.NewGauge(prometheus.GaugeOpts{Name: "baton_disk_available_bytes", Help: "Free space of the filesystem of the data directory."}),
		syncSeconds:     metrics.NewHistogram(prometheus.HistogramOpts{Name: "baton_disk_sync_seconds", Help: "Duration of syncs.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 7)}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "baton_disk_failed", Help: "1 while the disk is stalled. After a failed write or sync, or with a corrupt register store, 1 until the node restarts."}, func() float64 {
		if d.hasFailedStore.Load() || d.stalls.isStalled.Load() {
			return 1
		}
		return 0
	})
	return d
}

func (d *disk) lockDirectory() (io.Closer, error) {
	err := d.createDirectory(d.Directory)
	if err != nil {
		return nil, err
	}
	lock, err := d.files.Lock(d.getPath("LOCK"))
	if err != nil {
		return nil, fmt.Errorf("acquire the exclusive lock, which another node may hold: %w", err)
	}
	return lock, nil
}

func (d *disk) getPath(name string) string { return d.files.PathJoin(d.Directory, name) }

// createDirectory durably creates path and its missing ancestors.
func (d *disk) createDirectory(path string) error {
	parent := d.files.PathDir(path)
	_, err := d.files.Stat(path)
	if err == nil || parent == path {
		return err
	}
	err = d.createDirectory(parent)
	if err != nil {
		return err
	}
	err = d.files.MkdirAll(path, 0o700)
	if err != nil {
		return err
	}
	return d.syncDirectory(parent)
}

func (d *disk) syncDirectory(path string) error {
	directory, err := d.files.OpenDir(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return d.runSync(directory.Sync)
}

func (d *disk) runSync(sync func() error) error { return d.runAppendSync(0, sync) }

// runAppendSync is the path of every sync. Any error is fatal, because the kernel may have dropped the
// dirty pages.
func (d *disk) runAppendSync(appendedBytes int, sync func() error) error {
	err := d.getFailure()
	if err != nil {
		return err
	}
	defer prometheus.NewTimer(d.syncSeconds).ObserveDuration()
	if d.GetSyncDelay != nil {
		d.tasks.sleep(d.GetSyncDelay(appendedBytes))
	}
	defer d.stalls.finishCall(d.stalls.startCall())
	return d.failOnError(sync())
}

// failOnError marks the disk as failed unless cause is nil, and returns its first failure.
func (d *disk) failOnError(cause error) error {
	if cause != nil {
		failure := fmt.Errorf("%w: %w", env.ErrDiskFailed, cause)
		isSwapped := d.failure.CompareAndSwap(nil, &failure)
		if isSwapped {
			d.hasFailedStore.Store(true)
			d.Logger.Error("disk failed; all writes are refused until the node restarts", "directory", d.Directory, "error", cause.Error())
		}
	}
	return d.getFailure()
}

func (d *disk) getFailure() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// checkSpace updates isFull, and returns ErrDiskFull if neededBytes would reduce the reserve.
func (d *disk) checkSpace(neededBytes int64) error {
	defer d.stalls.finishCall(d.stalls.startCall())
	usage, err := d.files.GetDiskUsage(d.Directory)
	if err != nil {
		return err
	}
	reserveBytes := min(maxReserveBytes, usage.TotalBytes/16)
	d.availableBytes.Set(float64(usage.AvailBytes))
	headroomBytes := int64(usage.AvailBytes) - int64(fullReserveFactor*reserveBytes)
	d.headroomBytes.Store(headroomBytes)
	d.spareBytes.Store(headroomBytes - min(max(d.chunkFileBytes.Load()/keptChunkDivisor, minKeptBytes), maxKeptBytes, int64(usage.TotalBytes/keptFilesystemDivisor)))
	isFull := headroomBytes < 0
	wasFull := d.isFull.Swap(isFull)
	if wasFull != isFull {
		d.Logger.Warn("free disk space crossed the threshold", "is_full", isFull, "available_bytes", usage.AvailBytes)
	}
	if usage.AvailBytes < reserveBytes+uint64(neededBytes) {
		return fmt.Errorf("%w: available_bytes=%d, needed_bytes=%d, reserve_bytes=%d", env.ErrDiskFull, usage.AvailBytes, neededBytes, reserveBytes)
	}
	return nil
}

// startSpaceMonitor keeps isFull and the stall detector current, and calls onPoll after each poll.
func (d *disk) startSpaceMonitor(onPoll func()) {
	hasBallast := false
	pollSpace := func() {
		_ = d.checkSpace(0) // Appends report the error.
		onPoll()
		hasBallast = hasBallast || d.allocateBallast()
	}
	d.isOpen.Store(true)
	pollSpace()
	for _, poll := range []func(){d.checkStall, pollSpace} { // pollSpace may itself stall.
		d.tasks.start(func() {
			for d.tasks.sleep(spacePollInterval) {
				poll()
			}
		})
	}
}

// refuseRequest calls done with ErrQueueFull in a later event.
func (d *disk) refuseRequest(limitName string, limit int, done func(error)) {
	d.postError(newRefusal(limitName, limit), done)
}

func (d *disk) postError(err error, done func(error)) {
	d.refusals.submit(func() { d.Run(func() { done(err) }) })
}
