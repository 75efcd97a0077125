package repair

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// An audit consults only an index. Before a declaration of lost nodes, a check reads from the device each copy
// that the declaration would leave as the last (D1).

const (
	// maxDependentSegments bounds the result of a scan at about 200 KB. Further ones count as unread until repair has reduced them.
	maxDependentSegments = 1024
	// maxConcurrentChecks applies to each coordinator and to each disk.
	maxConcurrentChecks = 4
	// checkLifetime lets a repeated command continue the checks of the previous one.
	checkLifetime = 5 * time.Minute
)

// dependentSegment is open, or has one complete copy, and lists nodes that a scan could not ask.
type dependentSegment struct {
	stream string
	record.Descriptor
	holders, silentNodes []topology.NodeID
}

type checkedCopy struct {
	key  record.SegmentKey
	node topology.NodeID
	// boot voids a result when the holder restarts, possibly on another disk.
	boot topology.BootID
}

type checkResult struct {
	isDamaged bool
	expiresAt time.Duration
}

// copyChecker requests the checks for the shards that this node coordinates.
type copyChecker struct {
	*nodeContext
	jobs *jobRunner

	checks  workQueue[checkedCopy]
	results map[checkedCopy]checkResult
}

func listReplicaNodes(replicas []record.Replica) (nodes []topology.NodeID) {
	for _, replica := range replicas {
		nodes = append(nodes, replica.Node)
	}
	return nodes
}

func (scan *shardScan) recordSealedDependency(audited auditedSegment) {
	if audited.countCompleteCopies() == 1 && !audited.Archived {
		scan.recordDependency(audited.stream, audited.Descriptor, audited.selectReplicas(audited.Replicas, copyComplete), audited.selectReplicas(audited.Replicas, copyUnknown))
	}
}

// recordOpenDependency includes every reachable copy, since any of them may be the longest.
func (scan *shardScan) recordOpenDependency(stream string, open record.Descriptor) {
	holders := slices.DeleteFunc(slices.Clone(open.Replicas), scan.isUnreachable)
	scan.recordDependency(stream, open, holders, filterReplicas(open.Replicas, func(node topology.NodeID) bool { return !hasReplica(holders, node) }))
}

func (scan *shardScan) recordDependency(stream string, segment record.Descriptor, holders, silent []record.Replica) {
	if len(silent) > 0 && len(scan.dependentSegments) < maxDependentSegments {
		scan.dependentSegments = append(scan.dependentSegments, dependentSegment{stream, segment, listReplicaNodes(holders), listReplicaNodes(silent)})
		return
	}
	for _, replica := range silent {
		scan.countOnNode(replica.Node, nodeBacklog{UnreadCopies: 1})
	}
}

func (c *copyChecker) deleteExpiredResults() {
	maps.DeleteFunc(c.results, func(_ checkedCopy, result checkResult) bool { return result.expiresAt <= c.env.Now() })
}

// checkLastCopies starts the missing checks of the segments that depend on nodes, and counts the results so far.
func (c *copyChecker) checkLastCopies(scan *shardScan, nodes []topology.NodeID) (found nodeBacklog) {
	isSelected := func(node topology.NodeID) bool { return slices.Contains(nodes, node) }
	for _, segment := range scan.dependentSegments {
		if !slices.ContainsFunc(segment.silentNodes, isSelected) {
			continue
		}
		for _, holder := range segment.holders {
			status := c.node.Peers.GetStatus(holder)
			checked := checkedCopy{record.SegmentKey{Stream: segment.stream, ID: segment.ID}, holder, status.Boot}
			switch result, hasResult := c.results[checked]; {
			case segment.End == 0 && status.Release < topology.Release5: // Release 4 would read nothing, and clear the copy's damage.
				found.UnreadCopies++
			case !hasResult:
				found.UnreadCopies++
				c.queueCheck(checked, segment.Descriptor, scan.shard)
			case result.isDamaged && segment.End != 0: // The holder of an open segment reports the damage itself.
				found.add(nodeBacklog{LastCopies: 1, LastCopyStream: segment.stream})
			}
		}
	}
	return found
}

func (c *copyChecker) queueCheck(checked checkedCopy, segment record.Descriptor, shard *shardState) {
	c.checks.addJob(checked, 0, func(release func()) {
		c.jobs.requestTransfer(checked.node, &transferRequest{Stream: checked.key.Stream, Segment: segment, IsCheck: true}, func(err error) {
			isDamaged := errors.Is(err, errNoSource)
			if err == nil || isDamaged {
				c.results[checked] = checkResult{isDamaged, c.env.Now() + checkLifetime}
			}
			if isDamaged { // The segment may have been trimmed since the scan.
				shard.invalidate()
			}
			release()
		})
	})
}

// checkCopy fails with errNoSource if the local copy is damaged. That of an open segment must reach the end in the index.
func (r *replicaServer) checkCopy(key record.SegmentKey, segment record.Descriptor, done func(error)) {
	if segment.End == 0 {
		r.inventory.checkSegmentBoot(key, segment)
	}
	r.node.Chunks.FindEnd(key, segment.Start, false, func(indexedEnd protocol.Offset, err error) {
		if err != nil {
			done(err)
			return
		}
		r.node.Chunks.FindEnd(key, segment.Start, true, func(readEnd protocol.Offset, err error) {
			if err == nil && readEnd < indexedEnd && (segment.End == 0 || readEnd < segment.End) {
				r.inventory.handleDamage(&key)
			}
			if err == nil && readEnd < segment.End {
				err = fmt.Errorf("%w: the copy ends at offset %d, expected %d", errNoSource, readEnd, segment.End)
			}
			done(err)
		})
	})
}
