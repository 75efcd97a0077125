package storage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// recheckDamage reads again what an I/O error made unreadable, and forgets what is intact. It ends
// at the first record that still fails, which then comes last.
func (s *chunkStore) recheckDamage() {
	for file, damage := range *s.damagedFiles.Load() {
		if damage.isIOError && s.canOpenFile(file) {
			s.forgetFile(file)
		}
	}
	for _, source := range s.corruptRecords.Keys() {
		damage, _ := s.corruptRecords.Peek(source)
		if !damage.isIOError || time.Now().Before(damage.retryAt) || s.tasks.isStopped() {
			continue
		}
		exists, err := s.index.hasEntry(*damage.header)
		if err != nil || exists && !s.isRecordIntact(*damage.header) {
			damage.retryAt = time.Now().Add(getRetryDelay(damage.foundAt))
			s.corruptRecords.Add(source, damage)
			return
		}
		s.corruptRecords.Remove(source)
	}
}

func (s *chunkStore) canOpenFile(id fileID) bool {
	file, err := s.files.Open(s.getFilePath(id))
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.Stat()
	return err == nil
}

func (s *chunkStore) isRecordIntact(header recordHeader) bool {
	reader := recordReader{store: s, pending: []recordHeader{header}, bypassesCache: true}
	defer reader.closeFile()
	payload, _ := reader.readRecord(header, make([]byte, header.countRecordBytes()))
	return payload != nil
}

// forgetFile drops what is known about the damage of file. Later reads and checks find what remains.
func (d *knownDamage) forgetFile(file fileID) {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	files := maps.Clone(*d.damagedFiles.Load())
	delete(files, file)
	d.damagedFiles.Store(&files)
	for _, source := range d.corruptRecords.Keys() {
		if source.file == file {
			d.corruptRecords.Remove(source)
		}
	}
}

// checkEndIsCertain returns ErrUnreadable if the chunks of key may continue at end once an I/O error passes.
// A recovery would otherwise seal the segment there, if shared storage gives all replicas that error.
func (s *chunkStore) checkEndIsCertain(key record.SegmentKey, end protocol.Offset) error {
	isUncertain, isRecent := false, false
	noteError := func(foundAt time.Time) {
		isUncertain, isRecent = true, isRecent || time.Since(foundAt).Abs() < s.limits.ioErrorTimeout
	}
	err := s.index.visitFileKeys(incompletePrefix, func(_ fileID, value []byte) {
		seconds, _ := binary.Uvarint(value)
		noteError(time.Unix(int64(seconds), 0))
	})
	if err == nil && s.hasDamage() {
		err = s.index.visitContiguous(key, end, func(header recordHeader) bool {
			if damage, isKnown := s.findDamage(header); isKnown && damage.isIOError {
				noteError(damage.foundAt)
			}
			return false
		})
	}
	if err != nil || !isUncertain {
		return err
	}
	err = fmt.Errorf("segment %s may continue at offset %d: %w", key, end, env.ErrUnreadable)
	if isRecent {
		return err
	}
	return fmt.Errorf("%w: %w", err, env.ErrPersistentReadError)
}
