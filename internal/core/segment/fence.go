package segment

import (
	"errors"
	"math"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxInlineTailBytes keeps a fence reply within the initial TCP window of the control lane.
	maxInlineTailBytes   = 8 << 10
	maxInlineHeaderCount = maxInlineTailBytes / protocol.MaxChunkHeaderBytes
	headerPageSize       = 4096
)

func (r *Replica) handleFence(_ env.Sender, request *Fence, respond func(*FenceReply)) {
	r.raiseFence(request.Key) // S3: seen or not
	r.recordFencingAttempt(request)
	segment, found := r.segments.Get(request.Key)
	switch {
	case r.IsReleased(request.Key):
		respond(&FenceReply{IsSuperseded: true})
	case !r.knowsFence(request.Key, request.Boot): // S3: another boot is authoritative only under W2
		r.reportStoredPrefix(request, respond)
	case !found:
		respond(&FenceReply{End: request.Start, IsAuthoritative: true})
	case segment.pendingWriteCount > 0: // S3: sync what was taken
		segment.afterWrites = append(segment.afterWrites, func() { respond(r.buildFenceReply(segment, request)) })
		r.chunks.StartSync()
	default:
		respond(r.buildFenceReply(segment, request))
	}
}

// IsReleased reports whether a chosen record is known to have closed the segment.
func (r *Replica) IsReleased(key record.SegmentKey) bool {
	return !key.ID.IsAfter(r.fences.getFence(key.Stream).releasedThrough)
}

// raiseFence also renews the lease, once, so that readers and expiry let the takeover finish.
func (r *Replica) raiseFence(key record.SegmentKey) {
	if len(r.fences.current) >= fencesPerGeneration {
		r.StartFenceGeneration()
	}
	fence := r.fences.getFence(key.Stream)
	if key.ID.IsAfter(fence.fencedThrough) {
		fence.fencedThrough = key.ID
	}
	r.fences.setFence(key.Stream, fence) // Even an unchanged fence moves to the current generation.
	if segment, found := r.segments.Get(key); found && !segment.isFenced {
		segment.isFenced, segment.renewedAt = true, r.env.GetRunningTime()
		if segment.writer != r.env.Self {
			r.publishClose(key)
		}
	}
}

func (r *Replica) buildFenceReply(s *replicaSegment, request *Fence) *FenceReply {
	reply := &FenceReply{End: s.synced, Watermark: s.watermark, IsAuthoritative: true, Flags: s.syncedFlags, Times: s.syncedTimes}
	reply.WriterSilence = max(r.env.Now()-s.appendedAt, 1)
	from := max(s.watermark, request.SenderEnd)
	if s.synced <= from+maxInlineTailBytes {
		reply.Uncommitted = selectChunks(s.shareUncommitted(), from, s.synced)
		return reply
	}
	// What only the writer has was never acked, and is dropped once the third replica replies. On a congested
	// link that is sooner than a rebuilt tail is durable. See journal/rebuilt-tails.md.
	if s.writer == r.env.Self {
		return reply
	}
	if chunks := selectChunks(s.uncommitted, from, s.synced); len(chunks) <= maxInlineHeaderCount {
		for _, chunk := range chunks {
			reply.UncommittedHeaders = append(reply.UncommittedHeaders, chunk.ChunkHeader)
		}
	}
	return reply
}

// prefixScan is shared by all equal fences, because it reads the index entry of every chunk.
type prefixScan struct {
	// reply is nil while the scan runs.
	reply   *FenceReply
	waiters []func(*FenceReply)
}

// reportStoredPrefix answers a fence for a segment of an earlier boot, which takes no append. If the store
// cannot say what it holds, there is no reply: unknown is never absent.
func (r *Replica) reportStoredPrefix(request *Fence, respond func(*FenceReply)) {
	key := *request
	key.SenderEnd, key.Session, key.Attempt = 0, 0, 0 // They differ among the nodes that ask, and such a reply has no chunks.
	if scan, found := r.prefixScans[key]; found && scan.reply != nil {
		respond(scan.reply)
		return
	} else if found {
		scan.waiters = append(scan.waiters, respond)
		return
	}
	scan := &prefixScan{waiters: []func(*FenceReply){respond}}
	r.prefixScans[key] = scan
	startedAt := r.env.Now()
	r.scanStoredPrefix(request, &FenceReply{End: request.Start}, func(reply *FenceReply, err error) {
		// The takeovers that asked for a slow scan may have timed out, so its result waits for their retries.
		if duration := r.env.Now() - startedAt; err == nil && duration >= fenceResendInterval {
			r.env.AfterFunc(duration+recoveryCallTimeout, func() { delete(r.prefixScans, key) })
		} else {
			delete(r.prefixScans, key)
		}
		if err != nil {
			r.env.Logger.Warn("replica cannot answer a fence", "segment", key.Key, "error", err)
			return
		}
		for _, waiter := range scan.waiters {
			waiter(reply)
		}
		scan.reply, scan.waiters = reply, nil
	})
}

// scanStoredPrefix extends reply by pages of headers, so that it passes over the index once.
func (r *Replica) scanStoredPrefix(request *Fence, reply *FenceReply, done func(*FenceReply, error)) {
	if request.Verify {
		r.findStoredEnd(request, reply, done)
		return
	}
	r.chunks.ReadHeaders(request.Key, reply.End, math.MaxUint64, headerPageSize, func(headers []protocol.ChunkHeader, err error) {
		if err == nil && headers[0].Offset == reply.End {
			reply.includeHeaders(headers, request.Key.ID)
			reply.End = headers[len(headers)-1].End()
			if len(headers) == headerPageSize {
				r.scanStoredPrefix(request, reply, done)
				return
			}
		}
		r.findStoredEnd(request, reply, done)
	})
}

// findStoredEnd completes reply from its End. Only FindEnd tells the end of the chunks from an unreadable index.
func (r *Replica) findStoredEnd(request *Fence, reply *FenceReply, done func(*FenceReply, error)) {
	from := reply.End
	r.chunks.FindEnd(request.Key, from, request.Verify, func(end protocol.Offset, err error) {
		isAuthoritative := r.matchesWitness(request.Key, request.Boot, end)
		if err != nil && !coversAcknowledgedChunks(err, isAuthoritative) {
			// A recovery of release 0.4 would ignore the flag.
			reply.HasUnreadableEnd = errors.Is(err, env.ErrPersistentReadError) && r.env.HasMinRelease(topology.Release5)
			if !reply.HasUnreadableEnd {
				done(nil, err)
				return
			}
		}
		reply.End, reply.IsAuthoritative = end, isAuthoritative
		r.countStoredFlags(request.Key, from, reply, done)
	})
}

func (r *Replica) countStoredFlags(key record.SegmentKey, from protocol.Offset, reply *FenceReply, done func(*FenceReply, error)) {
	if from >= reply.End {
		if !reply.IsAuthoritative {
			r.env.Metrics.Add(&nonAuthoritativeReplies, 1)
		}
		done(reply, nil)
		return
	}
	r.chunks.ReadHeaders(key, from, reply.End, headerPageSize, func(headers []protocol.ChunkHeader, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		reply.includeHeaders(headers, key.ID)
		r.countStoredFlags(key, headers[len(headers)-1].End(), reply, done)
	})
}

func (reply *FenceReply) includeHeaders(headers []protocol.ChunkHeader, id record.SegmentID) {
	for _, header := range headers {
		reply.Flags.Include(header.Flags)
		reply.Times.include(header, id)
		reply.LastTimestamp = header.Timestamp
	}
}

// selectChunks returns a copy of the contiguous chunks that begin at from and start below end.
func selectChunks(chunks []protocol.Chunk, from, end protocol.Offset) []protocol.Chunk {
	var selected []protocol.Chunk
	for _, chunk := range chunks {
		if chunk.Offset == from && from < end {
			selected, from = append(selected, chunk), chunk.End()
		}
	}
	return selected
}
