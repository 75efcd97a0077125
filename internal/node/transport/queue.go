package transport

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

// maxDisconnectedAge is how long a message waits for a connection. A dial takes at most three
// round trips, and after 3 s every caller has retransmitted or chosen another node.
const maxDisconnectedAge = 3 * time.Second

// sendQueue holds the unsent messages of one lane to one peer.
type sendQueue struct {
	peer        *peer
	lane        env.Lane
	messages    []queuedMessage
	queuedBytes int
	// heldCount is the number of messages, at the end of the queue, that await the media flush.
	heldCount int
	// lastBatchCount sizes the array of messages, which an empty queue does not keep.
	lastBatchCount int

	// link is the latest link, which may be retired, or nil before the first.
	link *link
	dialer
	// retryTimer dispatches the queue again when only the passage of time can unblock it.
	retryTimer *time.Timer
	retryTime  time.Time
}

type queuedMessage struct {
	envelope    env.Envelope
	byteCount   int
	enqueueTime time.Time
}

func (p *peer) getQueue(lane env.Lane) *sendQueue {
	if p.queues[lane] == nil {
		p.queues[lane] = &sendQueue{peer: p, lane: lane}
	}
	return p.queues[lane]
}

func (q *sendQueue) isConnected() bool { return q.link != nil && !q.link.isRetired }

func (q *sendQueue) countSendableMessages() int { return len(q.messages) - q.heldCount }

// addMessage reports whether the queue had room for envelope.
func (q *sendQueue) addMessage(envelope env.Envelope) bool {
	byteCount := env.CountQueuedBytes(envelope.Message)
	if q.queuedBytes+byteCount > q.lane.GetMaxQueuedBytes() {
		return false
	}
	if q.messages == nil {
		q.messages = make([]queuedMessage, 0, q.lastBatchCount+q.lastBatchCount/2+1)
	}
	q.messages = append(q.messages, queuedMessage{envelope, byteCount, time.Now()})
	q.queuedBytes += byteCount
	return true
}

func (q *sendQueue) countSendableBytes() int {
	byteCount := q.queuedBytes
	for _, held := range q.messages[q.countSendableMessages():] {
		byteCount -= held.byteCount
	}
	return byteCount
}

// takeBatch removes sendable messages until they reach targetBytes.
func (q *sendQueue) takeBatch(targetBytes int) []queuedMessage {
	count := 0
	for ; count < q.countSendableMessages() && targetBytes > 0; count++ {
		targetBytes -= q.messages[count].byteCount
	}
	return q.takeMessages(count)
}

// takeMessages removes the first count messages. The result shares the queue's array, so the
// caller clears it to release the payloads.
func (q *sendQueue) takeMessages(count int) []queuedMessage {
	if count == 0 {
		return nil
	}
	taken := q.messages[:count]
	q.messages = q.messages[count:]
	if len(q.messages) == 0 {
		q.messages, q.lastBatchCount = nil, count
	}
	for index := range taken {
		q.queuedBytes -= taken[index].byteCount
	}
	return taken
}

// dropExpiredMessages drops nothing during a first dial, which may be slow only because of load.
func (t *Transport) dropExpiredMessages(queue *sendQueue) {
	if queue.isConnected() || queue.backoff.failureTime.IsZero() && queue.dialCount > 0 {
		return
	}
	count := 0
	for count < queue.countSendableMessages() && time.Since(queue.messages[count].enqueueTime) >= maxDisconnectedAge {
		count++
	}
	clear(queue.takeMessages(count))
	t.metrics.droppedMessages.Add(float64(count))
}
