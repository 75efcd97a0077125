package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxSpoolWait is how long a write waits for the state directory. Its chunk is sent meanwhile.
	maxSpoolWait = 5 * time.Millisecond
	// stateDiskTimeout is how long a start waits for each write to the state directory, and orphanListTimeout for its reads.
	stateDiskTimeout, orphanListTimeout = 500 * time.Millisecond, 2 * time.Second
	// maxUnsentAge is the default timeout of a broadcast. An older backlog that never had a session would start an unexpected one.
	maxUnsentAge = 10 * time.Minute
	// maxOrphanNotices limits the warnings about the files of earlier runs.
	maxOrphanNotices = 10
)

func (p *Publisher) getOrigin() spool.Origin {
	origin := spool.Origin{Stream: p.stream, StartedAt: time.Now()}
	for _, server := range p.config.Servers {
		origin.Servers = append(origin.Servers, strings.TrimRight(server, "/"))
	}
	return origin
}

func (p *Publisher) startWriteBehind() {
	p.writeBehind = spool.StartWriteBehind(p.syncs, p.options.StateDirectory, p.getOrigin(), &p.store, p.clock, func() { sendWakeup(p.diskRequests) })
	p.store.Disk = p.writeBehind
	p.writeBehind.WaitForPass(stateDiskTimeout)
	p.writeBehind.ReleaseChunks(p.session)
	p.status.DiskError = p.writeBehind.GetError()
	if p.status.DiskError != nil { // A host with a read-only filesystem has only memory for an explicit size.
		p.maxMemoryBytes = max(p.maxMemoryBytes, p.options.MaxBufferBytes)
	}
}

func (p *Publisher) followWriteBehind() {
	for p.waitForDiskRequest() == nil {
		p.mutex.Lock()
		p.status.DiskError = p.writeBehind.GetError()
		p.wakeWaiters()
		p.mutex.Unlock()
	}
}

// finalizeWriteBehind requires that the workers and writes have stopped.
func (p *Publisher) finalizeWriteBehind() error {
	p.writeBehind.ReleaseChunks(p.session)
	export, err := p.writeBehind.Close()
	return errors.Join(describeExport(export, err), p.describeUndeliveredBytes())
}

// recoverOrphans delivers the backlogs that killed publishers of the stream have left in the state directory,
// oldest first, and names all other files of earlier runs. Exports continue after its return.
func (p *Publisher) recoverOrphans() {
	if p.options.StateDirectory == "" {
		return
	}
	listed := make(chan []spool.Orphan, 1)
	p.workers.Go(func() {
		ownDirectory := ""
		if p.writeBehind != nil {
			ownDirectory = p.writeBehind.GetDirectory()
		}
		listed <- spool.ListOrphans(p.syncs.GetFileSystem(), p.options.StateDirectory, p.stream, ownDirectory)
	})
	var timeout time.Duration
	if p.writeBehind != nil {
		timeout = orphanListTimeout
	}
	select {
	case orphans := <-listed:
		isOwn := func(orphan spool.Orphan) bool {
			return p.writeBehind != nil && orphan.UnackedBytes > 0 && orphan.HasSameTarget(p.getOrigin())
		}
		p.reportOrphans(slices.DeleteFunc(slices.Clone(orphans), isOwn))
		for _, orphan := range orphans {
			if isOwn(orphan) {
				p.recoverOrphan(orphan)
			}
		}
	case <-time.After(timeout): // They cannot be delivered behind newer input.
		p.workers.Go(func() { p.reportOrphans(<-listed) })
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRecovering = false
	p.wakeWaiters()
}

// reportOrphans names those of the Publisher's stream first, and the newest first.
func (p *Publisher) reportOrphans(orphans []spool.Orphan) {
	var own, others []string
	for _, orphan := range slices.Backward(orphans) {
		notices := &others
		if orphan.Stream == p.stream {
			notices = &own
		}
		*notices = append(*notices, describeOrphan(orphan))
	}
	notices := slices.Concat(own, others)
	if excess := len(notices) - maxOrphanNotices; excess > 0 {
		notices = append(notices[:maxOrphanNotices], fmt.Sprintf("%d more earlier runs have left files in %s", excess, p.options.StateDirectory))
	}
	for _, notice := range notices {
		p.options.OnWarning(notice)
	}
}

func describeOrphan(orphan spool.Orphan) string {
	if orphan.UnackedBytes == 0 && len(orphan.ExportedPaths) > 0 {
		return fmt.Sprintf("an earlier run for stream %q could not deliver %s; publish, move or delete that", orphan.Stream, strings.Join(orphan.ExportedPaths, ", "))
	}
	state := fmt.Sprintf("%d unacked bytes", orphan.UnackedBytes)
	if orphan.Error != nil {
		state = fmt.Sprintf("a spool that cannot resume (%v)", orphan.Error)
	}
	return fmt.Sprintf("an earlier run for stream %q at %q has left %s; to get its bytes, run: baton spool export %s", orphan.Stream, strings.Join(orphan.Servers, ","), state, orphan.Directory)
}

// recoverOrphan returns once the orphan is delivered, or cannot be. It then exports the rest in the background.
func (p *Publisher) recoverOrphan(orphan spool.Orphan) {
	var predecessor *Publisher
	err := cmp.Or(orphan.Error, p.Err())
	if err == nil && !orphan.HasResumed && time.Since(orphan.WrittenAt).Abs() > maxUnsentAge {
		err = fmt.Errorf("it has no session, and is older than %v", maxUnsentAge)
	}
	if err == nil {
		p.options.OnWarning(fmt.Sprintf("delivering %d unacked bytes of an earlier run from %s before the new input", orphan.UnackedBytes, orphan.Directory))
		predecessor, err = newPublisher(p.config, p.stream, p.getPredecessorOptions(orphan.Directory), p.syncs.GetFileSystem())
	}
	if err == nil {
		err = p.waitForPredecessor(predecessor)
	}
	p.workers.Go(func() {
		var closeError error
		if predecessor != nil {
			closeError = predecessor.Close()
		}
		exportError := errors.Join(closeError, describeExport(spool.ExportOrphan(p.syncs.GetFileSystem(), orphan.Directory)))
		if exportError != nil {
			p.options.OnWarning(fmt.Sprintf("the backlog of an earlier run was not delivered (%v): %v", err, exportError))
		}
	})
}

func (p *Publisher) getPredecessorOptions(directory string) PublisherOptions {
	return PublisherOptions{
		SpoolDirectory: directory, IsLive: p.options.IsLive, LiveFirst: p.options.LiveFirst, OnDisconnect: p.options.OnDisconnect, isPredecessor: true,
		OnAck: func(protocol.Offset) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.stalledSince = time.Now()
		},
	}
}

// waitForPredecessor returns once predecessor has stopped, and an error if it still has unacked bytes.
func (p *Publisher) waitForPredecessor(predecessor *Publisher) error {
	p.predecessor.Store(predecessor)
	err := predecessor.Flush(p.ctx)
	predecessor.stop(ErrClosed)
	predecessor.workers.Wait()
	final := predecessor.GetStatus()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.predecessor.Store(nil)
	p.status.AckedBytes += final.AckedBytes
	if err == nil {
		p.sessionFinishedAt = time.Now()
	}
	return err
}
