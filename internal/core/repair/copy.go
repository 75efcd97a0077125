package repair

import (
	"cmp"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxAppendLatency is the disk latency above which copies back off. Live appends share the
	// disk's queue, so it is under half of the 100 ms that repair may add to an ack.
	maxAppendLatency = 40 * time.Millisecond
	// maxFetchDelay is the same for the link and the source's disk, beyond the two round trips that
	// a batch takes on an idle link.
	maxFetchDelay = 80 * time.Millisecond
)

// segmentCopy completes the local copy of a sealed segment. It fetches a batch while it syncs earlier ones.
type segmentCopy struct {
	*Service
	key    record.SegmentKey
	sealed record.Descriptor
	// sources has a descriptor for each replica or archive to read. Fetching from one at a time avoids
	// hedged requests, which would double the traffic of a saturated link.
	sources     []record.Descriptor
	sourceIndex int
	// failureCount counts the sources that lack the chunk at cursor.
	failureCount int
	cursor       protocol.Offset
	// batchCount counts the batches that are being fetched or synced.
	batchCount int
	err        error
	done       func(error)
}

// copySegment verifies the local prefix of a segment and fetches the rest.
func (s *Service) copySegment(key record.SegmentKey, sealed record.Descriptor, done func(error)) {
	c := &segmentCopy{Service: s, key: key, sealed: sealed, sources: s.listSources(sealed), batchCount: 1, done: done}
	s.node.Chunks.FindEnd(key, sealed.Start, true, func(verifiedEnd protocol.Offset, err error) {
		c.cursor, c.err = verifiedEnd, err
		c.requestBatch()
		c.completeBatch(nil)
	})
}

// listSources returns the other reachable replicas in random order, and then the archive.
func (s *Service) listSources(sealed record.Descriptor) (sources []record.Descriptor) {
	replicas := filterReplicas(sealed.Replicas, func(node topology.NodeID) bool { return node != s.env.Self && s.node.Peers.GetStatus(node).IsReachable })
	for _, index := range s.env.Random.Perm(len(replicas)) {
		source := sealed
		source.Replicas, source.Archived = replicas[index:index+1], false
		sources = append(sources, source)
	}
	if sealed.Replicas = nil; sealed.Archived {
		sources = append(sources, sealed)
	}
	return sources
}

func (c *segmentCopy) requestBatch() {
	switch {
	case c.err != nil || c.cursor >= c.sealed.End:
	case c.failureCount == len(c.sources):
		c.err = fmt.Errorf("none of %d reachable sources returned offset %d", len(c.sources), c.cursor)
	case c.node.Chunks.GetHealth().Full:
		c.err = env.ErrDiskFull // The reserve is for open segments.
	default:
		c.batchCount++
		c.throttle.acquireSlot(c.fetchBatch)
	}
}

func (c *segmentCopy) fetchBatch(release releaseSlot) {
	source := c.sources[c.sourceIndex]
	deadline := c.env.Now() + maxFetchDelay
	skipSource := func() {
		release(0, c.env.Now() > deadline)
		c.sourceIndex, c.failureCount = (c.sourceIndex+1)%len(c.sources), c.failureCount+1
		c.requestBatch()
		c.completeBatch(nil)
	}
	for _, replica := range source.Replicas {
		status := c.node.Peers.GetStatus(replica.Node)
		if !status.IsReachable { // Each waiting copy would otherwise hold a slot until its fetch times out.
			skipSource()
			return
		}
		deadline += 2 * status.RoundTrip
	}
	c.node.Egress.FetchChunks(read.SegmentRange{Stream: c.key.Stream, Segment: source, From: c.cursor, End: c.sealed.End}, func(chunks []protocol.Chunk, err error) {
		fetchedAt := c.env.Now()
		if err != nil {
			skipSource()
			return
		}
		c.node.Chunks.Append(c.key, chunks, func(err error) {
			byteCount := protocol.CountPayloadBytes(chunks)
			if err == nil {
				c.env.Metrics.Add(repairedBytesCounter, byteCount)
			}
			release(byteCount, fetchedAt > deadline || c.env.Now()-fetchedAt > maxAppendLatency)
			c.completeBatch(err)
		})
		c.cursor, c.failureCount = chunks[len(chunks)-1].End(), 0
		c.requestBatch()
	})
}

func (c *segmentCopy) completeBatch(err error) {
	c.err = cmp.Or(c.err, err)
	if c.batchCount--; c.batchCount > 0 {
		return
	}
	c.node.Chunks.FindEnd(c.key, c.sealed.Start, false, func(end protocol.Offset, err error) {
		if err = cmp.Or(c.err, err); err == nil && end < c.sealed.End {
			err = fmt.Errorf("copy ends at offset %d, expected %d", end, c.sealed.End)
		}
		if err != nil {
			c.env.Metrics.Add(failedCopiesCounter, 1)
			c.env.Logger.Warn("repair copy failed", "segment", c.key.String(), "error", err)
		}
		// The request may be late, or its coordinator may never list the copy.
		c.scheduleCollection(c.key)
		c.done(err)
	})
}
