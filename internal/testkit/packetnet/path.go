package packetnet

import (
	"math/rand/v2"
	"sync"
	"time"
)

// maxCoalescingDelay is how long a packet may wait for the next ones of its frame, as it would for
// the interrupt of a network card.
const maxCoalescingDelay = 500 * time.Microsecond

// Bottleneck is a link with a drop-tail queue. Any number of paths may share it.
type Bottleneck struct {
	BitsPerSecond float64
	MaxQueueDelay time.Duration

	mutex    sync.Mutex
	idleTime time.Time
}

// SetRate changes BitsPerSecond while the link is in use.
func (b *Bottleneck) SetRate(bitsPerSecond float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.BitsPerSecond = bitsPerSecond
}

// Jitter adds a random delay of up to MaxDelay to each packet.
type Jitter struct {
	MaxDelay time.Duration
	// Reorders lets packets overtake each other, which a cellular link does not.
	Reorders bool

	mutex    sync.Mutex
	lastTime time.Time
}

func (j *Jitter) delayPacket(at time.Time) time.Time {
	if j == nil {
		return at
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	at = at.Add(rand.N(j.MaxDelay))
	if j.Reorders || at.After(j.lastTime) {
		j.lastTime = at
	}
	return j.lastTime
}

// enqueuePacket returns when the packet has left the link, unless the queue is full.
func (b *Bottleneck) enqueuePacket(byteCount int, now time.Time) (departureTime time.Time, isAccepted bool) {
	if b == nil {
		return now, true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queueDelay := max(0, b.idleTime.Sub(now))
	if queueDelay > b.MaxQueueDelay {
		return time.Time{}, false
	}
	b.idleTime = now.Add(queueDelay + time.Duration(float64(8*byteCount)/b.BitsPerSecond*float64(time.Second)))
	return b.idleTime, true
}

// transmitFrame applies the path to each packet of sent. It passes copies of the remaining packets
// to deliver, consecutive ones as one frame.
func (p Path) transmitFrame(sent frame, now time.Time, deliver func(part frame, arrivalTime time.Time)) {
	var firstDeparture, lastDeparture time.Time
	startIndex, packetCount := 0, sent.countPackets()
	deliverPart := func(endIndex int) {
		if endIndex > startIndex {
			deliver(sent.copyPackets(startIndex, endIndex), p.Jitter.delayPacket(lastDeparture.Add(p.Delay)))
		}
		startIndex = endIndex
	}
	for index := range packetCount {
		departure, isAccepted := p.Bottleneck.enqueuePacket(sent.getPacketSize(index), now)
		if !isAccepted || rand.Float64() < p.LossRate {
			deliverPart(index)
			startIndex++
			continue
		}
		if index == startIndex || departure.Sub(firstDeparture) > maxCoalescingDelay {
			deliverPart(index)
			firstDeparture = departure
		}
		lastDeparture = departure
	}
	deliverPart(packetCount)
}
