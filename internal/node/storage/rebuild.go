package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

var errIndexIncomplete = fmt.Errorf("%w: the index is being rebuilt", env.ErrQueueFull)

// indexRebuild is a period in which the index is corrupt or incomplete. Appends continue, but no
// query runs, because it could report a stored chunk as absent.
type indexRebuild struct {
	waitDeadline time.Time
	completed    chan struct{}
}

func (x *chunkIndex) markIncomplete() {
	x.rebuild.CompareAndSwap(nil, &indexRebuild{time.Now().Add(x.disk.limits.rebuildWaitTimeout), make(chan struct{})})
}

// checkComplete returns an error unless the index can be trusted to free space.
func (x *chunkIndex) checkComplete() error {
	err := x.getError()
	if err != nil || x.rebuild.Load() == nil {
		return err
	}
	return errIndexIncomplete
}

// runQuery runs query on a complete index. If it finds corruption, it runs again after the rebuild.
func runQuery[T any](index *chunkIndex, query func() (T, error)) (result T, err error) {
	tryQuery := func() {
		// The lock is unavailable only during a rebuild.
		err = errIndexIncomplete
		isLocked := index.queryMutex.TryRLock()
		if isLocked {
			defer index.queryMutex.RUnlock()
			if index.rebuild.Load() == nil {
				result, err = query()
			}
		}
	}
	tryQuery()
	if errors.Is(err, errIndexIncomplete) || errors.Is(err, errCorruptDatabase) {
		index.waitForRebuild()
		tryQuery()
	}
	return result, err
}

func (x *chunkIndex) waitForRebuild() {
	if rebuild := x.rebuild.Load(); rebuild != nil {
		select {
		case <-rebuild.completed:
		case <-x.disk.tasks.stopped:
		case <-time.After(time.Until(rebuild.waitDeadline)):
		}
	}
}

func (r *reclaimer) requestRebuild() {
	r.index.markIncomplete()
	r.scheduleRound()
}

// rebuildIndexIfRequested runs in a round, so that no file is removed or compacted meanwhile.
func (r *reclaimer) rebuildIndexIfRequested() error {
	if r.index.isCorrupt.Load() {
		r.index.markIncomplete() // it was found during start-up or the previous rebuild
	}
	err := r.getFailure()
	if err != nil || r.index.rebuild.Load() == nil {
		return err
	}
	firstNewFile, err := r.replaceIndex()
	if err != nil {
		return err
	}
	clear(r.pending)      // The scan finds the candidates.
	r.clearDamagedFiles() // The scan finds what is still readable.
	files, err := r.listFiles(0)
	if err != nil {
		return err
	}
	oldFileCount, _ := slices.BinarySearch(files, firstNewFile)
	_, err = indexFiles(r.chunkDirectory, r.index, files[:oldFileCount], checkpoint{}, nil, r.deletionLog.readEnds())
	if err != nil {
		return err
	}
	r.index.hasUnsyncedRemovals = true
	err = r.index.syncRemovals()
	if err != nil {
		return err
	}
	err = r.index.updateRollbackMarker()
	if err != nil {
		return err
	}
	close(r.index.rebuild.Swap(nil).completed)
	r.notifyDamage(nil) // The new index lacks the records that are lost.
	r.Logger.Info("rebuilt the index", "file_count", oldFileCount)
	return nil
}

// replaceIndex empties the index, and returns the first file that the writer adds to it.
func (r *reclaimer) replaceIndex() (fileID, error) {
	r.index.queryMutex.Lock()
	defer r.index.queryMutex.Unlock()
	r.index.audited.invalidateAll()
	var firstNewFile fileID
	err := r.closeActiveFile(func() error {
		firstNewFile = fileID(r.writer.activeFileID.Load())
		failStopFS{r.files, r.disk}.runModification(r.index.replaceWithEmpty)
		err := r.getFailure()
		if err != nil {
			return err
		}
		return r.index.update(func(batch *indexBatch) { batch.setCheckpoint(newCheckpoint(firstNewFile)) })
	})
	if err != nil {
		return 0, err
	}
	return firstNewFile, nil
}
