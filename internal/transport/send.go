package transport

import (
	"errors"
	"time"

	"github.com/covey-live/baton/internal/machine"
)

const (
	// maxBatchBytes is the most that one system call writes, unless a single message is larger.
	// It is also the unit of striping: a connection at 180 Mbit/s sends it in 23 ms.
	maxBatchBytes = 512 << 10
	// A new or idle connection starts with initialBatchBytes, which take it three round trips. The
	// limit doubles whenever the connection has written batchGrowthRatio times as much.
	initialBatchBytes = 64 << 10
	batchGrowthRatio  = 32
	// maxStripeCount bounds the connections of a link. With default Linux buffers one connection
	// carries about 180 Mbit/s at a 100 ms round trip, and a node must send 800 Mbit/s.
	maxStripeCount = 8
	// congestionDelay is the queueing delay above which a link uses more connections.
	congestionDelay = 50 * time.Millisecond
	// stripeIdleTimeout is the idle time after which an additional connection is used only under
	// congestion: its congestion window has decayed, and a slow batch delays all later ones.
	stripeIdleTimeout = 500 * time.Millisecond
	// encryptThresholdBytes keeps encoded frames in the CPU cache until they are encrypted.
	encryptThresholdBytes = 32 << 10
)

// dispatchQueue starts what queue needs next: a writer, a dial or a timer. It is called, with the
// mutex held, after every change to the queue or its link.
func (t *Transport) dispatchQueue(queue *sendQueue) {
	if !t.isRunning {
		return
	}
	if !queue.isConnected() {
		t.connectQueue(queue)
		return
	}
	if queue.countSendableMessages() == 0 {
		return
	}
	congestionTime := queue.messages[0].enqueueTime.Add(congestionDelay)
	if connection := queue.link.selectConnection(congestionTime); connection != nil {
		if connection.writerState == writerIdle {
			connection.writerState = writerStarting
			t.goroutines.Go(func() { t.writeQueue(queue, connection) })
		}
	} else if queue.lane != machine.LaneControl && !t.postponeDispatch(queue, congestionTime) {
		t.startDials(queue, queue.link, maxStripeCount-len(queue.link.connections))
	}
}

// selectConnection returns the connection for the next batch, or nil if none is available. It
// rotates over those in use, so that no single socket accumulates a backlog.
func (l *link) selectConnection(congestionTime time.Time) *connection {
	var selected *connection
	for index, candidate := range l.connections {
		if candidate.writerState == writerStarting {
			return candidate
		}
		isEligible := index == 0 || time.Since(candidate.lastWriteTime) < stripeIdleTimeout || time.Until(congestionTime) <= 0
		if isEligible && candidate.writerState == writerIdle && (selected == nil || candidate.lastWriteTime.Before(selected.lastWriteTime)) {
			selected = candidate
		}
	}
	return selected
}

// postponeDispatch reports whether retryTime is in the future, and if so dispatches queue by then.
func (t *Transport) postponeDispatch(queue *sendQueue, retryTime time.Time) bool {
	delay := time.Until(retryTime)
	if delay <= 0 {
		return false
	}
	if queue.retryTimer == nil {
		queue.retryTime = retryTime
		queue.retryTimer = time.AfterFunc(delay, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			queue.retryTimer = nil
			t.dispatchQueue(queue)
		})
	} else if retryTime.Before(queue.retryTime) && queue.retryTimer.Stop() {
		queue.retryTime = retryTime
		queue.retryTimer.Reset(delay)
	}
	return true
}

// writeQueue writes batches to connection until the queue is empty or the link is retired.
func (t *Transport) writeQueue(queue *sendQueue, connection *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	link := connection.link
	if time.Since(connection.lastWriteTime) >= stripeIdleTimeout {
		connection.bytesSinceIdle = 0
	}
	for !link.isRetired && queue.countSendableMessages() > 0 {
		batchLimit := connection.getBatchLimit()
		batch, firstSequence := queue.takeBatch(batchLimit), link.nextSendSequence
		link.nextSendSequence += uint32(len(batch))
		connection.writerState = writerBusy
		t.dispatchQueue(queue)
		t.mutex.Unlock()
		err := errors.Join(connection.socket.limitUnsentBytes(batchLimit), t.writeBatch(connection, batch, firstSequence))
		clear(batch)
		t.mutex.Lock()
		if err != nil {
			// The connection stays busy. Its reader retires the link, after it has delivered what
			// the peer sent before the failure.
			time.AfterFunc(drainTimeout, func() { connection.socket.Close() })
			return
		}
	}
	connection.writerState, connection.lastWriteTime = writerIdle, time.Now()
}

// getBatchLimit bounds the next batch, and the unsent bytes in the socket before it. The limit follows
// TCP slow start, because what a connection has taken delays the later batches of all others.
func (c *connection) getBatchLimit() int {
	limit := initialBatchBytes
	for limit < maxBatchBytes && c.bytesSinceIdle >= batchGrowthRatio*limit {
		limit *= 2
	}
	return limit
}

// writeBatch encodes and encrypts batch, and writes it with one system call.
func (t *Transport) writeBatch(connection *connection, batch []queuedMessage, firstSequence uint32) error {
	pool := getBufferPool(connection.lane)
	plaintext, ciphertext := pool.getBuffer(), pool.getBuffer()
	defer pool.putBuffer(plaintext)
	defer pool.putBuffer(ciphertext)
	connection.socket.beginBatch(*ciphertext)
	frames := (*plaintext)[:0]
	for index, message := range batch {
		var err error
		if frames, err = appendFrame(frames, firstSequence+uint32(index), message.envelope); err != nil {
			t.metrics.droppedMessages.Inc()
			t.logWarning("dropped a message that cannot be encoded", "peer", connection.peer.id, "error", err)
		}
		if len(frames) >= encryptThresholdBytes || index == len(batch)-1 {
			if _, err := connection.tls.Write(frames); err != nil {
				return err
			}
			frames = frames[:0]
		}
	}
	byteCount, err := connection.socket.flushBatch()
	connection.bytesSinceIdle += byteCount
	t.metrics.sentMessages.Add(float64(len(batch)))
	if connection.peer.isInOtherSite.Load() {
		t.metrics.interSiteSentBytes.Add(float64(byteCount))
	}
	return err
}
