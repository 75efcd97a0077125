package read

import (
	"container/list"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxBulkDiskReads is below the store's concurrency, so urgent fetches and recoveries never queue
	// behind transfers, and a transfer waits only where it can be dropped.
	maxBulkDiskReads = 8
	// The queued transfers take turns, and share what the disk has read in the last roundTime. Pieces
	// are thus long on a fast disk, and frequent on a slow one.
	roundTime = 500 * time.Millisecond
	// minRoundBytes takes 0.7 s on a disk with 3,000 IOPS.
	minRoundBytes = 8 << 20
	// diskBlockBytes is the least that a chunk counts for in a round, because each is a random read.
	diskBlockBytes = 4 << 10
	// firstPieceBytes is small because the length of the chunks, and thus their cost, is not yet known.
	firstPieceBytes = 64 << 10
	maxPieceBytes   = 256 << 10
	// pieceTransferTime limits a piece on a slow link, which would take a longer transfer for a queue.
	pieceTransferTime = 10 * time.Millisecond
	// maxQueueTime is the wait for a turn after which a transfer is refused. The refusal precedes the
	// requester's timeout, so the disk reads nothing for a requester that has given up.
	maxQueueTime = fetchTimeout / 2
)

// transfer is the sending side of a bulk fetch. It holds at most one piece at a time.
type transfer struct {
	service *Service
	id      transferID
	// source starts at the first offset not yet sent.
	source                 SegmentRange
	purpose                Purpose
	isRelayed, isReadAhead bool
	// needsStartCheck is set until the first chunk of a read-ahead has passed checkReadAhead.
	needsStartCheck bool
	// chunkBytes is the mean length of the chunks of the last piece, or 0 before the first.
	chunkBytes int
	// respond is nil once the transfer has ended.
	respond func(*fetchReply)

	queuedAt time.Duration
	// cancelWait, if not nil, ends the wait for the next piece.
	cancelWait func()
}

type transferID struct {
	requester topology.NodeID
	// number is 0 if the requester takes a single reply.
	number uint64
}

// transferPosition is the same for a queued transfer and for a retry of it.
type transferPosition struct {
	requester  topology.NodeID
	key        record.SegmentKey
	from       protocol.Offset
	purpose    Purpose
	isStreamed bool
}

// diskQueue holds the transfers that wait for their turn to read the disk, oldest first.
// maxQueueTime bounds its length.
type diskQueue struct {
	transfers    list.List
	byPosition   map[transferPosition]*list.Element
	runningCount int
	recentBytes  decayingSum
}

func (s *Service) serveFetch(from env.Sender, request *fetchRequest, respond func(*fetchReply)) {
	t := &transfer{
		service: s, id: transferID{from.Node, request.TransferID}, purpose: min(request.Purpose, purposeCount-1),
		source: request.Source.limitLength(maxFetchBytes), isRelayed: request.IsForRelay, isReadAhead: request.IsReadAhead, needsStartCheck: request.IsReadAhead, respond: respond,
	}
	if t.isStreamed() {
		if s.transfers[t.id] != nil { // The network has duplicated the request.
			return
		}
		s.transfers[t.id] = t
	}
	t.requestPiece()
}

func (s *Service) handleCancelFetch(from env.Sender, message *cancelFetch) {
	if t := s.transfers[transferID{from.Node, message.TransferID}]; t != nil {
		t.drop()
	}
}

func (t *transfer) drop() {
	t.service.env.Metrics.Add(droppedTransfersCounter, 1)
	t.complete(nil)
}

// isPaced is false for a requester that takes a single reply, because it sends no ack.
func (t *transfer) isPaced() bool { return t.isStreamed() && t.id.requester != t.service.env.Self }

func (t *transfer) isStreamed() bool { return t.id.number != 0 }

func (t *transfer) getPosition() transferPosition {
	return transferPosition{t.id.requester, t.source.GetKey(), t.source.From, t.purpose, t.isStreamed()}
}

func (t *transfer) requestPiece() {
	if sender := t.service.pieceSenders[t.id.requester]; t.isReadAhead && sender != nil && sender.isSaturated() {
		t.sendPiece(nil, failureReadAheadRefused)
		return
	}
	if t.isRelayed {
		t.cancelWait = t.service.relayChunks(t.source, t.isReadAhead, t.queuePiece)
		return
	}
	t.queuedAt = t.service.env.Now()
	t.service.diskQueue.addTransfer(t)
	t.service.startDiskReads()
}

// addTransfer puts a retry at the index of its original, which gets no reply.
func (q *diskQueue) addTransfer(t *transfer) {
	element := q.byPosition[t.getPosition()]
	if element == nil {
		element = q.transfers.PushBack(t)
		q.byPosition[t.getPosition()] = element
	} else {
		original := element.Value.(*transfer)
		original.close()
		element.Value = t
	}
	t.cancelWait = func() { q.takeTransfer(element) }
}

// getShareBytes returns one transfer's part of a round.
func (s *Service) getShareBytes() int {
	q := &s.diskQueue
	return max(q.recentBytes.getValue(s.env.Now(), roundTime), minRoundBytes) / max(q.transfers.Len()+q.runningCount, len(s.transfers), 1)
}

func (q *diskQueue) takeTransfer(element *list.Element) *transfer {
	t := q.transfers.Remove(element).(*transfer)
	delete(q.byPosition, t.getPosition())
	t.cancelWait = nil
	return t
}

func (s *Service) startDiskReads() {
	for q := &s.diskQueue; q.transfers.Len() > 0; {
		switch oldest := q.transfers.Front(); {
		case s.env.Now()-oldest.Value.(*transfer).queuedAt > maxQueueTime:
			s.env.Metrics.Add(droppedTransfersCounter, 1)
			q.takeTransfer(oldest).sendPiece(nil, failureOverloaded)
		case q.runningCount < maxBulkDiskReads:
			shareBytes := s.getShareBytes()
			q.takeTransfer(oldest).readPiece(shareBytes)
		default:
			return
		}
	}
}

func (t *transfer) readPiece(shareBytes int) {
	s := t.service
	s.diskQueue.runningCount++
	finishTurn := func(chunks []protocol.Chunk, err error) {
		s.diskQueue.runningCount--
		s.diskQueue.recentBytes.add(max(protocol.CountPayloadBytes(chunks), len(chunks)*diskBlockBytes), s.env.Now(), roundTime)
		t.queuePiece(chunks, err)
		s.startDiskReads()
	}
	readChunks := func() { s.readLocalCopy(t.source.limitLength(t.getPieceBytes(shareBytes)), finishTurn) }
	if !t.needsStartCheck {
		readChunks()
		return
	}
	t.needsStartCheck = false
	s.dependencies.Chunks.ReadHeaders(t.source.GetKey(), t.source.From, t.source.End, 1, func(headers []protocol.ChunkHeader, _ error) {
		if len(headers) > 0 && t.source.checkReadAhead(headers[0]) != nil {
			finishTurn(nil, failureReadAheadRefused)
		} else {
			readChunks() // It repeats and reports any error.
		}
	})
}

// getPieceBytes counts a chunk below diskBlockBytes as a whole block of shareBytes.
func (t *transfer) getPieceBytes(shareBytes int) int {
	maxBytes := maxPieceBytes
	if t.isPaced() {
		maxBytes = min(maxBytes, int(t.service.dependencies.Flow.GetBulkLink(t.id.requester).GetBandwidth()*pieceTransferTime.Seconds()))
	}
	switch {
	case !t.isStreamed(): // The requester needs a round trip for each piece.
		return max(shareBytes, maxPieceBytes)
	case t.chunkBytes == 0:
		return max(1, min(shareBytes, firstPieceBytes, maxBytes))
	default:
		return max(1, min(shareBytes/diskBlockBytes*min(t.chunkBytes, diskBlockBytes), maxBytes))
	}
}

func (t *transfer) queuePiece(chunks []protocol.Chunk, err error) {
	if t.respond != nil && len(chunks) > 0 && t.isPaced() {
		t.service.getPieceSender(t.id.requester).addPiece(t, chunks)
	} else {
		t.sendPiece(chunks, err)
	}
}

// sendPiece is the only sender of chunks on the bulk lane. The next piece is read after it.
func (t *transfer) sendPiece(chunks []protocol.Chunk, err error) {
	router := t.service.env.Router
	t.cancelWait = nil
	switch {
	case t.respond == nil:
	case len(chunks) == 0 && t.isStreamed():
		router.Send(t.id.requester, &fetchPiece{transferID: t.id.number, failure: classifyFailure(err)})
		t.complete(nil)
	case !t.isStreamed() || getEnd(chunks) >= t.source.End:
		t.complete(chunks)
	default:
		router.Send(t.id.requester, &fetchPiece{transferID: t.id.number, chunkList: chunkList{chunks}})
		t.source.From, t.chunkBytes = getEnd(chunks), protocol.CountPayloadBytes(chunks)/len(chunks)
		t.requestPiece()
	}
}

func (t *transfer) complete(lastPiece []protocol.Chunk) {
	t.respond(&fetchReply{chunkList{lastPiece}})
	t.close()
	if t.cancelWait != nil {
		t.cancelWait()
	}
}

func (t *transfer) close() {
	t.respond = nil
	delete(t.service.transfers, t.id)
}
