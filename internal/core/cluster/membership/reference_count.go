package membership

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// A page takes under 1 ms to decode, so a pass uses at most a third of the event loop.
	scanPageSize  = 256
	scanPageDelay = 2 * time.Millisecond
	// maxPassDelay applies after a long pass, whose duration may include a pause of the process.
	maxPassDelay = 10 * time.Second
)

// referenceCounter counts the segments in this acceptor's registers that list each inactive node. A local
// register may be stale, so a node's count starts only at a segment that a quorum read confirms.
// A count of 0 is therefore exact, and any other is an estimate.
type referenceCounter struct {
	env     *env.Env
	lease   *lease.Service
	records RecordResolver

	// running and completed are the current pass and the last one; each may be nil.
	running, completed *referenceScan
	// nextPassAt leaves as much time between passes as the last one took, up to maxPassDelay.
	nextPassAt time.Duration
}

// referenceScan is one scan of all local shards under one map.
type referenceScan struct {
	clusterMap *topology.Map
	startedAt  time.Duration
	counts     map[topology.NodeID]int

	shardIndexes []int
	cursor       lease.Cursor
	// pending holds the uncounted references of at most one page.
	pending []reference
	// unconfirmed holds the registers of that page whose value may hide a chosen one.
	unconfirmed []lease.StoredRegister

	// quorumShards are scanned at a majority after shardIndexes, and then join confirmedShards.
	quorumShards, confirmedShards []int
	isScanningQuorum              bool
}

// reference is a segment as a local register lists it.
type reference struct {
	stream  string
	segment record.Descriptor
	// revision is that of the record that lists the segment, if a record does.
	revision record.Revision
}

func newReferenceCounter(env *env.Env, leases *lease.Service, records RecordResolver) *referenceCounter {
	c := &referenceCounter{env: env, lease: leases, records: records}
	leases.OnAccept(c.handleAccept)
	return c
}

// handleAccept counts a descriptor that may have moved from a record ahead of the scan
// to a register behind it.
func (c *referenceCounter) handleAccept(stored lease.StoredRegister) {
	if c.running != nil && stored.Descriptor != nil {
		c.running.countSegment(*stored.Descriptor)
	}
}

// pollCounts starts a pass if one is due, and returns the latest one under the current map, or nil.
func (c *referenceCounter) pollCounts(silentNodes []topology.NodeID) *referenceScan {
	clusterMap := c.env.Topology.Map()
	isCurrent := c.completed != nil && c.completed.clusterMap == clusterMap
	if c.running == nil && (!isCurrent || c.env.Now() >= c.nextPassAt) {
		if shardIndexes := c.lease.ListLocalShards(); len(shardIndexes) == countShardsByNode(clusterMap)[c.env.Self] {
			c.running = &referenceScan{clusterMap: clusterMap, startedAt: c.env.Now(), counts: map[topology.NodeID]int{}, shardIndexes: shardIndexes}
			c.running.quorumShards = c.listQuorumShards(silentNodes)
			c.env.Post(c.continuePass)
		}
	}
	if !isCurrent {
		return nil
	}
	return c.completed
}

func (c *referenceCounter) continuePass() {
	pass := c.running
	if pass.clusterMap != c.env.Topology.Map() {
		c.running = nil
		return
	}
	if len(pass.unconfirmed) > 0 {
		c.confirmNextRegister(pass)
		return
	}
	for len(pass.pending) > 0 {
		next := pass.pending[0]
		pass.pending = pass.pending[1:]
		if slices.ContainsFunc(pass.listInactiveNodes(next.segment), func(node topology.NodeID) bool { return pass.counts[node] == 0 }) {
			c.resolveReference(next, func(current record.Descriptor) {
				pass.countSegment(current)
				c.continuePass()
			})
			return
		}
		pass.countSegment(next.segment)
	}
	switch {
	case len(pass.shardIndexes) > 0:
		c.scanPage(pass)
	case len(pass.quorumShards) > 0 && pass.mayCompleteDrain():
		c.scanQuorumPage(pass)
	default:
		c.running, c.completed, c.nextPassAt = nil, pass, c.env.Now()+min(c.env.Now()-pass.startedAt, maxPassDelay)
	}
}

func (c *referenceCounter) scanPage(pass *referenceScan) {
	c.lease.ListLocalRegisters(pass.shardIndexes[0], pass.cursor, scanPageSize, func(page []lease.StoredRegister, next lease.Cursor, err error) {
		if err != nil {
			if c.lease.GetStatus().StoreError == nil { // After a store failure this node answers no status poll.
				c.env.AfterFunc(scanPageDelay, c.continuePass)
			}
			return
		}
		for _, stored := range page {
			pass.pending = append(pass.pending, c.listReferences(stored)...)
			if stored.IsUnconfirmed() {
				pass.unconfirmed = append(pass.unconfirmed, stored)
			}
		}
		pass.cursor = next
		if next == "" {
			pass.shardIndexes = pass.shardIndexes[1:]
		}
		c.env.AfterFunc(scanPageDelay*time.Duration(len(page))/scanPageSize, c.continuePass)
	})
}

func (c *referenceCounter) listReferences(stored lease.StoredRegister) (references []reference) {
	if stored.Descriptor != nil {
		return []reference{{stream: stored.Stream, segment: *stored.Descriptor}}
	}
	if stored.Record.Open != nil {
		references = append(references, reference{stream: stored.Stream, segment: *stored.Record.Open, revision: stored.Accepted})
	}
	for _, sealed := range stored.Record.Sealed {
		if c.running.isScanningQuorum || !c.lease.HasLocalDescriptor(stored.Stream, sealed.End) {
			references = append(references, reference{stream: stored.Stream, segment: sealed, revision: stored.Accepted})
		}
	}
	return references
}

// confirmNextRegister adds the references of a register's chosen value. Catch-up or a handover can
// copy an unchosen value to every acceptor, while a proposer with a higher promise still builds on
// the previous one. Without a quorum, that value counts as listing every inactive node.
func (c *referenceCounter) confirmNextRegister(pass *referenceScan) {
	stored := pass.unconfirmed[0]
	pass.unconfirmed = pass.unconfirmed[1:]
	finish := func(isResolved bool) {
		for _, node := range pass.clusterMap.Nodes {
			if !isResolved && node.State != topology.NodeActive {
				pass.counts[node.ID]++
			}
		}
		c.continuePass()
	}
	if stored.Descriptor != nil {
		c.lease.ListDescriptors(stored.Stream, stored.Descriptor.Start, 1, func(page []record.Descriptor, err error) {
			for _, chosen := range page {
				pass.pending = append(pass.pending, reference{stream: stored.Stream, segment: chosen})
			}
			finish(err == nil)
		})
		return
	}
	c.records.ResolveRecord(stored.Stream, func(chosen record.Record, err error) {
		pass.pending = append(pass.pending, c.listReferences(lease.StoredRegister{Stream: stored.Stream, Accepted: chosen.Revision, Record: &chosen})...)
		// A silent acceptor with an old map could still complete a record that the later one hides.
		finish(err == nil && (!pass.isScanningQuorum || !stored.Accepted.IsAfter(chosen.Revision)))
	})
}

// resolveReference finds the chosen segment that starts where the referenced one does, or the zero
// value. If the reference may still be chosen, or no quorum answers, it returns the referenced one.
func (c *referenceCounter) resolveReference(local reference, done func(record.Descriptor)) {
	c.records.ResolveRecord(local.stream, func(chosen record.Record, err error) {
		if err != nil || local.revision.IsAfter(chosen.Revision) {
			done(local.segment)
			return
		}
		c.lease.ListDescriptors(local.stream, local.segment.Start, 1, func(candidates []record.Descriptor, err error) {
			candidates = append(candidates, chosen.Sealed...)
			if chosen.Open != nil {
				candidates = append(candidates, *chosen.Open)
			}
			switch index := slices.IndexFunc(candidates, func(candidate record.Descriptor) bool { return candidate.Start == local.segment.Start }); {
			case err != nil:
				done(local.segment)
			case index < 0 || candidates[index].End != 0 && candidates[index].End <= chosen.StartOffset:
				done(record.Descriptor{})
			default:
				done(candidates[index])
			}
		})
	})
}

func (p *referenceScan) listInactiveNodes(segment record.Descriptor) (nodes []topology.NodeID) {
	for _, replica := range segment.Replicas {
		if node, _ := p.clusterMap.FindNode(replica.Node); node.State != topology.NodeActive {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func (p *referenceScan) countSegment(segment record.Descriptor) {
	for _, node := range p.listInactiveNodes(segment) {
		p.counts[node]++
	}
}
