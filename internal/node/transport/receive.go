package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/faults"
)

// connectionReader decodes the frames of one connection, and delivers those of one read together.
type connectionReader struct {
	transport  *Transport
	connection *connection
	delayQueue *faults.DelayQueue
	sender     env.Sender
	batch      receivedBatch
}

// receivedBatch holds the decodable messages among frames with consecutive sequence numbers.
type receivedBatch struct {
	firstSequence uint32
	frameCount    uint32
	byteCount     int
	envelopes     []env.Envelope
}

// startReader reads on a new goroutine, so an idle connection does not retain the large stack of
// the TLS handshake.
func (t *Transport) startReader(connection *connection) {
	reader := &connectionReader{
		transport:  t,
		connection: connection,
		delayQueue: t.config.Faults.NewDelayQueue(connection.ctx, connection.peer.id, t.metrics.observeLateness),
	}
	t.metrics.connections.Inc()
	t.goroutines.Go(func() {
		err := reader.readConnection()
		reader.scheduleBatch()
		reader.delayQueue.Drain()
		t.logConnectionError(string(connection.peer.id), err)
		t.closeConnection(connection)
	})
}

// readConnection reads until the connection fails.
func (r *connectionReader) readConnection() error {
	connection := r.connection
	helloTimer := time.AfterFunc(handshakeTimeout, connection.cancel)
	received, err := readHello(connection.tls)
	helloTimer.Stop()
	if err != nil {
		return err
	}
	if !connection.isDialer {
		connection.lane = received.Lane
	}
	r.sender = env.Sender{Node: connection.peer.id, Boot: received.Boot}
	r.delayQueue.Schedule(0, func() { r.transport.handleHello(connection, received) })
	if err := connection.socket.finishHandshake(connection.lane, r.scheduleBatch); err != nil {
		return err
	}
	frames := frameReader{source: connection.tls, lane: connection.lane}
	for {
		next, err := frames.readFrame()
		if err != nil {
			return err
		}
		r.addFrame(next)
	}
}

func (r *connectionReader) addFrame(next frame) {
	if next.sequence != r.batch.firstSequence+r.batch.frameCount {
		r.scheduleBatch()
		r.batch.firstSequence = next.sequence
	}
	r.batch.frameCount++
	r.batch.byteCount += env.QueueOverheadBytes + len(next.body)
	message, err := r.transport.receiver.Router.DecodeMessage(next.kind, next.body)
	if err != nil {
		r.transport.metrics.undecodableMessages.Inc()
		r.transport.logWarning("skipped a message that cannot be decoded", "peer", r.sender.Node, "error", err)
		return
	}
	if recyclable, isRecyclable := message.(env.RecyclableMessage); isRecyclable {
		recyclable.SetRecycler(next.recycleBody)
	}
	r.batch.envelopes = append(r.batch.envelopes, env.Envelope{RequestID: next.requestID, IsReply: next.isReply, Message: message})
}

func (r *connectionReader) scheduleBatch() {
	if r.batch.frameCount == 0 {
		return
	}
	batch := r.batch
	r.batch = receivedBatch{}
	if r.connection.lane != env.LaneControl {
		r.transport.config.Faults.WaitForLink(r.connection.ctx, batch.byteCount)
	}
	r.delayQueue.Schedule(batch.byteCount, func() {
		if link := r.connection.link; link != nil {
			link.sequencer.submitBatch(r.connection.ctx, batch, r.deliverBatch)
		}
	})
}

func (r *connectionReader) deliverBatch(batch receivedBatch) {
	r.transport.config.Run(func() {
		if r.connection.peer.isLost.Load() {
			return
		}
		for _, envelope := range batch.envelopes {
			r.transport.receiver.Router.Deliver(r.sender, envelope)
		}
	})
}

func (t *Transport) closeConnection(connection *connection) {
	connection.cancel()
	t.metrics.connections.Dec()
	t.mutex.Lock()
	if connection.link != nil {
		connection.peer.retireBrokenLink(connection.link)
	}
	t.dispatchPeer(connection.peer)
	t.mutex.Unlock()
	t.reportControlState(connection.peer)
}

// logConnectionError warns of errors that an operator must fix, such as a rejected certificate.
// An unreachable or restarting peer is routine, and is logged at debug level.
func (t *Transport) logConnectionError(peerName string, err error) {
	_, isRoutine := errors.AsType[syscall.Errno](err)
	for _, routineErr := range []error{io.EOF, io.ErrUnexpectedEOF, net.ErrClosed, context.Canceled, context.DeadlineExceeded} {
		isRoutine = isRoutine || errors.Is(err, routineErr)
	}
	if isRoutine {
		t.config.Logger.Debug("peer connection ended", "peer", peerName, "error", err)
	} else {
		t.logWarning("peer connection failed", "peer", peerName, "error", err)
	}
}
