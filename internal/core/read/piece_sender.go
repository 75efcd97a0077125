package read

import (
	"container/list"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxReadAheadWait is the wait for a turn above which a link serves only the fetches that readers wait for.
	maxReadAheadWait = roundTime / 2
	// maxTransmissionTime keeps a queue that never drains from being taken for a slow link.
	maxTransmissionTime = 3 * pieceTransferTime
)

// Purpose says why a range is fetched. The purposes take turns on a link, however many fetches each has.
type Purpose uint8

const (
	purposeRead Purpose = iota
	// PurposeRepair has flow.PriorityOptional, like reads.
	PurposeRepair
	// PurposeUrgentRepair has flow.PriorityRequired, and also a part of what bulk traffic always keeps.
	PurposeUrgentRepair
	purposeCount
)

// pieceSender sends the pieces for one requester within the window of the link to it.
type pieceSender struct {
	service   *Service
	requester topology.NodeID
	link      *flow.Link
	queues    [purposeCount]pieceQueue
	// unacked is in the order of sending.
	unacked []unackedPiece
	// secondsPerByte is the least that any piece took beyond the round trip.
	secondsPerByte float64
	// progressAt is the time of the last ack, or of the first piece after an idle period.
	progressAt time.Duration
}

// pieceQueue holds one waitingPiece for each transfer that waits for the link, oldest first.
type pieceQueue struct {
	pieces                         list.List
	optionalWaiter, requiredWaiter flow.Waiter
}

type waitingPiece struct {
	transfer *transfer
	chunks   []protocol.Chunk
	queuedAt time.Duration
}

type unackedPiece struct {
	transferID  uint64
	end         protocol.Offset
	byteCount   int
	sentAt      time.Duration
	reservation flow.Transfer
}

func (s *Service) getPieceSender(requester topology.NodeID) *pieceSender {
	if s.pieceSenders[requester] == nil {
		p := &pieceSender{service: s, requester: requester, link: s.dependencies.Flow.GetBulkLink(requester), secondsPerByte: 1}
		for purpose := range purposeCount {
			p.queues[purpose].optionalWaiter.Wake = func() { p.sendNextPiece(purpose, flow.PriorityOptional) }
			p.queues[purpose].requiredWaiter.Wake = func() { p.sendNextPiece(purpose, flow.PriorityRequired) }
		}
		s.pieceSenders[requester] = p
		s.env.AfterFunc(tickInterval, p.handleTick)
	}
	return s.pieceSenders[requester]
}

func (p *pieceSender) isIdle() bool {
	count := len(p.unacked)
	for purpose := range purposeCount {
		count += p.queues[purpose].pieces.Len()
	}
	return count == 0
}

func (p *pieceSender) isSaturated() bool {
	oldest := p.queues[purposeRead].pieces.Front()
	return oldest != nil && p.service.env.Now()-oldest.Value.(waitingPiece).queuedAt > maxReadAheadWait
}

func (p *pieceSender) refuseReadAhead() {
	if !p.isSaturated() {
		return
	}
	pieces := &p.queues[purposeRead].pieces
	for element := pieces.Front(); element != nil; {
		t := element.Value.(waitingPiece).transfer
		element = element.Next()
		if t.isReadAhead {
			t.cancelWait()
			t.sendPiece(nil, failureReadAheadRefused)
		}
	}
}

func (p *pieceSender) addPiece(t *transfer, chunks []protocol.Chunk) {
	if p.isIdle() {
		p.progressAt = p.service.env.Now()
	}
	pieces := &p.queues[t.purpose].pieces
	element := pieces.PushBack(waitingPiece{t, chunks, p.service.env.Now()})
	t.cancelWait = func() { pieces.Remove(element) }
	if priority := t.purpose.GetPriority(); p.link.HasCapacity(priority) {
		p.sendNextPiece(t.purpose, priority)
	} else {
		p.updateWaiters(t.purpose)
	}
}

// GetPriority returns the highest priority that a fetch with this purpose has on a link.
func (p Purpose) GetPriority() flow.Priority {
	if p == PurposeUrgentRepair {
		return flow.PriorityRequired
	}
	return flow.PriorityOptional
}

func (p *pieceSender) updateWaiters(purpose Purpose) {
	q := &p.queues[purpose]
	if q.pieces.Len() == 0 {
		q.optionalWaiter.Cancel()
		q.requiredWaiter.Cancel()
		return
	}
	p.link.Wait(flow.PriorityOptional, &q.optionalWaiter)
	if purpose == PurposeUrgentRepair {
		p.link.Wait(flow.PriorityRequired, &q.requiredWaiter)
	}
}

func (p *pieceSender) sendNextPiece(purpose Purpose, priority flow.Priority) {
	if pieces := &p.queues[purpose].pieces; pieces.Len() > 0 {
		next := pieces.Remove(pieces.Front()).(waitingPiece)
		byteCount := protocol.CountPayloadBytes(next.chunks) + len(next.chunks)*protocol.ChunkHeaderBytes
		p.unacked = append(p.unacked, unackedPiece{next.transfer.id.number, getEnd(next.chunks), byteCount, p.service.env.Now(), p.link.Start(priority, byteCount)})
		next.transfer.sendPiece(next.chunks, nil)
	}
	p.updateWaiters(purpose)
}

// handlePieceAck takes the pieces before the acked one for lost, since they share an ordered lane.
func (s *Service) handlePieceAck(from env.Sender, ack *pieceAck) {
	p := s.pieceSenders[from.Node]
	if p == nil {
		return
	}
	p.progressAt = s.env.Now()
	if index := slices.IndexFunc(p.unacked, func(sent unackedPiece) bool { return sent.transferID == ack.TransferID && sent.end == ack.End }); index >= 0 {
		p.cancelReservations(index)
		p.link.Complete(p.unacked[0].reservation, flow.Feedback{HoldTime: ack.HoldTime + p.measureTransmissionTime(p.unacked[0], ack.HoldTime), ReceiverDelay: ack.QueueDelay})
		p.unacked = p.unacked[1:]
	}
}

// measureTransmissionTime returns the part of a piece's latency that is due to its own length.
func (p *pieceSender) measureTransmissionTime(acked unackedPiece, holdTime time.Duration) time.Duration {
	delay := max(0, p.service.env.Now()-acked.sentAt-holdTime-p.service.dependencies.Peers.GetStatus(p.requester).RoundTrip)
	p.secondsPerByte = min(p.secondsPerByte, delay.Seconds()/float64(acked.byteCount))
	return min(maxTransmissionTime, time.Duration(p.secondsPerByte*float64(acked.byteCount)*float64(time.Second)))
}

func (p *pieceSender) cancelReservations(count int) {
	for _, lost := range p.unacked[:count] {
		p.link.Cancel(lost.reservation)
	}
	p.unacked = p.unacked[count:]
}

// handleTick frees the window of pieces whose acks are lost. Once the requester's own timeout has
// passed, it also ends the transfers that wait.
func (p *pieceSender) handleTick() {
	silence := p.service.env.Now() - p.progressAt
	if silence >= pieceTimeout {
		p.cancelReservations(len(p.unacked))
	}
	if silence <= fetchTimeout && !p.isIdle() {
		p.refuseReadAhead()
		p.service.env.AfterFunc(tickInterval, p.handleTick)
		return
	}
	for purpose := range purposeCount {
		for pieces := &p.queues[purpose].pieces; pieces.Len() > 0; {
			pieces.Front().Value.(waitingPiece).transfer.drop()
		}
		p.updateWaiters(purpose)
	}
	delete(p.service.pieceSenders, p.requester)
}
