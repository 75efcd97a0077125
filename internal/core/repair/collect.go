package repair

import (
	"errors"
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxConcurrentCollections deletes about 40 copies per second, at two round trips of 100 ms each.
	maxConcurrentCollections = 8
	// collectionDelayFactor, in audit delays, gives a coordinator time to list a new copy.
	collectionDelayFactor = 3
)

var errCopyInProgress = errors.New("a repair copy of the segment is in progress")

// collector deletes the obsolete copies of this node.
type collector struct {
	*nodeContext
	auditor   *auditor
	inventory *inventory
	jobs      *jobRunner
	server    *replicaServer

	collections     workQueue[record.SegmentKey]
	collecting      map[record.SegmentKey]bool
	collectionSweep *sweep
}

func (c *collector) handleObsoleteCopy(_ env.Sender, message *obsoleteCopy) {
	c.queueCollection(message.Key, 0)
}

func (c *collector) handleDeletedStream(_ env.Sender, message *deletedStream) {
	c.collectStream(record.SegmentKey{Stream: message.Stream})
}

// collectStream checks the copies of a stream that follow after. A store error starts a sweep.
func (c *collector) collectStream(after record.SegmentKey) {
	c.node.Chunks.ListStreamSegments(after, 1, func(keys []record.SegmentKey, err error) {
		if err != nil {
			c.collectionSweep.requestPass()
		} else if len(keys) > 0 {
			c.queueCollection(keys[0], 0)
			c.collectStream(keys[0])
		}
	})
}

// scheduleCollection checks a new copy once, since no descriptor may ever list it.
func (c *collector) scheduleCollection(key record.SegmentKey) {
	c.env.AfterFunc(c.env.AddJitter(collectionDelayFactor*c.options.AuditDelay), func() { c.queueCollection(key, 0) })
}

// queueCollection leaves the copy to the next sweep if the queue is full or the retries fail.
func (c *collector) queueCollection(key record.SegmentKey, retryCount int) {
	retry := func() {
		if retryCount <= maxRetryShift {
			c.env.AfterFunc(c.getRetryDelay(retryCount), func() { c.queueCollection(key, retryCount+1) })
		}
	}
	if c.collecting[key] { // That collection may have read an earlier state.
		retry()
		return
	}
	c.collections.addJob(key, retryCount, func(release func()) {
		c.collectCopy(key, func() { c.env.Post(release) }, func(err error) {
			if err != nil && !errors.Is(err, errNotClosed) {
				retry()
			}
		})
	})
}

// collectCopy deletes the local copy of a segment if chosen values show that it is obsolete (S7).
// From before the first read until the deletion completes, the node confirms no copy of the segment.
// It calls release before the deletion, because the store batches deletions over seconds.
func (c *collector) collectCopy(key record.SegmentKey, release func(), done func(error)) {
	if c.server.copies.hasJob(key) {
		release()
		done(errCopyInProgress)
		return
	}
	c.collecting[key] = true
	finish := func(err error) {
		delete(c.collecting, key)
		done(err)
	}
	c.proveObsolete(key, func(isObsolete bool, err error) {
		release()
		if isObsolete {
			c.deleteCopy(key, finish)
		} else {
			finish(err)
		}
	})
}

func (c *collector) proveObsolete(key record.SegmentKey, done func(isObsolete bool, err error)) {
	c.locateSegment(key, func(current *record.Descriptor, err error) {
		switch {
		case err != nil:
			done(false, err)
		case current == nil || isOnlyInArchive(*current):
			done(true, nil)
		case hasReplica(current.Replicas, c.env.Self):
			done(false, nil)
		default:
			c.checkListedCopies(key.Stream, *current, continueWith(func(err error) { done(false, err) }, func() {
				c.supersedeCopy(key.Stream, *current, func(err error) {
					if protocol.GetCode(err) == protocol.CodeConflict { // The coordinator chose a version during the audit.
						c.proveObsolete(key, done)
					} else {
						done(err == nil, err)
					}
				})
			}))
		}
	})
}

// checkListedCopies fails unless two of the replicas that replace this node's copy are complete now. If
// there are only two, it has them read their copies, and lists this one again if that shows damage.
func (c *collector) checkListedCopies(stream string, current record.Descriptor, done func(error)) {
	c.auditor.auditSegment(stream, current, func(audited auditedSegment) {
		isMinimal := len(current.Replicas) <= record.WriteQuorum
		switch completeCount := audited.countCompleteCopies(); {
		case completeCount < record.WriteQuorum:
			err := fmt.Errorf("%d listed copies are complete, expected %d", completeCount, record.WriteQuorum)
			if isMinimal && slices.Contains(audited.states, copyDamaged) {
				c.restoreOwnReplica(audited, func(restoreErr error) { done(errors.Join(err, restoreErr)) })
			} else {
				done(err)
			}
		case isMinimal:
			c.jobs.verifyCopies(audited, current.Replicas, done)
		default:
			done(nil)
		}
	})
}

// restoreOwnReplica verifies this node's copy, and adds it to the replicas of a chosen descriptor.
func (c *collector) restoreOwnReplica(audited auditedSegment, done func(error)) {
	if slices.ContainsFunc(audited.Replicas, func(replica record.Replica) bool { return c.getNode(replica.Node).Site == c.getNode(c.env.Self).Site }) {
		done(nil)
		return
	}
	c.node.Chunks.FindEnd(audited.getKey(), audited.Start, true, func(end protocol.Offset, err error) {
		if err != nil || end < audited.End {
			done(err)
			return
		}
		next := audited.Descriptor
		next.Replicas, next.IsAudited = append(slices.Clip(next.Replicas), record.Replica{Node: c.env.Self, Boot: c.env.Boot}), false
		c.jobs.swapDescriptor(audited.stream, audited.Descriptor, next, done)
	})
}

// supersedeCopy has the next version of a descriptor chosen with unchanged replicas. Any boot of
// this node may have confirmed the copy to a coordinator, but only for that version or an earlier one.
func (c *collector) supersedeCopy(stream string, current record.Descriptor, done func(error)) {
	current.Version++
	c.node.Lease.SwapDescriptor(stream, current, done)
}

func (c *collector) deleteCopy(key record.SegmentKey, done func(error)) {
	c.node.Replica.ReleaseSegment(key)
	c.node.Chunks.Delete(key, continueWith(done, func() {
		c.env.Metrics.Add(deletedCopiesCounter, 1)
		c.inventory.recordDeletion(key)
		done(nil)
	}))
}

// collectUnlistedCopy is the segmentVisitor of collectionSweep.
func (c *collector) collectUnlistedCopy(key record.SegmentKey, listed auditedCopy, _ float64, done func()) {
	if listed.End == 0 {
		c.queueCollection(key, maxRetryShift)
	}
	done()
}
