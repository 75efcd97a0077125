// Package read reads the committed log of any stream through any node. It does no I/O.
//
// Invariants:
//   - Every record that a node applies is chosen (L3).
//   - A chunk is read from a segment only below that segment's own watermark, or below its sealed
//     end in a chosen record (S6). A committed chunk never changes, so any node may cache or relay it.
//   - A final answer (end of stream, not found, trimmed, bad offset) rests on a record that was
//     resolved after the request began, or on the end of a broadcast, which never changes.
//   - A following read returns only chunks that its node's record covers, and so never passes the end
//     of its broadcast.
//
// Live chunks are pushed from a replica to one relay per site, and from there to the site's other
// nodes. A gateway carries them into another region. Pushes only save time: whatever they miss is
// fetched from the replicas. See journal/reader-handoff.md.
package read

import (
	"container/list"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// tickInterval is the resolution of all per-stream timeouts. One timer serves all streams, and
	// it stops while the node has no readers.
	tickInterval = 50 * time.Millisecond
	// streamIdleTimeout is how long the state of a stream outlives its last request.
	streamIdleTimeout = 10 * time.Second
	// maxPendingRequests bounds the unanswered requests of a node, at about 200 bytes each.
	// Further ones fail with protocol.CodeOverloaded.
	maxPendingRequests = 1 << 16
)

// Lease is the part of lease.Client that reads use.
type Lease interface {
	Read(stream string, done func(lease.Snapshot, error))
	ReadHighest(stream string, done func(record.Record, error))
	ReadNearest(stream string, done func(record.Record, error))
	Watch(stream string, observer func(record.Record)) (cancel func())
	ListDescriptors(stream string, from protocol.Offset, maxCount int, done func([]record.Descriptor, error))
	ListDescriptorsBefore(stream string, end protocol.Offset, maxCount int, done func([]record.Descriptor, error))
	FindLoggedBroadcast(stream string, offset protocol.Offset, done func(record.Broadcast, error))
	FindLastLoggedBroadcast(stream string, from, end protocol.Offset, done func(record.Broadcast, error))
	ListRemainders(stream string, after protocol.Epoch, done func([]record.LiveLog, error))
	FindLiveLog(stream string, chosen record.Record, epoch protocol.Epoch, done func(record.LiveLog, error))
	GetMinEpoch() protocol.Epoch
}

// Peers is the part of peers.Monitor that reads use.
type Peers interface {
	GetStatus(node topology.NodeID) peers.Status
	IsMajorityReachable(nodes []topology.NodeID) bool
	WasRecentlyPaused() bool
	ListGateways(destination topology.NodeID) []topology.NodeID
	ProbeNode(node topology.NodeID) time.Duration
	GetPongDelay(node topology.NodeID) time.Duration
}

// Replica is the part of segment.Replica that reads use.
type Replica interface {
	// GetWatermark covers every ack of the stream when it is called on the segment's owner.
	GetWatermark(key record.SegmentKey) (watermark protocol.Offset, isOpen bool)
	ListInterruptedStreams(maxAge time.Duration) []protocol.LiveStream
	OnCommit(observer func(key record.SegmentKey, chunks []protocol.Chunk))
}

// Archive reads segments whose descriptor has Archived set. Its methods behave like those of
// env.ChunkStore, and always call done, in a later event.
type Archive interface {
	// cancel makes the read fail early.
	Read(source SegmentRange, maxBytes int, done func([]protocol.Chunk, error)) (cancel func())
	ReadHeaders(source SegmentRange, maxCount int, done func([]protocol.ChunkHeader, error))
}

// Dependencies are the other parts of the node that a Service uses.
type Dependencies struct {
	// GetTime is the clock that dates chunks.
	GetTime func() time.Time
	Chunks  env.ChunkStore
	Lease   Lease
	Peers   Peers
	Replica Replica
	Flow    *flow.Controller
	// Archive is nil if the node has none.
	Archive Archive
	// ResolveRecord returns the latest chosen record, or the zero value if there is none.
	ResolveRecord func(stream string, done func(record.Record, error))
	// GetOwnedRecord returns the latest chosen record of this node as the owner, or the zero value.
	GetOwnedRecord func(stream string) record.Record
	// ListOwnedStreams and ListTakeoverStreams return the streams that this node owns, or is taking over, in any order.
	ListOwnedStreams, ListTakeoverStreams func() []protocol.LiveStream
}

// Service serves the readers of one node, and the reads that other nodes direct to it.
// Its methods run in an event, and call done exactly once, in a later event.
type Service struct {
	env          *env.Env
	dependencies Dependencies

	streamsByName map[string]*stream
	// streams holds the values of streamsByName, and replaced ones until they are idle, in a deterministic order.
	streams      []*stream
	pendingCount int
	isTicking    bool

	// Separate caches keep a historical scan from evicting live chunks.
	pushedChunks, fetchedChunks *chunkCache
	// Separate limiters keep a slow archive from delaying the segments that have replicas.
	urgentFetches, bulkFetches, archiveFetches limiter
	// readAheadBytes and readAheadCount cover the windows of all streams.
	readAheadBytes, readAheadCount int

	// downloads holds each download until its reply arrives, even if it has ended.
	downloads map[uint64]*download
	// lastTransferID starts at the boot ID, so a piece for an earlier boot matches no download.
	lastTransferID uint64
	senders        map[senderKey]senderProgress
	// transfers holds the streamed transfers to other nodes.
	transfers    map[transferID]*transfer
	diskQueue    diskQueue
	pieceSenders map[topology.NodeID]*pieceSender

	// siteNodes are the members of this node's site.
	siteNodes       []topology.NodeID
	damageObservers []func(stream string, segment record.Descriptor)
}

// NewService registers the message handlers of the read path.
func NewService(environment *env.Env, dependencies Dependencies) *Service {
	s := &Service{
		env:            environment,
		dependencies:   dependencies,
		streamsByName:  map[string]*stream{},
		pushedChunks:   newChunkCache(maxPushedBytes, 0, pushedChunkLifetime),
		fetchedChunks:  newChunkCache(maxFetchedBytes, maxUnreadBytes, fetchedChunkLifetime),
		downloads:      map[uint64]*download{},
		lastTransferID: uint64(environment.Boot),
		senders:        map[senderKey]senderProgress{},
		pieceSenders:   map[topology.NodeID]*pieceSender{},
		transfers:      map[transferID]*transfer{},
		diskQueue:      diskQueue{byPosition: map[transferPosition]*list.Element{}},
	}
	s.updateSiteNodes(environment.Topology.Map())
	environment.Topology.OnChange(s.updateSiteNodes)
	dependencies.Replica.OnCommit(s.handleCommit)
	env.Handle(environment.Router, s.handleSubscribe)
	env.Handle(environment.Router, s.handleUnsubscribe)
	env.Handle(environment.Router, s.handlePush)
	env.Handle(environment.Router, s.handleForwardedPush)
	env.Handle(environment.Router, s.handleFetchPiece)
	env.Handle(environment.Router, s.handleCancelFetch)
	env.Handle(environment.Router, s.handlePieceAck)
	env.Serve(environment.Router, s.serveFetch)
	env.Serve(environment.Router, s.serveUrgentFetch)
	env.Serve(environment.Router, s.serveMarks)
	env.Serve(environment.Router, s.serveCommittedOffset)
	env.Serve(environment.Router, s.serveList)
	for _, counter := range counters {
		environment.Metrics.Add(counter, 0)
	}
	return s
}

// runRequest runs start in a later event, and retains the stream's state until the request is done.
func runRequest[T any](s *Service, name string, done func(T, error), start func(*stream, func(T, error))) {
	s.env.Post(func() {
		if s.pendingCount >= maxPendingRequests {
			var zero T
			done(zero, protocol.Errorf(protocol.CodeOverloaded, "node %s has %d pending reads", s.env.Self, s.pendingCount))
			return
		}
		st := s.useStream(name)
		s.pendingCount++
		st.pendingCount++
		start(st, func(result T, err error) {
			s.pendingCount--
			st.pendingCount--
			done(result, err)
		})
	})
}

// useStream returns the state of a stream, which it creates if needed, and restarts its idle timeout.
func (s *Service) useStream(name string) *stream {
	st := s.streamsByName[name]
	if st == nil || st.minEpoch != s.dependencies.Lease.GetMinEpoch() {
		st = newStream(s, name)
		s.streamsByName[name] = st
		s.streams = append(s.streams, st)
	}
	st.usedAt = s.env.Now()
	if !s.isTicking {
		s.isTicking = true
		s.env.AfterFunc(tickInterval, s.handleTick)
	}
	return st
}

func (s *Service) handleTick() {
	now := s.env.Now()
	for _, st := range s.streams {
		st.expireSubscribers(now)
		st.expireWindows(now)
		if st.follower != nil {
			st.follower.handleTick(now)
		}
	}
	s.streams = slices.DeleteFunc(s.streams, func(st *stream) bool {
		isIdle := st.pendingCount == 0 && st.follower == nil && len(st.fetches) == 0 && len(st.windows) == 0 && now-st.usedAt > streamIdleTimeout
		if isIdle && s.streamsByName[st.name] == st {
			delete(s.streamsByName, st.name)
		}
		return isIdle
	})
	s.pushedChunks.evictRuns(now)
	s.fetchedChunks.evictRuns(now)
	cachedBytes := s.pushedChunks.countBytes() + s.fetchedChunks.countBytes()
	s.env.Metrics.Set(cachedBytesGauge, float64(cachedBytes))
	s.env.Metrics.Set(streamsGauge, float64(len(s.streams)))
	s.isTicking = len(s.streams) > 0 || cachedBytes > 0
	if s.isTicking {
		s.env.AfterFunc(tickInterval, s.handleTick)
	}
}
