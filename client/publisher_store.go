package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/covey-live/baton/protocol"
)

// Sync waits until every byte written before the call is synced to the spool directory, where it
// survives a power loss. Syncs run continuously without it. With no spool it returns at once.
func (p *Publisher) Sync(ctx context.Context) error {
	p.mutex.Lock()
	target := p.writtenPosition
	p.mutex.Unlock()
	return p.waitUntil(ctx, func() bool { return p.sendablePosition >= target }, nil)
}

func (p *Publisher) openStore(files fileSystem) error {
	if p.options.SpoolDirectory == "" {
		p.store, p.options.MaxBufferBytes = &memoryStore{}, cmp.Or(p.options.MaxBufferBytes, DefaultMaxBufferBytes)
		return nil
	}
	spool, err := openSpool(files, p.options.SpoolDirectory, p.stream)
	if err == nil && spool.metadataError != nil {
		err = errors.Join(spool.metadataError, abandonSpool(spool))
	}
	if err != nil {
		return fmt.Errorf("open spool directory %q: %w", p.options.SpoolDirectory, err)
	}
	p.store, p.options.MaxBufferBytes = spool, cmp.Or(p.options.MaxBufferBytes, DefaultMaxSpoolBytes)
	p.spool, p.syncRequests, p.session = spool, make(chan struct{}, 1), spool.session
	p.writtenPosition, p.sendablePosition, p.recoveredPosition = spool.end, spool.end, spool.end
	if p.countUnackedBytes() > 0 {
		p.writeMarks = []writeMark{{p.writtenPosition, time.Now()}}
	}
	p.isSpooledSessionIdle = p.countUnackedBytes() == 0
	return nil
}

// requestSync makes the written chunks sendable, at once if there is no spool. It requires the mutex.
func (p *Publisher) requestSync() {
	if p.spool == nil {
		p.sendablePosition = p.writtenPosition
		return
	}
	select {
	case p.syncRequests <- struct{}{}:
	default:
	}
}

// syncSpool is the group commit: each sync covers the chunks written during the previous one.
func (p *Publisher) syncSpool() error {
	for {
		select {
		case <-p.syncRequests:
		case <-p.Done():
			return p.Err()
		}
		synced, err := p.spool.syncChunks()
		if err != nil {
			return err
		}
		p.mutex.Lock()
		p.sendablePosition = synced
		p.announceWork()
		p.wakeWaiters()
		p.mutex.Unlock()
	}
}

// checkRecoveredEnd detects a spool that lost chunks which the node has, as one restored from a
// backup did. Later writes would take their offsets, and be skipped. It requires the mutex.
func (p *Publisher) checkRecoveredEnd(committed protocol.Offset) error {
	if !p.session.HasResumed || p.hasConnected() {
		return nil
	}
	if end := p.session.AckedOffset + (p.recoveredPosition - p.session.AckedPosition); committed > end {
		p.stop(fmt.Errorf("%w: it ended at offset %d, below committed_offset=%d", ErrSpoolDamaged, end, committed))
	}
	return p.Err()
}

// finalizeStore keeps the session only if it can resume. The workers and writes must have stopped.
func (p *Publisher) finalizeStore() error {
	switch {
	case p.spool == nil && p.countUnackedBytes() == 0:
		return nil
	case p.spool == nil:
		return fmt.Errorf("%w: discarded %d bytes after acked_offset=%d", ErrUnackedBytes, p.countUnackedBytes(), p.session.AckedOffset)
	case p.isEnded():
		return p.spool.close(true)
	case isSessionRefused(p.Err()) || errors.Is(p.Err(), ErrSpoolDamaged):
		return abandonSpool(p.spool)
	default:
		return errors.Join(p.spool.saveSession(p.session), p.spool.close(false))
	}
}

// abandonSpool returns an error that describes the export, unless every byte was acked.
func abandonSpool(spool *spool) error {
	export, err := spool.exportAndClose()
	if export.Bytes+export.LostBytes > 0 {
		err = errors.Join(fmt.Errorf("%w: %v", ErrUnackedBytes, export), err)
	}
	return err
}
