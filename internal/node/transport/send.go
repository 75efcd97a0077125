package transport

import (
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/env"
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
	// maxInlineBytes is about 0.5 ms of work, which the goroutine of an event does itself in place
	// of waking another thread. Each write is charged writeOverheadBytes for its system call.
	maxInlineBytes     = 512 << 10
	writeOverheadBytes = 16 << 10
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
	congestionTime := queue.getCongestionTime()
	if connection := queue.link.selectConnection(congestionTime); connection != nil {
		if connection.writerState == writerIdle {
			connection.writerState = writerStarting
			t.goroutines.Go(func() { t.writeQueue(queue, connection) })
		}
	} else if queue.lane != env.LaneControl && !t.postponeDispatch(queue, congestionTime) {
		t.startDials(queue, queue.link, maxStripeCount-len(queue.link.connections))
	}
}

// dispatchInEvent is dispatchQueue, except that the event's own goroutine writes a small batch.
func (t *Transport) dispatchInEvent(queue *sendQueue) {
	cost := queue.queuedBytes + writeOverheadBytes
	if t.isRunning && queue.isConnected() && queue.countSendableMessages() > 0 && t.inlineBytes+cost <= maxInlineBytes {
		if connection := queue.link.selectConnection(queue.getCongestionTime()); connection != nil && connection.writerState == writerIdle {
			connection.writerState = writerStarting
			t.inlineBytes += cost
			t.goroutines.Add(1)
			t.config.Defer(func() { t.writeInline(queue, connection, cost) })
			return
		}
	}
	t.dispatchQueue(queue)
}

func (q *sendQueue) getCongestionTime() time.Time {
	return q.messages[0].enqueueTime.Add(congestionDelay)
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

// writeInline writes one batch without blocking, and leaves all further work to a goroutine.
func (t *Transport) writeInline(queue *sendQueue, connection *connection, cost int) {
	defer t.goroutines.Done()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inlineBytes -= cost
	if connection.releaseIfDone(queue) || !t.writeNextBatch(queue, connection, connection.socket.tryFlushBatch) {
		return
	}
	if connection.socket.batchBuffer != nil || !connection.releaseIfDone(queue) {
		t.goroutines.Go(func() {
			if connection.checkWrite(connection.socket.flushBatch()) {
				t.writeQueue(queue, connection)
			}
		})
	}
}

// writeQueue writes batches to connection until the queue is empty or the link is retired.
func (t *Transport) writeQueue(queue *sendQueue, connection *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for isHealthy := true; isHealthy && !connection.releaseIfDone(queue); {
		isHealthy = t.writeNextBatch(queue, connection, connection.socket.flushBatch)
	}
}

// releaseIfDone makes the connection idle if it has nothing to write.
func (c *connection) releaseIfDone(queue *sendQueue) (isDone bool) {
	if isDone = c.link.isRetired || queue.countSendableMessages() == 0; isDone {
		c.writerState = writerIdle
	}
	return isDone
}

// writeNextBatch reports whether the write succeeded. It releases the mutex meanwhile.
func (t *Transport) writeNextBatch(queue *sendQueue, connection *connection, flushBatch func() error) bool {
	if time.Since(connection.lastWriteTime) >= stripeIdleTimeout {
		connection.bytesSinceIdle = 0
	}
	link, batchLimit := connection.link, connection.getBatchLimit()
	batch, firstSequence := queue.takeBatch(batchLimit), link.nextSendSequence
	link.nextSendSequence += uint32(len(batch))
	connection.writerState = writerBusy
	t.dispatchQueue(queue)
	t.mutex.Unlock()
	err := errors.Join(connection.socket.limitUnsentBytes(batchLimit), t.encryptBatch(connection, batch, firstSequence), flushBatch())
	clear(batch)
	t.mutex.Lock()
	connection.lastWriteTime = time.Now()
	return connection.checkWrite(err)
}

// checkWrite reports whether err is nil. If not, the connection stays busy. Its reader retires the
// link, after it has delivered what the peer sent before the failure.
func (c *connection) checkWrite(err error) bool {
	if err != nil {
		time.AfterFunc(drainTimeout, func() { c.socket.Close() })
	}
	return err == nil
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

// encryptBatch encodes and encrypts batch into the socket's buffer.
func (t *Transport) encryptBatch(connection *connection, batch []queuedMessage, firstSequence uint32) error {
	pool := getBufferPool(connection.lane)
	plaintext := pool.getBuffer()
	defer pool.putBuffer(plaintext)
	connection.socket.beginBatch(pool)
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
	byteCount := connection.socket.countBatchBytes()
	connection.bytesSinceIdle += byteCount
	t.metrics.sentMessages.Add(float64(len(batch)))
	if connection.peer.isInOtherSite.Load() {
		t.metrics.interSiteSentBytes.Add(float64(byteCount))
	}
	return nil
}
