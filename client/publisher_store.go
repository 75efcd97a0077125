package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

// overflowThresholdBytes leaves half of the memory, 45 s of a 6 Mbps stream, for a slow or full disk.
const overflowThresholdBytes = DefaultMaxBufferBytes / 2

type position = spool.Position

// diskRetryInterval paces the attempts to write a directory that has failed.
const diskRetryInterval = time.Second

func (p *Publisher) openStore(files spool.FileSystem) error {
	options, defaultBytes := &p.options, int64(DefaultMaxSpoolBytes)
	p.diskRequests, p.maxMemoryBytes = make(chan struct{}, 1), DefaultMaxBufferBytes
	switch {
	case options.SpoolDirectory != "" && options.OverflowDirectory != "":
		return errors.New("a publisher has either a spool directory or an overflow directory")
	case options.SpoolDirectory != "":
		err := p.openSpool(files)
		if err != nil {
			return fmt.Errorf("open spool directory %q: %w", options.SpoolDirectory, err)
		}
	case options.OverflowDirectory != "":
		p.overflow = spool.NewOverflow(files, options.OverflowDirectory)
		p.store.Disk, p.status.DiskError = p.overflow, p.overflow.CheckDirectory()
		if p.status.DiskError != nil { // A host with a read-only filesystem has only memory for an explicit size.
			p.maxMemoryBytes = max(p.maxMemoryBytes, options.MaxBufferBytes)
		}
	default:
		defaultBytes = DefaultMaxBufferBytes
	}
	options.MaxBufferBytes = cmp.Or(options.MaxBufferBytes, defaultBytes)
	return nil
}

// storeChunk requires writeSlot.
func (p *Publisher) storeChunk(chunk protocol.Chunk) {
	p.store.AppendChunk(chunk)
	p.mutex.Lock()
	isSpooling := p.isSpooling()
	p.mutex.Unlock()
	if isSpooling {
		_ = p.writeToSpool() // maintainSpool gets the same error.
	}
}

// waitForDiskRequest returns an error once the Publisher has stopped.
func (p *Publisher) waitForDiskRequest() error {
	select {
	case <-p.diskRequests:
	case <-p.Done():
	}
	return p.Err()
}

// maintainOverflow moves the oldest chunks to disk. The newest, which a live stream sends, never wait for it.
func (p *Publisher) maintainOverflow() {
	for p.waitForDiskRequest() == nil {
		for p.store.CountMemoryBytes() > overflowThresholdBytes && p.Err() == nil {
			oldest, found := p.store.FindInMemory(0)
			if !found {
				break
			}
			err := p.overflow.AppendChunk(oldest)
			if err == nil {
				p.store.DropFromMemory(oldest.End())
			}
			p.mutex.Lock()
			p.status.DiskError = err
			p.wakeWaiters()
			p.mutex.Unlock()
			if err != nil {
				_ = clock.Wait(p.ctx, diskRetryInterval) // The loop checks the same error.
			}
		}
	}
}

// finalizeStore keeps the session only if it can resume. The workers and writes must have stopped.
func (p *Publisher) finalizeStore() error {
	if p.spool != nil {
		return p.finalizeSpool()
	}
	if p.overflow != nil {
		p.overflow.CloseFiles()
	}
	return p.describeDiscardedBytes(p.countUnackedBytes())
}

// describeDiscardedBytes returns the error for the last byteCount bytes written, or nil if that is 0.
func (p *Publisher) describeDiscardedBytes(byteCount int64) error {
	if byteCount == 0 {
		return nil
	}
	return fmt.Errorf("%w: discarded %d bytes after acked_offset=%d", ErrUnackedBytes, byteCount, p.session.AckedOffset)
}

// The remaining methods require the mutex.

func (p *Publisher) isSpooling() bool { return p.spool != nil && p.status.DiskError == nil }

func (p *Publisher) updateSendablePosition() {
	p.sendablePosition = min(p.writtenPosition, cmp.Or(p.session.EndPosition, p.writtenPosition))
	if p.isSpooling() {
		p.sendablePosition = min(p.sendablePosition, p.syncedPosition)
	}
}

func (p *Publisher) resetSession() {
	p.session.Reset()
	if p.planner != nil {
		p.planner.ResetSession()
	}
	p.updateSendablePosition()
}
