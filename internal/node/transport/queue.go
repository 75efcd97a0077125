package transport

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	// messageOverheadBytes is the size charged for a queued message, apart from its payload.
	messageOverheadBytes = 256
	// maxDisconnectedAge is how long a message waits for a connection. A dial takes at most three
	// round trips, and after 3 s every caller has retransmitted or chosen another node.
	maxDisconnectedAge = 3 * time.Second
)

// maxQueuedBytes bounds the queue of each lane to one peer. Send drops what does not fit.
var maxQueuedBytes = [env.LaneCount]int{
	env.LaneControl: 16 << 20, // 8 messages for each of 8,000 simultaneous takeovers
	env.LaneMedia:   96 << 20, // 1 s at 800 Mbit/s, which covers a dial and TCP slow start
	env.LaneRead:    64 << 20, // 1.3 s of the 67 streams that a node owns
	env.LaneBulk:    64 << 20, // 8 messages of the maximum size
}

// sendQueue holds the unsent messages of one lane to one peer.
type sendQueue struct {
	peer        *peer
	lane        env.Lane
	messages    []queuedMessage
	queuedBytes int
	// heldCount is the number of messages, at the end of the queue, that await the media flush.
	heldCount int

	// link is the latest link, which may be retired, or nil before the first.
	link      *link
	dialCount int
	backoff   dialBackoff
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
	byteCount := messageOverheadBytes
	if message, hasPayload := envelope.Message.(env.PayloadMessage); hasPayload {
		byteCount += message.CountPayloadBytes()
	}
	if q.queuedBytes+byteCount > maxQueuedBytes[q.lane] {
		return false
	}
	q.messages = append(q.messages, queuedMessage{envelope, byteCount, time.Now()})
	q.queuedBytes += byteCount
	return true
}

// takeBatch removes the sendable messages that fit in maxBytes, and at least one.
func (q *sendQueue) takeBatch(maxBytes int) []queuedMessage {
	count, byteCount := 1, q.messages[0].byteCount
	for count < q.countSendableMessages() && byteCount+q.messages[count].byteCount <= maxBytes {
		byteCount += q.messages[count].byteCount
		count++
	}
	return q.takeMessages(count)
}

// takeMessages removes the first count messages. The result shares the queue's array, so the
// caller clears it to release the payloads.
func (q *sendQueue) takeMessages(count int) []queuedMessage {
	taken := q.messages[:count]
	q.messages = q.messages[count:]
	if len(q.messages) == 0 {
		q.messages = nil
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
