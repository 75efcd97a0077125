package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/covey-live/baton/client/internal/spool"
)

const (
	// maxSpoolWait is how long a write waits for the state directory. Its chunk is sent meanwhile.
	maxSpoolWait = 5 * time.Millisecond
	// stateDiskTimeout is how long a start waits for each write to the state directory, and orphanListTimeout for its reads.
	stateDiskTimeout, orphanListTimeout = 500 * time.Millisecond, 2 * time.Second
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
// oldest first, and names all other files of earlier runs. Exports and the listing of other streams continue after its return.
func (p *Publisher) recoverOrphans() {
	if p.options.StateDirectory == "" {
		return
	}
	listed, isLate := make(chan []spool.Orphan), make(chan struct{})
	p.workers.Go(func() {
		ownDirectory := ""
		if p.writeBehind != nil {
			ownDirectory = p.writeBehind.GetDirectory()
		}
		listOrphans := func(isSameStream bool) []spool.Orphan {
			return spool.ListOrphans(p.syncs.GetFileSystem(), p.options.StateDirectory, p.stream, ownDirectory, isSameStream)
		}
		orphans := listOrphans(true)
		select {
		case listed <- orphans:
			orphans = slices.DeleteFunc(slices.Clone(orphans), p.isOwnBacklog)
		case <-isLate:
		}
		p.reportOrphans(append(orphans, listOrphans(false)...))
	})
	var timeout time.Duration
	if p.writeBehind != nil {
		timeout = orphanListTimeout
	}
	select {
	case orphans := <-listed:
		p.deliverOrphans(orphans)
	case <-time.After(timeout): // They cannot be delivered behind newer input.
		close(isLate)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRecovering = false
	p.wakeWaiters()
}

func (p *Publisher) isOwnBacklog(orphan spool.Orphan) bool {
	return p.writeBehind != nil && orphan.UnackedBytes > 0 && orphan.HasSameTarget(p.getOrigin())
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
