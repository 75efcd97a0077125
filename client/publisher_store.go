package client

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

type position = spool.Position

func (p *Publisher) openStore(files spool.FileSystem) error {
	options, defaultBytes := &p.options, int64(DefaultMaxSpoolBytes)
	p.diskRequests, p.maxMemoryBytes = make(chan struct{}, 1), DefaultMaxBufferBytes
	p.syncs, p.isRecovering = spool.NewDeferredSyncs(files), options.StateDirectory != ""
	if options.OnWarning == nil {
		options.OnWarning = func(text string) { slog.Warn(text) }
	}
	switch {
	case options.SpoolDirectory != "":
		err := p.openSpool(files)
		if err != nil {
			return fmt.Errorf("open spool directory %q: %w", options.SpoolDirectory, err)
		}
	case options.StateDirectory != "" && options.Input == nil:
		p.startWriteBehind()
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

// finalizeStore keeps the session only if it can resume. The workers and writes must have stopped.
func (p *Publisher) finalizeStore() error {
	if p.spool != nil {
		return p.finalizeSpool()
	}
	if p.writeBehind != nil {
		return p.finalizeWriteBehind()
	}
	return p.describeUndeliveredBytes()
}

// describeUndeliveredBytes returns the error for the unacked bytes in memory, or nil if there are none.
func (p *Publisher) describeUndeliveredBytes() error {
	byteCount := p.store.CountMemoryBytes()
	if byteCount == 0 {
		return nil
	}
	return fmt.Errorf("%w: the last %d bytes after acked_offset=%d are in no spool", ErrUnackedBytes, byteCount, p.session.AckedOffset)
}

// ListUnackedPayloads returns the unacked chunks that are in memory, in order. After Close, those are all that no
// directory holds. A prefix of them may be committed, because an ack can be lost. The caller must not modify them.
func (p *Publisher) ListUnackedPayloads() (payloads [][]byte) {
	for chunk, found := p.store.FindInMemory(0); found; chunk, found = p.store.FindInMemory(chunk.End()) {
		payloads = append(payloads, chunk.Payload)
	}
	return payloads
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
	p.hasCheckedBroadcast, p.hasRequestedTakeover = false, false
	if p.planner != nil {
		p.planner.ResetSession()
	}
	p.updateSendablePosition()
}
