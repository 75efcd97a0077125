package transport

import (
	"time"

	"github.com/covey-live/baton/internal/node/pacing"
)

// flusher releases one lane's queues to all peers together, as often as its pacer allows.
type flusher struct {
	// queues lists the queues with held messages. A flush is scheduled while it is not empty.
	queues []*sendQueue
	timer  *time.Timer
	pacer  pacing.Pacer
	// isCollecting is set during CollectMedia, which replaces the timer.
	isCollecting bool
	// isBatchOpen is set from tryImmediateFlush until the end of its event.
	isBatchOpen bool
}

// tryImmediateFlush reports whether a message may be sent now. If so, it starts a batch that takes all messages of
// the current event, such as the acks of one sync. The others would wait for a timer, and need a second packet.
func (t *Transport) tryImmediateFlush(f *flusher) bool {
	if f.isBatchOpen {
		return true
	}
	now := time.Now()
	if len(f.queues) > 0 || f.pacer.GetDelay(now) > 0 {
		return false
	}
	f.pacer.StartBatch(now)
	f.isBatchOpen = true
	t.config.Defer(func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		f.isBatchOpen = false
	})
	return true
}

// holdUntilFlush withholds the last message of queue until the next flush.
func (t *Transport) holdUntilFlush(f *flusher, queue *sendQueue) {
	if !t.isRunning {
		return
	}
	if len(f.queues) == 0 && !f.isCollecting {
		t.goroutines.Add(1)
		f.timer = time.AfterFunc(f.pacer.GetDelay(time.Now()), func() {
			defer t.goroutines.Done()
			t.config.Run(func() { t.flushQueues(f, maxInlineBytes) })
		})
	}
	if queue.heldCount == 0 {
		f.queues = append(f.queues, queue)
	}
	queue.heldCount++
}

// expediteMedia advances the pending flush of env.LaneMedia by the commit interval. What a host that is
// short of CPU adds to that interval remains, because a storm needs those larger batches.
func (t *Transport) expediteMedia() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	f := &t.media
	isStopped := f.timer != nil && f.timer.Stop()
	if isStopped {
		f.timer.Reset(f.pacer.GetDelay(time.Now()) - f.pacer.MinInterval)
	}
}

// GetMediaInterval implements flow.Options.GetBatchInterval.
func (t *Transport) GetMediaInterval() time.Duration { return t.media.pacer.GetInterval(time.Now()) }

// CollectMedia calls collect and then flushes env.LaneMedia, in place of the next timed flush.
// One goroutine calls it, outside events, at most once per commit interval.
func (t *Transport) CollectMedia(collect func()) {
	t.mutex.Lock()
	t.media.isCollecting = true
	t.cancelFlush(&t.media)
	t.mutex.Unlock()
	collect()
	t.config.Run(func() { t.flushQueues(&t.media, maxTickBytes) })
}

// flushQueues runs as an event, so it never separates the copies of a chunk that one event sends
// to several replicas.
func (t *Transport) flushQueues(f *flusher, inlineBytes int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	f.pacer.StartBatch(now)
	for _, queue := range f.queues {
		for index := queue.countSendableMessages(); index < len(queue.messages); index++ {
			queue.messages[index].enqueueTime = now // The hold is not congestion.
		}
		queue.heldCount = 0
		t.dispatchInEvent(queue, inlineBytes)
	}
	f.queues, f.isCollecting = f.queues[:0], false
}

func (t *Transport) cancelFlush(f *flusher) {
	isStopped := f.timer != nil && f.timer.Stop()
	if isStopped {
		t.goroutines.Done()
	}
}
