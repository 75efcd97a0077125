package packetnet

import (
	"cmp"
	"container/heap"
	"os"
	"sync"
	"time"
)

type delivery struct {
	frame       frame
	output      *os.File
	arrivalTime time.Time
	sequence    int
}

// delayLine holds the packets in flight from one queue of a device.
type delayLine struct {
	// wake signals a new earliest packet.
	wake chan struct{}

	mutex        sync.Mutex
	deliveries   deliveryHeap
	lastSequence int
}

func (l *delayLine) addPacket(added delivery) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence++
	added.sequence = l.lastSequence
	heap.Push(&l.deliveries, &added)
	if l.deliveries[0] == &added {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

// takeDuePacket returns the time until the earliest packet is due, and the packet if that is not positive.
func (l *delayLine) takeDuePacket() (due *delivery, wait time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.deliveries) == 0 {
		return nil, time.Hour
	}
	wait = time.Until(l.deliveries[0].arrivalTime)
	if wait > 0 {
		return nil, wait
	}
	return heap.Pop(&l.deliveries).(*delivery), wait
}

// deliveryHeap implements heap.Interface.
type deliveryHeap []*delivery

func (h deliveryHeap) Len() int      { return len(h) }
func (h deliveryHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h *deliveryHeap) Push(x any)   { *h = append(*h, x.(*delivery)) }

func (h deliveryHeap) Less(a, b int) bool {
	return cmp.Or(h[a].arrivalTime.Compare(h[b].arrivalTime), h[a].sequence-h[b].sequence) < 0
}

func (h *deliveryHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}
