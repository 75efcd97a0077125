package link

import (
	"bytes"
	"cmp"
	"net"
	"os"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	// maxQueueBytes per one-way delay equals Linux's largest default send window, 4 MiB, per round trip.
	maxQueueBytes = 2 << 20
	// A capped link holds the bytes in flight plus bufferTime of its bandwidth, for the socket and
	// modem buffers, and at least minQueueBytes. A full queue blocks the sender.
	bufferTime    = 250 * time.Millisecond
	minQueueBytes = 64 << 10
	// A capped link delivers packetTime of its bandwidth at a time, and at least one TCP segment.
	packetTime     = 10 * time.Millisecond
	minPacketBytes = 1448
)

// shaper serializes the packets of all connections in one direction of a link.
type shaper struct {
	mutex    sync.Mutex
	idleTime time.Duration
}

// reserve returns the end of a transmission that starts at readyTime or after the previous one.
func (s *shaper) reserve(readyTime, duration time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleTime = max(s.idleTime, readyTime) + duration
	return s.idleTime
}

// packet holds either bytes or the error that ends the connection.
type packet struct {
	data []byte
	err  error
	// readyTime is the earliest start of transmission: the push, or the end of a block.
	readyTime time.Duration
	// arrivalTime is valid if isScheduled, which only the first packet of a queue can be.
	arrivalTime time.Duration
	isScheduled bool
}

// endpoint is the state of the one goroutine that pushes to a queue, or the one that pops.
type endpoint struct {
	err      error
	deadline time.Duration
	wakeup   chan struct{}
	timer    *time.Timer
}

func newEndpoint() endpoint {
	return endpoint{deadline: workload.Forever, wakeup: make(chan struct{}, 1), timer: time.NewTimer(workload.Forever)}
}

func (e *endpoint) wake() {
	select {
	case e.wakeup <- struct{}{}:
	default:
	}
}

// queue is one direction of a connection.
type queue struct {
	config                     *Config
	shaper                     *shaper
	delay                      time.Duration
	blocks                     workload.Intervals
	capacityBytes, packetBytes int

	mutex              sync.Mutex
	packets            []packet
	queuedBytes        int
	producer, consumer endpoint
}

func newQueue(config *Config, shaper *shaper, delay time.Duration, blocks workload.Intervals) *queue {
	q := &queue{
		config: config, shaper: shaper, delay: delay, blocks: blocks,
		capacityBytes: maxQueueBytes, packetBytes: maxReceiveBytes, producer: newEndpoint(), consumer: newEndpoint(),
	}
	if bytesPerSecond := config.BitsPerSecond / 8; bytesPerSecond > 0 {
		q.capacityBytes = int(min(maxQueueBytes, max(minQueueBytes, bytesPerSecond*(delay+bufferTime).Seconds())))
		q.packetBytes = int(min(maxReceiveBytes, max(minPacketBytes, bytesPerSecond*packetTime.Seconds())))
	}
	return q
}

// push copies data into the queue, and blocks while it is full. Once the consumer has failed, it
// discards data.
func (q *queue) push(data []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for pushed := 0; pushed < len(data); {
		now := q.config.Clock.Now()
		err := q.producer.getError(now)
		switch {
		case err != nil:
			return pushed, err
		case q.consumer.err != nil:
			return len(data), nil
		case q.queuedBytes >= q.capacityBytes:
			q.wait(&q.producer, workload.Forever)
		default:
			size := min(len(data)-pushed, q.packetBytes)
			q.appendPacket(packet{data: bytes.Clone(data[pushed : pushed+size]), readyTime: now})
			pushed += size
		}
	}
	return len(data), nil
}

// finish makes pop return err after the queued bytes, and fails any later push.
func (q *queue) finish(err error) {
	q.fail(&q.producer, net.ErrClosed)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.appendPacket(packet{err: err, readyTime: q.config.Clock.Now()})
}

func (q *queue) appendPacket(p packet) {
	if len(q.packets) == 0 {
		q.consumer.wake()
	}
	q.packets = append(q.packets, p)
	q.queuedBytes += len(p.data)
}

// pop blocks until the next packet arrives.
func (q *queue) pop() ([]byte, error) {
	callTime := q.config.Clock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for {
		now := q.config.Clock.Now()
		err := q.consumer.getError(now)
		if err != nil {
			return nil, err
		}
		arrivalTime := q.scheduleFirstPacket()
		if now < arrivalTime {
			q.wait(&q.consumer, arrivalTime)
			continue
		}
		first := q.packets[0]
		q.packets[0], q.packets = packet{}, q.packets[1:]
		q.queuedBytes -= len(first.data)
		q.consumer.err = first.err
		q.producer.wake()
		// A packet that arrived before the call waited for the receiver, not for the emulation.
		if first.arrivalTime >= callTime {
			q.config.RecordLag(now - first.arrivalTime)
		}
		return first.data, first.err
	}
}

// scheduleFirstPacket returns the arrival time of the first packet, or Forever if there is none.
// Only the first packet reserves bandwidth, so connections share it packet by packet and a blocked
// or dead connection uses none.
func (q *queue) scheduleFirstPacket() time.Duration {
	if len(q.packets) == 0 {
		return workload.Forever
	}
	first := &q.packets[0]
	for !first.isScheduled {
		if first.readyTime > q.config.Clock.Now() {
			return first.readyTime
		}
		arrivalTime := q.transmit(*first) + q.delay
		if block := q.blocks.FindNext(first.readyTime); block.Start <= arrivalTime {
			first.readyTime = block.End // The packet is lost, and retransmitted then.
		} else {
			first.arrivalTime, first.isScheduled = arrivalTime, true
		}
	}
	return first.arrivalTime
}

// transmit returns the time at which the last bit of p leaves the link.
func (q *queue) transmit(p packet) time.Duration {
	if q.config.BitsPerSecond == 0 {
		return p.readyTime
	}
	return q.shaper.reserve(p.readyTime, GetTransmissionTime(len(p.data), q.config.BitsPerSecond))
}

// GetTransmissionTime returns how long byteCount bytes occupy a link. A rate of 0 is unlimited.
func GetTransmissionTime(byteCount int, bitsPerSecond float64) time.Duration {
	if bitsPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) * 8 * float64(time.Second) / bitsPerSecond)
}

func (e *endpoint) getError(now time.Duration) error {
	if e.err == nil && now >= e.deadline {
		return os.ErrDeadlineExceeded
	}
	return e.err
}

// wait releases the mutex until the given time, the endpoint's deadline or a wakeup.
func (q *queue) wait(e *endpoint, until time.Duration) {
	until = min(until, e.deadline)
	q.mutex.Unlock()
	defer q.mutex.Lock()
	if until >= workload.Forever {
		<-e.wakeup
		return
	}
	e.timer.Reset(until - q.config.Clock.Now())
	select {
	case <-e.wakeup:
	case <-e.timer.C:
	}
}

// fail makes the endpoint's current and later calls return err, unless it has failed before.
func (q *queue) fail(e *endpoint, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	e.err = cmp.Or(e.err, err)
	q.producer.wake()
	q.consumer.wake()
}

func (q *queue) setDeadline(e *endpoint, deadline time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	e.deadline = workload.Forever
	if !deadline.IsZero() {
		e.deadline = deadline.Sub(q.config.Clock.Start)
	}
	e.wake()
}
