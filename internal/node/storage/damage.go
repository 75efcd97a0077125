package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// maxCorruptRecords bounds corruptRecords to about 10 MB. A read finds an evicted one again.
const maxCorruptRecords = 1 << 16

// fileCheckInterval is the minimum pause between two checks of the lengths of all chunk files.
const fileCheckInterval = time.Second

var errUnreadableFile = fmt.Errorf("chunk file cannot be opened: %w", env.ErrCorrupt)

// knownDamage is what this boot has found corrupt or missing. It is not stored, because a read error may pass.
type knownDamage struct {
	corruptRecords *lru.Cache[location, struct{}]
	// readableLengths has the files that are missing, unreadable or truncated. It is replaced under lengthMutex.
	readableLengths atomic.Pointer[map[fileID]int64]
	lengthMutex     sync.Mutex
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
	s.tasks.start(func() { monitorFileLengths(s.chunkDirectory, s.index) })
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

// reportCorruption records a corrupt record. key is nil if its header is unreadable.
func (d *chunkDirectory) reportCorruption(source location, key *record.SegmentKey, cause string) {
	if isKnown, _ := d.corruptRecords.ContainsOrAdd(source, struct{}{}); !isKnown {
		d.logCorruption(source, cause)
		d.notifyDamage(key)
	}
}

func (d *chunkDirectory) logCorruption(source location, cause string) {
	d.corruptionCount.Inc()
	d.Logger.Error("chunk file is corrupt", "path", d.getFilePath(source.file), "position", source.position, "cause", cause)
}

// reportDamagedFile records that the file of end is unreadable from that position on.
func (d *chunkDirectory) reportDamagedFile(end location, cause string) {
	isLowered := d.lowerReadableLength(end)
	if !isLowered {
		return
	}
	d.logCorruption(end, cause)
	if d.isOpen.Load() {
		d.onDamagedFile(end.file)
	}
	d.notifyDamage(nil)
}

func (d *knownDamage) lowerReadableLength(end location) (isLowered bool) {
	d.lengthMutex.Lock()
	defer d.lengthMutex.Unlock()
	lengths := maps.Clone(*d.readableLengths.Load())
	if length, found := lengths[end.file]; found && length <= end.position {
		return false
	}
	lengths[end.file] = end.position
	d.readableLengths.Store(&lengths)
	return true
}

func (d *knownDamage) clearDamagedFiles() {
	d.lengthMutex.Lock()
	defer d.lengthMutex.Unlock()
	d.readableLengths.Store(&map[fileID]int64{})
}

func (d *knownDamage) isFileDamaged(file fileID) bool {
	_, found := (*d.readableLengths.Load())[file]
	return found
}

func (d *knownDamage) isKnownCorrupt(header recordHeader) bool {
	length, found := (*d.readableLengths.Load())[header.location.file]
	return found && header.getEndPosition() > length || d.corruptRecords.Contains(header.location)
}

// checkOpenError converts the error of opening or examining a file that has records. Damage costs only that file.
func (d *chunkDirectory) checkOpenError(file fileID, err error) error {
	if err == nil || isEnvironmentError(err) {
		return markRefusal(err)
	}
	d.reportDamagedFile(location{file: file}, err.Error())
	return errors.Join(errUnreadableFile, err)
}

// checkFileLengths finds the files with live records that are missing, or shorter than the index says.
func checkFileLengths(directory *chunkDirectory, index *chunkIndex) error {
	ends, err := index.listIndexedEnds()
	if err != nil {
		return err
	}
	var totalBytes int64
	for _, end := range ends {
		totalBytes += end.position
		info, statErr := directory.files.Stat(directory.getFilePath(end.file))
		if statErr == nil && info.Size() >= end.position {
			continue
		}
		liveBytes, countErr := index.countLiveBytes(end.file)
		isIndexed, err := index.hasFile(end.file) // The reclaimer may have removed its keys during the count.
		err = cmp.Or(countErr, err)
		switch {
		case err != nil:
			return err
		case liveBytes == 0 || !isIndexed:
		case statErr == nil:
			directory.reportDamagedFile(location{end.file, info.Size()}, fmt.Sprintf("file is truncated: expected at least %d bytes", end.position))
		case !errors.Is(directory.checkOpenError(end.file, statErr), errUnreadableFile):
			return statErr
		}
	}
	directory.chunkFileBytes.Store(totalBytes)
	return nil
}

// monitorFileLengths finds a file that is removed or truncated while no one reads it. An audit would
// report its copies complete.
func monitorFileLengths(directory *chunkDirectory, index *chunkIndex) {
	const pauseFactor = 100 // It limits the checks to 1% of the time.
	for pause := fileCheckInterval; directory.tasks.sleep(pause); {
		if start := time.Now(); directory.isOpen.Load() && index.checkComplete() == nil {
			_, _ = runQuery(index, func() (any, error) { return nil, checkFileLengths(directory, index) })
			pause = max(fileCheckInterval, min(pauseFactor*time.Since(start), time.Minute))
		}
	}
}

// verifyFile reports the records that a closed file has lost, although it may have its length.
func verifyFile(directory *chunkDirectory, index *chunkIndex, file fileID) {
	positions := map[int64]bool{}
	_, err := directory.scanFile(location{file: file}, func(scanned scannedRecord) error {
		positions[scanned.location.position] = scanned.decodePayload(scanned.data) != nil
		return nil
	})
	if err == nil {
		_, err = runQuery(index, func() (any, error) { return nil, reportMissingRecords(directory, index, file, positions) })
	}
	if err != nil {
		directory.Logger.Warn("a truncated chunk file is left to the scrubber", "path", directory.getFilePath(file), "error", err)
	}
}

// reportMissingRecords reports the entries in file that are not among the positions that a scan found. It reads the whole index.
func reportMissingRecords(directory *chunkDirectory, index *chunkIndex, file fileID, positions map[int64]bool) error {
	for after := (record.SegmentKey{}); !directory.tasks.isStopped(); {
		keys, err := index.listSegments(after, 1)
		if err != nil || len(keys) == 0 {
			return err
		}
		after = keys[0]
		err = index.visitEntries(after, (*pebble.Iterator).First, func(header recordHeader) bool {
			if header.location.file == file && !positions[header.location.position] {
				directory.reportCorruption(header.location, &header.key, "record fails its checksum")
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}
