package repair

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxRemoteStreams is the number of streams that a remoteCount reads at once. Each of several nodes may run one.
	maxRemoteStreams = maxQuorumInspections / 4
	// maxRemoteAttempts allows for a trim or a takeover during the reads of one stream.
	maxRemoteAttempts = 3
)

// remoteCount is one pass over the shards whose acceptors all run the first release, which scans none.
// It reads each stream from a quorum, and requests an inspection of those that lack a copy.
type remoteCount struct {
	*Service
	// conditions are those at the start of the pass, and generations has the group of each of its shards.
	conditions  conditionSet
	generations map[int]uint64
	backlog     Backlog
	hasFailed   bool
	finishedAt  time.Duration
}

// addRemoteCount adds to total the latest count of the shards that no node scans, and starts the next one if it is due.
func (s *Service) addRemoteCount(total *clusterBacklog) {
	generations := map[int]uint64{}
	var inspected Backlog // The tasks that a pass has requested count the same segments.
	for shardIndex, assigned := range s.env.Topology.Map().Shards {
		if !total.shards[shardIndex].IsComplete && s.node.Peers.RunsOnlyFirstRelease(assigned.Group.Members) {
			generations[shardIndex] = assigned.Group.Generation
			inspected.addMultiple(total.shards[shardIndex].Backlog, 1)
		}
	}
	if len(generations) == 0 {
		return
	}
	latest, now := s.latestRemoteCount, s.env.Now()
	if latest != nil && !latest.hasFailed && now < latest.finishedAt+routineDelayFactor*s.options.AuditDelay &&
		maps.Equal(latest.generations, generations) && latest.conditions.covers(s.conditions) {
		total.addMultiple(inspected, -1)
		total.addMultiple(mergeBacklogs(inspected, latest.backlog), 1)
		total.incompleteShardCount -= len(generations)
	}
	if !s.isRemoteCountRunning && (latest == nil || now >= latest.finishedAt+s.options.AuditDelay) {
		s.isRemoteCountRunning = true
		count := &remoteCount{Service: s, conditions: s.conditions, generations: generations}
		count.countShards(slices.Sorted(maps.Keys(generations)))
	}
}

func (c *remoteCount) countShards(shardIndexes []int) {
	if len(shardIndexes) == 0 || c.hasFailed {
		c.finishedAt, c.latestRemoteCount, c.isRemoteCountRunning = c.env.Now(), c, false
		return
	}
	c.node.Lease.ListStreamNames(shardIndexes[0], func(streams []string, err error) {
		c.recordError(err)
		c.countStreams(streams, func() { c.countShards(shardIndexes[1:]) })
	})
}

func (c *remoteCount) recordError(err error) {
	if err != nil {
		c.hasFailed = true
		c.env.Logger.Debug("count of a shard of the first release failed", "error", err)
	}
}

func (c *remoteCount) countStreams(streams []string, done func()) {
	if len(streams) == 0 || c.hasFailed {
		done()
		return
	}
	batch := streams[:min(len(streams), maxRemoteStreams)]
	runConcurrently(batch, func(stream string, done func(error)) { c.countStream(stream, maxRemoteAttempts, done) }, func(err error) {
		c.recordError(err)
		c.countStreams(streams[len(batch):], done)
	})
}

func (c *remoteCount) countStream(stream string, attemptCount int, done func(error)) {
	var found Backlog
	finish := func(err error) {
		if err != nil && attemptCount > 1 {
			c.countStream(stream, attemptCount-1, done)
			return
		}
		if c.backlog.addMultiple(found, 1); found.UnderReplicatedSegments > 0 && c.tasks.Len() < maxScanTasks {
			c.requestInspection(streamReport{Stream: stream, NeedsQuorum: true, isBackground: true})
		}
		done(err)
	}
	c.node.Ingest.ResolveRecord(stream, func(chosen record.Record, err error) {
		if err != nil {
			finish(err)
			return
		}
		if chosen.Open != nil && slices.ContainsFunc(chosen.Open.Replicas, c.isInterrupted) {
			found.UnderReplicatedSegments++
		}
		c.countSealedSegments(stream, chosen, chosen.StartOffset, &found, finish)
	})
}

// countSealedSegments adds to found the segments of chosen that end above from. It fails unless they are contiguous.
func (c *remoteCount) countSealedSegments(stream string, chosen record.Record, from protocol.Offset, found *Backlog, done func(error)) {
	if from >= chosen.SealedEnd {
		done(nil)
		return
	}
	c.node.Lease.ListDescriptors(stream, from, descriptorPageSize, func(page []record.Descriptor, err error) {
		if page = page[:countContiguous(page, from)]; len(page) == 0 { // The descriptor may not have moved to its register.
			page = slices.DeleteFunc(slices.Clone(chosen.Sealed), func(sealed record.Descriptor) bool { return sealed.Start > from || sealed.End <= from })
		}
		if err == nil && len(page) == 0 {
			err = fmt.Errorf("stream %q has no descriptor at offset=%d", stream, from)
		}
		if err != nil {
			done(err)
			return
		}
		runConcurrently(page, func(sealed record.Descriptor, done func(error)) {
			c.auditSegment(stream, sealed, func(audited auditedSegment) {
				found.addMultiple(c.planWork(audited).backlog, 1)
				if !audited.Archived && c.lacksLocalSource(audited) {
					found.addMultiple(Backlog{UnrecoverableSegments: 1, UnrecoverableStream: stream, UnrecoverableEnd: audited.End}, 1)
				}
				done(nil)
			})
		}, func(error) { c.countSealedSegments(stream, chosen, page[len(page)-1].End, found, done) })
	})
}
