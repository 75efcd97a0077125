package read

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// pieceTimeout is the silence after a piece at which a download ends. The fetch of the rest then
	// has 2 s to find a working copy before its reader has waited for 3 s.
	pieceTimeout = time.Second
	// maxDownloadTime ends a download that is still advancing, and frees a call whose reply is lost.
	maxDownloadTime = 30 * time.Second
)

// download is the receiving side of a transfer. It times out only without progress.
type download struct {
	service *Service
	stream  string
	senderKey
	id uint64
	// request is nil once it has been retransmitted.
	request *fetchRequest
	// progressAt is the time of the last piece, or requestedAt.
	requestedAt, progressAt time.Duration
	hasPiece                bool
	timer                   env.Timer
	// onPiece gets an error only in place of the first piece. It is nil once the download has ended.
	onPiece func(piece, error)
}

// senderKey names the transfers that a node serves in turn.
type senderKey struct {
	node    topology.NodeID
	purpose Purpose
}

// senderProgress describes the pieces of one senderKey.
type senderProgress struct {
	lastPieceAt time.Duration
	// latestRequestAt is the highest requestedAt of a download that has received a piece.
	latestRequestAt time.Duration
}

func (s *Service) startDownload(node topology.NodeID, request fetchRequest, onPiece func(piece, error)) *download {
	s.lastTransferID++
	d := &download{service: s, stream: request.Source.Stream, senderKey: senderKey{node, request.Purpose}, id: s.lastTransferID, request: &request, requestedAt: s.env.Now(), progressAt: s.env.Now(), onPiece: onPiece}
	s.downloads[d.id], request.TransferID = d, d.id
	d.timer = s.env.AfterFunc(retransmitDelay, d.checkProgress)
	callForChunks(s.env.Router, node, &request, maxDownloadTime, func(chunks []protocol.Chunk, err error) {
		delete(s.downloads, d.id)
		d.handleReply(chunks, err)
	})
	return d
}

func (d *download) handleReply(chunks []protocol.Chunk, err error) {
	if !d.defersAcks() {
		d.service.ackPiece(d.node, d.id, chunks, 0)
	}
	d.complete(chunks, err)
}

// defersAcks reports that onPiece acks each piece once it is stored, so that the disk paces the sender.
func (d *download) defersAcks() bool { return d != nil && d.purpose != purposeRead && d.onPiece != nil }

func (s *Service) ackPiece(node topology.NodeID, transferID uint64, chunks []protocol.Chunk, holdTime time.Duration) {
	if len(chunks) > 0 && node != s.env.Self {
		feedback := s.dependencies.Flow.NewFeedback(holdTime)
		s.env.Router.Send(node, &pieceAck{transferID, getEnd(chunks), max(feedback.DiskDelay, feedback.ReceiverDelay), holdTime})
	}
}

func (s *Service) handleFetchPiece(from env.Sender, message *fetchPiece) {
	d := s.downloads[message.transferID]
	if !d.defersAcks() {
		s.ackPiece(from.Node, message.transferID, message.chunks, 0)
	}
	switch {
	case d == nil || d.node != from.Node:
	case len(message.chunks) == 0 || d.onPiece == nil:
		d.complete(message.chunks, message.failure)
	default:
		d.recordPiece(message.chunks)
		d.onPiece(piece{message.chunks, d, d}, nil)
	}
}

// recordPiece also counts the chunks of canceled fetches, because later replies queue behind them.
func (d *download) recordPiece(chunks []protocol.Chunk) {
	if senders := d.service.senders; len(chunks) > 0 {
		senders[d.senderKey] = senderProgress{d.service.env.Now(), max(senders[d.senderKey].latestRequestAt, d.requestedAt)}
		d.hasPiece, d.progressAt = true, d.service.env.Now()
	}
}

func (d *download) isQueued() bool { return d.isBehindOthers(d.service.getHedgeDelay(d.node, false)) }

// isBehindOthers reports that the sender has delivered an earlier piece within maxSilence. It serves
// its transfers in turn, over one ordered lane, so a piece for a much later request shows that this
// one is lost or stuck.
func (d *download) isBehindOthers(maxSilence time.Duration) bool {
	sender, found := d.service.senders[d.senderKey]
	return found && d.service.env.Now()-sender.lastPieceAt < maxSilence && sender.latestRequestAt < d.progressAt+maxSilence
}

func (d *download) checkProgress() {
	timeout := fetchTimeout
	if d.hasPiece {
		timeout = pieceTimeout
	} else if d.request != nil && !d.isQueued() { // A node that has the original ignores this one.
		callForChunks(d.service.env.Router, d.node, d.request, maxDownloadTime, d.handleReply)
		d.request = nil
	}
	remaining := d.progressAt + timeout - d.service.env.Now()
	if remaining > 0 || d.isBehindOthers(timeout) {
		d.timer = d.service.env.AfterFunc(min(max(remaining, bulkServiceTime), pieceTimeout), d.checkProgress)
		return
	}
	d.sendCancel()
	d.complete(nil, env.ErrTimeout)
}

func (d *download) complete(chunks []protocol.Chunk, err error) {
	d.recordPiece(chunks)
	onPiece := d.onPiece
	if onPiece == nil {
		d.deliverLatePiece(chunks)
		return
	}
	d.close()
	if d.hasPiece {
		err = nil
	}
	onPiece(piece{chunks: chunks, origin: d}, err)
}

// deliverLatePiece uses chunks that were in flight when the download ended. On a saturated link they
// arrive long before those of the fetch that replaced it.
func (d *download) deliverLatePiece(chunks []protocol.Chunk) {
	if st := d.service.streamsByName[d.stream]; st != nil && len(st.fetches) > 0 && len(chunks) > 0 {
		st.deliverChunks(chunks, slices.Clone(st.fetches))
	}
}

func (d *download) cancel() {
	if d.onPiece != nil {
		d.sendCancel()
		d.close()
	}
}

func (d *download) sendCancel() { d.service.env.Router.Send(d.node, &cancelFetch{TransferID: d.id}) }

func (d *download) close() {
	d.timer.Stop()
	d.onPiece = nil
}
