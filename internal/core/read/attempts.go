package read

import (
	"errors"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxFetchBytes limits the range of one fetch.
	maxFetchBytes = 1 << 20
	// maxBatchBytes limits the payload of one message. A range that starts inside a chunk of the
	// maximum size may end inside another, and no message holds both.
	maxBatchBytes = maxFetchBytes + protocol.MaxPayloadBytes
	// maxBatchChunks keeps the headers of tiny chunks, at 640 KiB, from exceeding the size of a message.
	maxBatchChunks = 1 << 14
	// fetchTimeout only ends a fetch whose every source is silent; hedging covers a single one.
	fetchTimeout = 4 * time.Second
	// retransmitDelay is the silence after which the request of a reader is sent again, once.
	retransmitDelay = time.Second
)

// SegmentRange is the offsets [From, End) of one segment. They must be committed in that segment.
type SegmentRange struct {
	Stream  string            `cbor:"1,keyasint"`
	Segment record.Descriptor `cbor:"2,keyasint"`
	From    protocol.Offset   `cbor:"3,keyasint"`
	End     protocol.Offset   `cbor:"4,keyasint"`
}

// GetKey returns the key of the segment.
func (r SegmentRange) GetKey() record.SegmentKey {
	return record.SegmentKey{Stream: r.Stream, ID: r.Segment.ID}
}

func (r SegmentRange) limitLength(maxBytes int) SegmentRange {
	r.End = min(r.End, r.From+protocol.Offset(maxBytes))
	return r
}

// checkReadAhead fails if r, whose first chunk is given, would largely repeat the previous range.
func (r SegmentRange) checkReadAhead(first protocol.ChunkHeader) error {
	if first.Offset < r.From && protocol.Offset(first.Length) > (r.End-r.From)/2 {
		return failureReadAheadRefused
	}
	return nil
}

// fetchMode says how a node returns a range.
type fetchMode int

const (
	// streamedFetch returns pieces on the bulk lane as they are read.
	streamedFetch fetchMode = iota
	// readAheadFetch is a streamedFetch that may fail with failureReadAheadRefused.
	readAheadFetch
	// urgentFetch returns a prefix in one message on the lane of live chunks, without queueing.
	urgentFetch
)

// piece is a part of the result of a fetch. Only a last piece that is not the first may be empty.
type piece struct {
	chunks []protocol.Chunk
	// rest delivers the following pieces. It is nil in the last one.
	rest *download
	// origin is nil for an urgent fetch and for the archive.
	origin *download
}

type fetchAttempt = attempt[piece]

// FetchChunks passes a verified prefix of source to onPiece, in order and starting with the chunk that
// contains source.From. It asks the replicas, nearest first, and then the archive, and bypasses caches
// and relays. The caller bounds its concurrent calls. done gets an error, with
// protocol.CodeUnavailable, only if there was no piece. onPiece calls ackPiece once it has stored the chunks.
func (s *Service) FetchChunks(source SegmentRange, purpose Purpose, onPiece func(chunks []protocol.Chunk, ackPiece func()), done func(error)) {
	next := source.From
	var handlePiece func(piece, error)
	handlePiece = func(received piece, err error) {
		receivedAt := s.env.Now()
		ackPiece := func() {
			if d := received.origin; d != nil {
				s.ackPiece(d.node, d.id, received.chunks, s.env.Now()-receivedAt)
			}
		}
		isContiguous := len(received.chunks) > 0 && received.chunks[0].Offset <= next
		if from := next; isContiguous && getEnd(received.chunks) > next {
			next = getEnd(received.chunks)
			onPiece(sliceChunks(received.chunks, from, next), ackPiece)
		} else {
			ackPiece()
		}
		if received.rest != nil && isContiguous {
			received.rest.onPiece = handlePiece
			return
		}
		if received.rest != nil {
			received.rest.cancel()
		}
		if err == nil && next == source.From {
			err = protocol.Errorf(protocol.CodeUnavailable, "the piece with offset %d of segment %s was lost", next, source.GetKey())
		}
		done(err)
	}
	runFetch(s, source, s.listFetchAttempts(source.limitLength(maxFetchBytes), streamedFetch, purpose, func(topology.NodeID) bool { return false }), handlePiece)
}

func runFetch[T any](s *Service, source SegmentRange, attempts []attempt[T], done func(T, error)) runningAttempt {
	s.env.Metrics.Add(fetchesCounter, 1)
	return runHedged(s.env, attempts, func(result T, err error) {
		if err != nil && !errors.Is(err, failureReadAheadRefused) {
			s.env.Metrics.Add(failedFetchesCounter, 1)
			if source.Segment.Archived && s.dependencies.Archive == nil {
				err = fmt.Errorf("it is archived, but node %s has no archive settings; local copies: %w", s.env.Self, err)
			}
			err = protocol.Errorf(protocol.CodeUnavailable, "no copy of offset %d of segment %s is readable: %v", source.From, source.GetKey(), err)
		}
		done(result, err)
	})
}

func (s *Service) listFetchAttempts(source SegmentRange, mode fetchMode, purpose Purpose, isLagging func(topology.NodeID) bool) []fetchAttempt {
	nodes := s.sortReplicas(source.Segment)
	// A gap in the live chunks often means that the writer has failed, which heartbeats show later.
	if mode == urgentFetch && len(nodes) > 1 && nodes[0] == source.Segment.Replicas[0].Node && !s.isNearby(nodes[0]) {
		nodes[0], nodes[1] = nodes[1], nodes[0]
	}
	var attempts []fetchAttempt
	for _, isDeferred := range []bool{false, true} {
		for _, node := range nodes {
			if isDeferred == (isLagging(node) && !s.isNearby(node) || mode == urgentFetch && s.isOutlier(node)) {
				attempts = append(attempts, s.newFetchAttempt(node, fetchRequest{Source: source, Purpose: purpose}, mode))
			}
		}
	}
	if archive := s.dependencies.Archive; archive != nil && source.Segment.Archived {
		attempts = append(attempts, fetchAttempt{"archive", fetchTimeout, func(done func(piece, error)) runningAttempt {
			return readArchive(archive, source, mode, done)
		}})
	}
	return attempts
}

func readArchive(archive Archive, source SegmentRange, mode fetchMode, done func(piece, error)) cancelFunc {
	readChunks := func() (cancel func()) {
		return archive.Read(source, maxBatchBytes, func(chunks []protocol.Chunk, err error) { done(piece{chunks: chunks}, checkNotEmpty(chunks, err)) })
	}
	if mode != readAheadFetch {
		return readChunks()
	}
	isCanceled := false
	cancel := func() { isCanceled = true }
	archive.ReadHeaders(source, 1, func(headers []protocol.ChunkHeader, err error) {
		err = checkNotEmpty(headers, err)
		if err == nil {
			err = source.checkReadAhead(headers[0])
		}
		if err != nil {
			done(piece{}, err)
		} else if !isCanceled {
			cancel = readChunks()
		}
	})
	return func() { cancel() }
}

func (st *stream) prependRelayAttempt(direct []fetchAttempt, source SegmentRange, mode fetchMode) []fetchAttempt {
	s := st.service
	relay, found := st.findRelay()
	if !found || len(direct) == 0 || s.hasNearbyReplica(source.Segment) {
		return direct
	}
	relayed := s.newFetchAttempt(relay, fetchRequest{Source: source, IsForRelay: true}, mode)
	relayed.name = "relay " + string(relay)
	relayed.hedgeDelay += min(direct[0].hedgeDelay, pieceTimeout)
	return append([]fetchAttempt{relayed}, direct...)
}

func (s *Service) newFetchAttempt(node topology.NodeID, request fetchRequest, mode fetchMode) fetchAttempt {
	return fetchAttempt{"replica " + string(node), s.getHedgeDelay(node, mode == urgentFetch), func(done func(piece, error)) runningAttempt {
		if mode == urgentFetch {
			return s.startUrgentCall(node, (*urgentFetchRequest)(&request), done)
		}
		request.IsReadAhead = mode == readAheadFetch
		return s.startDownload(node, request, done)
	}}
}

func (s *Service) startUrgentCall(node topology.NodeID, request *urgentFetchRequest, done func(piece, error)) runningAttempt {
	var retransmitTimer env.Timer
	isDone := false
	handleReply := func(chunks []protocol.Chunk, err error) {
		retransmitTimer.Stop()
		if !isDone {
			isDone = true
			done(piece{chunks: chunks}, err)
		}
	}
	callForChunks(s.env.Router, node, request, fetchTimeout, handleReply)
	retransmitTimer = s.env.AfterFunc(retransmitDelay, func() { callForChunks(s.env.Router, node, request, fetchTimeout, handleReply) })
	return cancelFunc(retransmitTimer.Stop)
}

func callForChunks(router *env.Router, node topology.NodeID, request env.Message, timeout time.Duration, done func([]protocol.Chunk, error)) {
	env.Call(router, node, request, timeout, func(_ env.Sender, reply chunkReply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(reply.getChunks(), checkNotEmpty(reply.getChunks(), nil))
	})
}

func checkNotEmpty[T any](result []T, err error) error {
	if err == nil && len(result) == 0 {
		return failureUnspecified
	}
	return err
}
