package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	// headroomDivisor limits the space that postponed erasures hold to an eighth of the disk's headroom.
	headroomDivisor = 8
	// erasureDuration is the time that the schedule allows for one file, so a long backlog starts early.
	erasureDuration = time.Second
)

// pendingErasure is a candidate file. It waits for further deletions, which usually leave nothing to copy.
type pendingErasure struct {
	// deletedAt is the time of its first deletion, or zero if that is unknown.
	deletedAt time.Time
	dueAt     time.Time
	// failedAt is the time of the first attempt that left something to do.
	failedAt time.Time
	// gainBytes is the part of the deleted records that holes have not freed.
	gainBytes int64
	// needsOnlySync says that holes cover all deleted records.
	needsOnlySync bool
	// isInherited marks deletions that release 0.4 or an earlier one never erased. They yield to all others.
	isInherited bool
}

// getRetryDelay spaces the attempts at an operation that has been failing since failedAt.
func getRetryDelay(failedAt time.Time) time.Duration {
	return min(max(time.Since(failedAt)/8, time.Second), 5*time.Minute)
}

// loadCandidates schedules the files that no deletion of this boot has scheduled. They are due at
// once, so that no restart extends the time for which deleted bytes stay.
func (r *reclaimer) loadCandidates() error {
	prefixes := []byte{candidatePrefix, removedBytesPrefix}
	if r.hasLoadedRemovals {
		prefixes = prefixes[:1]
	}
	for _, prefix := range prefixes {
		files, err := r.index.listFileKeys(prefix)
		if err != nil {
			return err
		}
		for _, file := range files {
			if r.pending[file] == nil {
				r.pending[file] = &pendingErasure{isInherited: prefix == removedBytesPrefix}
			}
		}
	}
	r.hasLoadedRemovals = true
	return nil
}

// scheduleErasure follows a deletion in file. Later ones do not postpone the erasure.
func (r *reclaimer) scheduleErasure(file fileID, gainBytes int64, needsOnlySync, isUrgent bool) {
	erasure := r.pending[file]
	if erasure == nil || erasure.isInherited {
		erasure = &pendingErasure{deletedAt: time.Now(), dueAt: time.Now().Add(r.limits.compactionDelay), needsOnlySync: erasure == nil}
		r.pending[file] = erasure
	}
	erasure.gainBytes += gainBytes
	erasure.needsOnlySync = erasure.needsOnlySync && needsOnlySync
	if isUrgent {
		erasure.dueAt = time.Time{}
	}
}

// listDueFiles returns, most urgent first, the files that must start now for all to start in time, and for
// the others to hold little space.
func (r *reclaimer) listDueFiles() (due []fileID) {
	now, heldBytes := time.Now(), int64(0)
	var scheduled, inherited []fileID
	for _, file := range slices.Sorted(maps.Keys(r.pending)) {
		switch erasure := r.pending[file]; {
		case !erasure.failedAt.IsZero() && now.Before(erasure.dueAt):
		case erasure.isInherited:
			inherited = append(inherited, file)
		default:
			scheduled, heldBytes = append(scheduled, file), heldBytes+erasure.gainBytes
		}
	}
	slices.SortStableFunc(scheduled, func(a, b fileID) int { return r.pending[a].dueAt.Compare(r.pending[b].dueAt) })
	startTime := now
	for index, file := range scheduled {
		erasure := r.pending[file]
		if !startTime.Before(erasure.dueAt) || heldBytes > r.headroomBytes.Load()/headroomDivisor {
			due = scheduled[:index+1]
		}
		heldBytes -= erasure.gainBytes
		if !erasure.needsOnlySync {
			startTime = startTime.Add(erasureDuration)
		}
	}
	return append(due, inherited...)
}

// reclaimFiles erases or removes the files that are due. One that fails delays no other.
func (r *reclaimer) reclaimFiles() error {
	defer r.trimDeletionLog()
	startTime := time.Now()
	for _, file := range r.listDueFiles() {
		if r.tasks.isStopped() || time.Since(startTime) > r.limits.erasureTimeSlice {
			r.scheduleRound()
			return nil
		}
		err := r.index.checkComplete()
		if err != nil {
			return err
		}
		switch err := r.reclaimFile(file); {
		case err == nil:
			delete(r.pending, file)
		case errors.Is(err, errDeletionQueued):
		case errors.Is(err, env.ErrDiskFailed) || errors.Is(err, errCorruptDatabase) || errors.Is(err, fs.ErrClosed):
			return err
		default:
			r.postponeAfterFailure(file, err)
		}
	}
	return nil
}

func (r *reclaimer) postponeAfterFailure(file fileID, cause error) {
	erasure := r.pending[file]
	if erasure.failedAt.IsZero() {
		r.Logger.Warn("a chunk file cannot be erased or indexed completely; the attempt is repeated", "path", r.getFilePath(file), "error", cause.Error())
	}
	erasure.failedAt = cmp.Or(erasure.failedAt, time.Now())
	erasure.dueAt = time.Now().Add(getRetryDelay(erasure.failedAt))
}

func (r *reclaimer) trimDeletionLog() {
	oldestNeeded := time.Now().Add(time.Second)
	for _, erasure := range r.pending {
		if !erasure.isInherited && erasure.deletedAt.Before(oldestNeeded) {
			oldestNeeded = erasure.deletedAt
		}
	}
	if r.getFailure() == nil {
		r.deletionLog.removeFilesBefore(oldestNeeded)
	}
}
