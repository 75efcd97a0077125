package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

// ackSyncInterval is the age of the acks that a power loss can erase. A crash of the process erases none that is written.
const ackSyncInterval = time.Second

// Sync waits until every byte written before the call is acked, or synced to the spool directory, where
// it survives a power loss. Syncs run continuously without it. With no spool it returns at once.
func (p *Publisher) Sync(ctx context.Context) error {
	p.mutex.Lock()
	target := p.writtenPosition
	p.mutex.Unlock()
	return p.waitUntil(ctx, func() bool { return p.spool == nil || max(p.syncedPosition, p.session.AckedPosition) >= target }, nil)
}

func (p *Publisher) openSpool(files spool.FileSystem) error {
	opened, err := spool.OpenForInput(files, p.options.SpoolDirectory, p.stream, p.options.Input)
	if err == nil && opened.MetadataError != nil {
		err = errors.Join(opened.MetadataError, abandonSpool(opened))
	}
	if err != nil {
		return err
	}
	p.store.Disk, p.spool, p.spoolSlot, p.session = opened, opened, make(chan struct{}, 1), opened.GetSession()
	p.clock = opened.GetClock()
	_, end := opened.GetPositions()
	p.writtenPosition, p.syncedPosition, p.recoveredPosition = end, end, end
	p.updateSendablePosition()
	if p.countUnackedBytes() > 0 {
		p.writeMarks = []writeMark{{end: p.writtenPosition, writtenAt: opened.FindOldestWriteTime()}}
	}
	p.isSpooledSessionIdle, p.status.HasSpoolGap = p.countUnackedBytes() == 0, opened.HasGap
	p.ackWakeups, p.status.RecoveredBytes = make(chan struct{}, 1), int64(end)
	err = p.identifyInput()
	if err != nil {
		opened.CloseFiles()
		return err
	}
	return nil
}

// persistAcks lets the next Publisher tell acked chunks from unacked ones. After an error it takes
// more of them for unacked, which loses nothing.
func (p *Publisher) persistAcks() {
	for syncDue := (<-chan time.Time)(nil); ; {
		select {
		case <-p.ackWakeups:
			err := p.spool.WriteAckedFile()
			if err == nil && syncDue == nil {
				syncDue = time.After(ackSyncInterval)
			}
		case <-syncDue:
			_, syncDue = p.spool.SyncAckedFile(), nil
		case <-p.Done():
			return
		}
	}
}

// writeToSpool appends the unacked chunks that the spool lacks.
func (p *Publisher) writeToSpool() error {
	p.spoolSlot <- struct{}{}
	defer func() { <-p.spoolSlot }()
	for {
		_, end := p.spool.GetPositions()
		chunk, found := p.store.FindInMemory(end)
		if !found {
			return p.spool.GetWriteError()
		}
		err := p.spool.AppendChunk(chunk)
		if err != nil {
			return err
		}
	}
}

// maintainSpool is the group commit: each sync covers the chunks written during the previous one.
func (p *Publisher) maintainSpool() error {
	for p.waitForDiskRequest() == nil {
		for cause := p.syncSpool(); cause != nil; cause = p.restoreSpool() {
			err := p.bypassSpool(cause)
			if err != nil {
				return err
			}
			// Only a chunk to write can show that the disk works again.
			for err := clock.Wait(p.ctx, spool.RetryInterval); err != nil || p.store.CountMemoryBytes() == 0; err = p.waitForDiskRequest() {
				if err != nil {
					return err
				}
			}
		}
	}
	return p.Err()
}

// syncSpool also syncs the chunks that precede a failed write.
func (p *Publisher) syncSpool() error {
	writeError := p.writeToSpool()
	synced, syncError := p.spool.SyncChunks()
	p.store.DropFromMemory(synced)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.syncedPosition = synced
	p.updateSendablePosition()
	p.announceWork()
	p.wakeWaiters()
	return cmp.Or(writeError, syncError)
}

// bypassSpool lets chunks be sent from memory, once the manifest says so.
func (p *Publisher) bypassSpool(cause error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.session.HasUnspooledChunks {
		p.session.HasUnspooledChunks = true
		err := p.saveSession()
		if err != nil {
			return err
		}
	}
	p.status.DiskError = cause
	p.updateSendablePosition()
	p.announceWork()
	return nil
}

// restoreSpool ends the bypass if the spool takes every chunk in memory.
func (p *Publisher) restoreSpool() error {
	p.spoolSlot <- struct{}{}
	p.spool.DiscardUnsynced()
	<-p.spoolSlot
	err := p.syncSpool()
	if err != nil {
		return err
	}
	p.mutex.Lock()
	p.status.DiskError = nil
	p.mutex.Unlock()
	err = p.syncSpool()
	if err != nil { // It covers the chunks that bypassed the first.
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.session.HasUnspooledChunks = false
	return cmp.Or(p.saveSession(), p.spool.GetWriteError())
}

// finalizeSpool requires that the workers and writes have stopped.
func (p *Publisher) finalizeSpool() error {
	if p.isEnded() {
		if session := p.session; session.HasUnspooledChunks {
			session.HasUnspooledChunks = false
			err := p.spool.SaveSession(session)
			if err != nil && p.options.Input != nil { // Only loadFinishedUpload needs it, and the disk may still fail.
				return errors.Join(err, p.spool.Close(false))
			}
		}
		return p.spool.Close(true)
	}
	if isSessionRefused(p.Err()) && (p.hasOnlyRepeatedInput() || p.input.WasFinished) {
		const format = "this input was already uploaded, up to offset %d; to store it again, use another spool directory or run `baton spool export %s`"
		return errors.Join(fmt.Errorf(format, p.session.AckedOffset, p.options.SpoolDirectory), p.spool.Close(p.hasOnlyRepeatedInput()))
	}
	err := p.syncSpool()
	if err != nil {
		err = p.restoreSpool()
	}
	discardError := p.describeUndeliveredBytes()
	if isSessionRefused(p.Err()) || errors.Is(p.Err(), ErrSpoolDamaged) {
		return errors.Join(discardError, abandonSpool(p.spool))
	}
	if discardError == nil {
		err = nil
	}
	if code := protocol.GetCode(p.Err()); p.countUnackedBytes() > 0 && (code == protocol.CodeDataLoss || code == protocol.CodeStaleAttempt || code == protocol.CodeBadOffset) {
		err = errors.Join(err, fmt.Errorf("%w: the session cannot resume after %s; export its %d bytes with `baton spool export %s`", ErrUnackedBytes, code, p.countUnackedBytes(), p.options.SpoolDirectory))
	}
	session := p.session
	session.HasUnspooledChunks = discardError != nil
	p.spool.DiscardUnsynced()
	return errors.Join(discardError, err, p.spool.SaveSession(session), p.spool.GetWriteError(), p.spool.Close(false))
}

func abandonSpool(abandoned *spool.Spool) error { return describeExport(abandoned.ExportAndClose()) }

// describeExport adds the description of export to err, unless every byte was acked.
func describeExport(export spool.Export, err error) error {
	if export.Bytes+export.LostBytes > 0 {
		err = errors.Join(fmt.Errorf("%w: %v", ErrUnackedBytes, SpoolExport(export)), err)
	}
	return err
}

// The remaining methods require the mutex.

// saveSession stops the Publisher on failure: nothing that depends on the state may be sent.
func (p *Publisher) saveSession() error {
	if p.writeBehind != nil {
		p.writeBehind.ReleaseChunks(p.session)
	}
	if p.spool == nil {
		return nil
	}
	err := p.spool.SaveSession(p.session)
	if err != nil {
		p.stop(err)
	}
	return err
}

// limitToSession omits the committed bytes that an earlier process sent after the end of the spool.
func (p *Publisher) limitToSession(committed protocol.Offset) protocol.Offset {
	if p.session.EndPosition == 0 {
		return committed
	}
	return min(committed, p.session.AckedOffset+(p.session.EndPosition-p.session.AckedPosition))
}

// checkRecoveredEnd detects a spool that lost chunks which the node has, as one restored from a
// backup did. Later writes would take their offsets, and be skipped.
func (p *Publisher) checkRecoveredEnd(committed protocol.Offset) error {
	if !p.session.HasResumed || p.hasConnected() {
		return nil
	}
	if end := p.session.AckedOffset + (p.recoveredPosition - p.session.AckedPosition); p.limitToSession(committed) > end {
		p.stop(fmt.Errorf("%w: it ended at offset %d, below committed_offset=%d", ErrSpoolDamaged, end, committed))
	}
	return p.Err()
}
