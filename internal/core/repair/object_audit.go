package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// missingObjectsKey holds objectAuditor.missingCounts, so that a restart ends no alert.
const missingObjectsKey = "missing-objects.v1"

// objectAuditor looks up the objects that are the only copies of their segments, in the shards that this node
// coordinates. It sends one request per sweepDelay at most, and visits each shard once per ScrubInterval.
type objectAuditor struct {
	*nodeContext
	coordinator *coordinator
	policy      *archivePolicy

	// missingCounts and dueTimes have one entry for each shard, unless the node has no archive.
	missingCounts []int64
	dueTimes      []time.Duration
}

// objectAudit is one pass over the local registers of a shard.
type objectAudit struct {
	*objectAuditor
	shardIndex   int
	missingCount int64
	// hasUnknownObject is set after an error, which shows neither that an object exists nor that it is missing.
	hasUnknownObject bool
}

// startAudits visits the shards in random order, so that a node that restarts often still reaches all.
func (a *objectAuditor) startAudits() {
	shardCount := len(a.coordinator.shards)
	a.missingCounts, a.dueTimes = make([]int64, shardCount), make([]time.Duration, shardCount)
	copy(a.missingCounts, loadLocalValue[[]int64](a.node.Registers, missingObjectsKey))
	for rank, shardIndex := range a.env.Random.Perm(shardCount) {
		if a.missingCounts[shardIndex] == 0 {
			a.dueTimes[shardIndex] = time.Duration(rank + 1)
		}
	}
	a.env.AfterFunc(a.env.AddJitter(sweepDelayFactor*a.options.AuditDelay), a.auditNextShard)
}

func (a *objectAuditor) getMissingCount(shardIndex int) int64 {
	if a.missingCounts == nil || !a.coordinator.shards[shardIndex].isCoordinated {
		return 0
	}
	return a.missingCounts[shardIndex]
}

func (a *objectAuditor) auditNextShard() {
	next, earliest := -1, a.env.Now()
	for shardIndex, dueAt := range a.dueTimes {
		if shard := &a.coordinator.shards[shardIndex]; dueAt <= earliest && shard.isCoordinated && shard.isValid { // A scan has merged its registers.
			next, earliest = shardIndex, dueAt
		}
	}
	if next < 0 || !a.policy.getPolicy().HasArchive {
		a.env.AfterFunc(tickInterval, a.auditNextShard)
		return
	}
	(&objectAudit{objectAuditor: a, shardIndex: next}).listPage("")
}

func (a *objectAudit) listPage(cursor lease.Cursor) {
	a.node.Lease.ListLocalRegisters(a.shardIndex, cursor, scanPageSize, func(page []lease.StoredRegister, next lease.Cursor, err error) {
		page = slices.DeleteFunc(page, func(stored lease.StoredRegister) bool {
			return stored.Descriptor == nil || !a.isOnlyCopy(*stored.Descriptor)
		})
		a.auditObjects(page, func() {
			isAborted := err != nil || !a.coordinator.shards[a.shardIndex].isCoordinated
			a.hasUnknownObject = a.hasUnknownObject || isAborted
			if isAborted || next == "" {
				a.finishAudit()
			} else {
				a.listPage(next)
			}
		})
	})
}

// isOnlyCopy excludes the object of another store, which the archive backlog counts, and one that a replica can upload again.
func (a *objectAuditor) isOnlyCopy(sealed record.Descriptor) bool {
	return isOnlyInArchive(sealed) && a.policy.isInOwnArchive(sealed)
}

func (a *objectAudit) auditObjects(page []lease.StoredRegister, done func()) {
	if len(page) == 0 {
		a.env.AfterFunc(rescanPageDelay, done)
		return
	}
	stream, sealed, nextAt := page[0].Stream, *page[0].Descriptor, a.env.Now()+sweepDelay
	a.isObjectMissing(stream, sealed, func(isMissing bool, err error) {
		switch {
		case err != nil:
			a.env.Metrics.Add(archiveFailuresCounter, 1)
			a.env.Logger.Warn("looking up an archive object failed", "stream", stream, "error", err)
			a.hasUnknownObject, nextAt = true, nextAt+a.options.AuditDelay
		case isMissing:
			a.env.Logger.Error("the archive has lost the only copy of a segment: restore its object, or delete the stream",
				"stream", stream, "segment", sealed.ID, "start_offset", sealed.Start, "end_offset", sealed.End)
			a.missingCount++
			a.missingCounts[a.shardIndex] = max(a.missingCounts[a.shardIndex], a.missingCount)
			if a.missingCount == 1 {
				a.saveCounts()
			}
		}
		a.env.AfterFunc(max(nextAt-a.env.Now(), 0), func() { a.auditObjects(page[1:], done) })
	})
}

// isObjectMissing reads the record after the lookup, because a trim precedes the deletion of its objects.
func (a *objectAudit) isObjectMissing(stream string, sealed record.Descriptor, done func(bool, error)) {
	a.node.Archive.HasObject(stream, sealed, func(exists bool, err error) {
		if exists || err != nil {
			done(false, err)
			return
		}
		a.readChosenRecord(stream, func(chosen record.Record, err error) {
			done(chosen.StartOffset < sealed.End && sealed.End <= chosen.SealedEnd, err)
		})
	})
}

// finishAudit repeats an audit soon unless it has found every object.
func (a *objectAudit) finishAudit() {
	previousCount, delay := a.missingCounts[a.shardIndex], routineRepairFactor*a.options.AuditDelay
	if !a.hasUnknownObject {
		a.missingCounts[a.shardIndex] = a.missingCount
	}
	if !a.hasUnknownObject && a.missingCount == 0 {
		delay = max(a.options.ScrubInterval, a.options.AuditDelay)
	}
	if previousCount > 0 {
		a.saveCounts()
	}
	a.dueTimes[a.shardIndex] = a.env.Now() + delay
	a.auditNextShard()
}

func (a *objectAuditor) saveCounts() {
	saveLocalValue(a.node.Registers, missingObjectsKey, a.missingCounts, func() {})
}
