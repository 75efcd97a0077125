package repair

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// stripeBytes is the part of a segment that is fetched one batch at a time: 8 round trips.
const stripeBytes = 8 * batchBytes

var errNoSpareSpace = errors.New("the free space is kept for live streams and last copies")

// segmentCopy completes the local copy of a sealed segment.
type segmentCopy struct {
	*replicaServer
	key    record.SegmentKey
	sealed record.Descriptor
	// sources has a descriptor for each replica or archive to read. Fetching from one at a time avoids
	// hedged requests, which would double the traffic of a saturated link.
	sources []record.Descriptor
	// salvageIndex is that of the first lost node in sources. Only lost nodes follow it.
	salvageIndex   int
	hasAddedChunks bool
	// batchCount counts the batches that are being fetched or synced.
	batchCount int
	// needsVerification is set for a salvage, and if a read of the local copy failed, which the index does not show.
	needsVerification bool
	err               error
	done              func(error)
}

// stripe copies the chunks that start in [cursor, end). It fetches a batch while it syncs earlier ones.
type stripe struct {
	*segmentCopy
	cursor, end protocol.Offset
	sourceIndex int
	// failureCount counts the sources that lack the chunk at cursor.
	failureCount     int
	hasSkippedSource bool
}

// copySegment verifies the local prefix of a segment and fetches the rest, all stripes at once.
func (r *replicaServer) copySegment(key record.SegmentKey, request *transferRequest, done func(error)) {
	sealed := request.Segment
	c := &segmentCopy{replicaServer: r, key: key, sealed: sealed, sources: r.listSources(sealed), batchCount: 1, done: done}
	c.salvageIndex = len(c.sources)
	for _, node := range request.SalvageSources {
		c.sources, c.needsVerification = append(c.sources, record.Descriptor{Replicas: []record.Replica{{Node: node}}}), true
	}
	r.node.Chunks.FindEnd(key, sealed.Start, true, func(from protocol.Offset, err error) {
		if errors.Is(err, env.ErrQueueFull) {
			c.err = err
		} else if err != nil && !errors.Is(err, env.ErrUnreadable) { // New chunks replace the unreadable ones.
			from, c.needsVerification = sealed.Start, true
		}
		for ; from < sealed.End; from += stripeBytes {
			(&stripe{segmentCopy: c, cursor: from, end: min(from+stripeBytes, sealed.End)}).requestBatch()
		}
		c.completeBatch()
	})
}

// listSources returns the other reachable replicas in random order, and then the archive.
func (r *replicaServer) listSources(sealed record.Descriptor) (sources []record.Descriptor) {
	replicas := filterReplicas(sealed.Replicas, func(node topology.NodeID) bool { return node != r.env.Self && r.node.Peers.GetStatus(node).IsReachable })
	for _, index := range r.env.Random.Perm(len(replicas)) {
		source := sealed
		source.Replicas, source.Archived = replicas[index:index+1], false
		sources = append(sources, source)
	}
	sealed.Replicas = nil
	if sealed.Archived {
		sources = append(sources, sealed)
	}
	return sources
}

func (c *stripe) requestBatch() {
	switch {
	case c.err != nil || c.cursor >= c.end:
	case c.failureCount == len(c.sources):
		c.err = fmt.Errorf("%w: source_count=%d, offset=%d", errNoSource, len(c.sources), c.cursor)
	case c.node.Chunks.GetHealth().Full:
		c.err = env.ErrDiskFull // The reserve is for open segments.
	default:
		c.batchCount++
		c.throttle.acquireSlot(c.key, c.copies.getPriority(c.key), int(min(c.end-c.cursor, batchBytes)), c.fetchBatch)
	}
}

// selectSource selects the replica with the fewest running fetches, so a slow one gets few.
func (c *stripe) selectSource() {
	for index, source := range c.sources[:c.salvageIndex] {
		if len(source.Replicas) > 0 && c.getSourceLoad(source.Replicas[0].Node) < c.getSourceLoad(c.sources[c.sourceIndex].Replicas[0].Node) {
			c.sourceIndex = index
		}
	}
}

// getSourceLoad makes the owner the last source of a copy that it failed to complete. Its uplink may be
// full, and the share that repair always keeps would then delay its acks.
func (c *segmentCopy) getSourceLoad(node topology.NodeID) int {
	if node == c.sealed.Owner && !c.sealed.IsAudited && hasReplica(c.sealed.Replicas, c.env.Self) {
		return math.MaxInt
	}
	return c.throttle.fetchCounts[node]
}

func (c *stripe) addFetchCount(source record.Descriptor, delta int) {
	for _, replica := range source.Replicas {
		c.throttle.fetchCounts[replica.Node] += delta
	}
}

// lacksSpareSpace stops a new replica of a segment that already survives the loss of a region.
func (c *segmentCopy) lacksSpareSpace() bool {
	isOptional := !hasReplica(c.sealed.Replicas, c.env.Self) && c.copies.getPriority(c.key) > priorityOneRegion
	return isOptional && c.node.Chunks.GetSpareBytes() < int64(c.throttle.inFlightBytes)
}

func (c *stripe) fetchBatch(release releaseSlot) {
	if !c.hasSkippedSource {
		c.selectSource()
	}
	source, isSalvage := c.sources[c.sourceIndex], c.sourceIndex >= c.salvageIndex
	skipSource := func() {
		release(false)
		c.hasSkippedSource = true
		c.sourceIndex, c.failureCount = (c.sourceIndex+1)%len(c.sources), c.failureCount+1
		c.requestBatch()
		c.completeBatch()
	}
	for _, replica := range source.Replicas {
		if !isSalvage && !c.node.Peers.GetStatus(replica.Node).IsReachable { // Each waiting copy would otherwise hold a slot until its fetch times out.
			skipSource()
			return
		}
	}
	if c.lacksSpareSpace() {
		c.err = cmp.Or(c.err, errNoSpareSpace)
		release(false)
		c.completeBatch()
		return
	}
	pendingCount := 1 // The fetch, and each append.
	completeStep := func(err error) {
		c.err = cmp.Or(c.err, err)
		pendingCount--
		if pendingCount == 0 {
			release(c.err == nil)
			c.completeBatch()
		}
	}
	handlePiece := func(chunks []protocol.Chunk, ackPiece func()) {
		pendingCount++
		c.appendPiece(chunks, func(err error) {
			ackPiece()
			completeStep(err)
		})
	}
	finishFetch := func(err error) {
		c.addFetchCount(source, -1)
		if err != nil {
			skipSource()
			return
		}
		c.requestBatch()
		completeStep(nil)
	}
	c.addFetchCount(source, 1)
	if isSalvage {
		c.salvageChunks(source.Replicas[0].Node, &salvageRequest{c.key, c.cursor, c.end}, handlePiece, finishFetch)
		return
	}
	c.node.Reads.FetchChunks(read.SegmentRange{Stream: c.key.Stream, Segment: source, From: c.cursor, End: c.end}, getFetchPurpose(c.copies.getPriority(c.key)), handlePiece, finishFetch)
}

func (c *stripe) appendPiece(chunks []protocol.Chunk, done func(error)) {
	next := chunks[len(chunks)-1].End()
	if chunks[0].Offset < c.cursor { // The previous stripe has that chunk.
		chunks = chunks[1:]
	}
	c.cursor, c.failureCount = next, 0
	if len(chunks) == 0 {
		done(nil)
		return
	}
	// An earlier attempt may have stored them beyond a gap, and a replaced chunk keeps its space.
	// The page cache may have a chunk that is corrupt on the device.
	c.node.Chunks.ReadUncached(c.key, chunks[0].Offset, next, int(next-chunks[0].Offset), func(stored []protocol.Chunk, _ error) {
		if len(stored) >= len(chunks) {
			done(nil)
			return
		}
		c.appendChunks(chunks[len(stored):], done)
	})
}

func (c *stripe) appendChunks(chunks []protocol.Chunk, done func(error)) {
	byteCount := protocol.CountPayloadBytes(chunks)
	started := c.node.Flow.StartAppend(byteCount, 0)
	c.node.Chunks.Append(c.key, chunks, func(err error) {
		if err == nil {
			c.hasAddedChunks = true
			c.env.Metrics.Add(repairedBytesCounter, byteCount)
			c.node.Flow.CompleteAppend(started)
		} else {
			c.node.Flow.CancelAppend(started)
		}
		done(err)
	})
}

func (c *segmentCopy) completeBatch() {
	c.batchCount--
	if c.batchCount > 0 {
		return
	}
	// A stripe that found no source has not read the local chunks beyond its cursor.
	c.node.Chunks.FindEnd(c.key, c.sealed.Start, c.needsVerification || errors.Is(c.err, errNoSource), func(end protocol.Offset, err error) {
		if errors.Is(c.err, errNoSource) && c.hasAddedChunks { // Another damaged copy may now continue from this one.
			c.err = nil
		}
		if errors.Is(err, env.ErrUnreadable) { // It concerns only what follows end.
			err = nil
		}
		err = cmp.Or(c.err, err)
		if err == nil && end < c.sealed.End {
			err = fmt.Errorf("copy ends at offset %d, expected %d", end, c.sealed.End)
		}
		if err != nil {
			c.env.Metrics.Add(failedCopiesCounter, 1)
			c.env.Logger.Warn("repair copy failed", "segment", c.key.String(), "error", err)
		} else {
			c.env.Witness.SetChunkPosition(uint64(c.node.Chunks.GetPosition())) // W1: a descriptor may now rely on this copy.
			c.inventory.clearDamage(c.key)
		}
		// The request may be late, or its coordinator may never list the copy.
		c.collector.scheduleCollection(c.key)
		c.done(err)
	})
}
