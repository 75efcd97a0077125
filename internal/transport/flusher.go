package transport

import (
	"time"

	"github.com/covey-live/baton/internal/pacing"
)

// mediaFlusher releases the media queues of all peers together, at most once per CommitInterval.
type mediaFlusher struct {
	// queues lists the queues with held messages. A flush is scheduled while it is not empty.
	queues []*sendQueue
	timer  *time.Timer
	pacer  pacing.Pacer
}

// holdUntilMediaFlush withholds the last message of queue until the next flush.
func (t *Transport) holdUntilMediaFlush(queue *sendQueue) {
	if !t.isRunning {
		return
	}
	if len(t.media.queues) == 0 {
		t.goroutines.Add(1)
		t.media.timer = time.AfterFunc(t.media.pacer.GetDelay(time.Now()), func() {
			defer t.goroutines.Done()
			t.config.Run(t.flushMedia)
		})
	}
	if queue.heldCount == 0 {
		t.media.queues = append(t.media.queues, queue)
	}
	queue.heldCount++
}

// flushMedia runs as an event, so it never separates the copies of a chunk that one event sends
// to several replicas.
func (t *Transport) flushMedia() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.media.pacer.StartBatch(now)
	for _, queue := range t.media.queues {
		for index := queue.countSendableMessages(); index < len(queue.messages); index++ {
			queue.messages[index].enqueueTime = now // The hold is not congestion.
		}
		queue.heldCount = 0
		t.dispatchQueue(queue)
	}
	t.media.queues = t.media.queues[:0]
}

func (t *Transport) cancelMediaFlush() {
	if t.media.timer != nil && t.media.timer.Stop() {
		t.goroutines.Done()
	}
}
