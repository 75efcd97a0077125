package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// maxCorruptRecords bounds corruptRecords to about 10 MB. A read finds an evicted one again.
const maxCorruptRecords = 1 << 16

// fileCheckInterval is the minimum pause between two checks of the lengths of all chunk files.
const fileCheckInterval = time.Second

var errUnreadableFile = fmt.Errorf("chunk file cannot be opened: %w", env.ErrCorrupt)

// damage describes a record or a file that could not be read.
type damage struct {
	// header is that of a record, if it is known. readableLength is that of a file.
	header         *recordHeader
	readableLength int64
	// isIOError says that the cause may pass. A record is then read again at retryAt.
	isIOError        bool
	foundAt, retryAt time.Time
}

// knownDamage is what this boot has found corrupt or missing. It is not stored, because a read error may pass.
type knownDamage struct {
	corruptRecords *lru.Cache[location, damage]
	// damagedFiles has the files that are missing, unreadable or truncated. It is replaced under fileMutex.
	damagedFiles atomic.Pointer[map[fileID]damage]
	fileMutex    sync.Mutex
	// onDamagedFile is called, without blocking, for each file that is added after start-up.
	onDamagedFile func(fileID)

	// Owned by start-up, and then by events. unreported waits for damageObserver.
	damageObserver func(*record.SegmentKey)
	unreported     []*record.SegmentKey
}

func (s *chunkStore) WatchDamage(previous env.ChunkPosition, observer func(*record.SegmentKey)) {
	s.damageObserver = observer
	if !s.index.hasRecovered(previous) {
		observer(nil)
	}
	for _, key := range s.unreported {
		observer(key)
	}
	s.unreported = nil
	s.tasks.start(s.monitorFiles)
}

// notifyDamage must not be called in an event. key is nil if the segments are unknown.
func (d *chunkDirectory) notifyDamage(key *record.SegmentKey) {
	notify := func() {
		switch {
		case d.damageObserver != nil:
			d.damageObserver(key)
		case len(d.unreported) < maxCorruptRecords:
			d.unreported = append(d.unreported, key)
		default:
			d.unreported[0] = nil
		}
	}
	if d.isOpen.Load() {
		d.Run(notify)
	} else {
		notify()
	}
}

// reportCorruption records a corrupt record. header is nil if it is unreadable.
func (d *chunkDirectory) reportCorruption(source location, header *recordHeader, cause error) {
	if isKnown, _ := d.corruptRecords.ContainsOrAdd(source, damage{header: header, isIOError: isIOError(cause), foundAt: time.Now()}); isKnown {
		return
	}
	d.logCorruption(source, cause)
	if header == nil {
		d.notifyDamage(nil)
	} else {
		d.notifyDamage(new(header.key))
	}
}

func (d *chunkDirectory) logCorruption(source location, cause error) {
	d.corruptionCount.Inc()
	d.Logger.Error("chunk file is corrupt", "path", d.getFilePath(source.file), "position", source.position, "cause", cause.Error())
}

// reportDamagedFile records that the file of end is unreadable from that position on.
func (d *chunkDirectory) reportDamagedFile(end location, cause error) {
	isLowered := d.lowerReadableLength(end, isIOError(cause))
	if !isLowered {
		return
	}
	d.logCorruption(end, cause)
	if d.isOpen.Load() {
		d.onDamagedFile(end.file)
	}
	d.notifyDamage(nil)
}

func (d *knownDamage) lowerReadableLength(end location, isIOError bool) (isLowered bool) {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	files := maps.Clone(*d.damagedFiles.Load())
	if known, found := files[end.file]; found && known.readableLength <= end.position {
		return false
	}
	files[end.file] = damage{readableLength: end.position, isIOError: isIOError, foundAt: time.Now()}
	d.damagedFiles.Store(&files)
	return true
}

func (d *knownDamage) clearDamagedFiles() {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	d.damagedFiles.Store(&map[fileID]damage{})
}

func (d *knownDamage) isFileDamaged(file fileID) bool {
	_, found := (*d.damagedFiles.Load())[file]
	return found
}

func (d *knownDamage) findDamage(header recordHeader) (known damage, isKnown bool) {
	known, isKnown = (*d.damagedFiles.Load())[header.location.file]
	if isKnown && header.getEndPosition() > known.readableLength {
		return known, true
	}
	return d.corruptRecords.Peek(header.location)
}

func (d *knownDamage) hasDamage() bool {
	return d.corruptRecords.Len() > 0 || len(*d.damagedFiles.Load()) > 0
}

func (d *knownDamage) isKnownCorrupt(header recordHeader) bool {
	_, isKnown := d.findDamage(header)
	return isKnown
}

// checkOpenError converts the error of opening or examining a file that has records. Damage costs only that file.
func (d *chunkDirectory) checkOpenError(file fileID, err error) error {
	if err == nil || isEnvironmentError(err) {
		return markRefusal(err)
	}
	d.reportDamagedFile(location{file: file}, err)
	return errors.Join(errUnreadableFile, err)
}

// checkFileLengths finds the files with live records that are missing, or shorter than the index says.
// It returns those that are longer.
func checkFileLengths(directory *chunkDirectory, index *chunkIndex) (longFiles []fileID, err error) {
	summaries, err := index.listSummaries()
	if err != nil {
		return nil, err
	}
	var totalBytes int64
	for _, summary := range summaries {
		end := location{summary.file, max(summary.indexedBytes, summary.end)}
		totalBytes += end.position
		info, statErr := directory.files.Stat(directory.getFilePath(end.file))
		if statErr == nil && info.Size() >= end.position {
			if summary.end > 0 && info.Size() > roundUpToBlock(summary.end) {
				longFiles = append(longFiles, end.file)
			}
			continue
		}
		liveBytes, countErr := index.countLiveBytes(end.file)
		isIndexed, err := index.hasFile(end.file) // The reclaimer may have removed its keys during the count.
		err = cmp.Or(countErr, err)
		switch {
		case err != nil:
			return nil, err
		case liveBytes == 0 || !isIndexed:
		case statErr == nil:
			directory.reportDamagedFile(location{end.file, info.Size()}, fmt.Errorf("file is truncated: expected at least %d bytes", end.position))
		case !errors.Is(directory.checkOpenError(end.file, statErr), errUnreadableFile):
			return nil, statErr
		}
	}
	directory.chunkFileBytes.Store(totalBytes)
	return longFiles, nil
}

// monitorFiles finds a file that is removed or truncated while no one reads it, whose copies an audit would
// report complete. It also finds what has become readable again.
func (s *chunkStore) monitorFiles() {
	const pauseFactor = 100 // It limits the checks of lengths to 1% of the time.
	for dueAt := time.Now(); s.tasks.sleep(fileCheckInterval); {
		if !s.isOpen.Load() || s.index.checkComplete() != nil {
			continue
		}
		_, _ = runQuery(s.index, func() ([]fileID, error) {
			s.recheckDamage()
			start := time.Now()
			if start.Before(dueAt) {
				return nil, nil
			}
			defer func() { dueAt = time.Now().Add(min(pauseFactor*time.Since(start), time.Minute)) }()
			return checkFileLengths(s.chunkDirectory, s.index)
		})
	}
}
