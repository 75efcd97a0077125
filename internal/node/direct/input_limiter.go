package direct

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/node/publish"
)

// interleavedBytes may exceed a reservation, so that audio inside a video frame does not wait again.
const interleavedBytes = 64 << 10

// largeInputList holds the inputs that exceed their session's allowance, oldest first. It bounds
// their memory, because a frame is still read after its buffer was preempted.
type largeInputList struct {
	mutex     sync.Mutex
	inputs    []*largeInput
	byteCount int
}

type largeInput struct {
	byteCount  int
	disconnect func(error)
}

// addInput disconnects the oldest senders until the list is within media.MaxLargeInputBytes.
func (l *largeInputList) addInput(added *largeInput) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inputs, l.byteCount = append(l.inputs, added), l.byteCount+added.byteCount
	for l.byteCount > media.MaxLargeInputBytes {
		l.inputs[0].disconnect(media.ErrInputLimit)
		l.deleteIndex(0)
	}
}

func (l *largeInputList) removeInput(removed *largeInput) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.Index(l.inputs, removed); index >= 0 {
		l.deleteIndex(index)
	}
}

// deleteIndex requires the mutex.
func (l *largeInputList) deleteIndex(index int) {
	l.byteCount -= l.inputs[index].byteCount
	l.inputs = slices.Delete(l.inputs, index, index+1)
}

// inputLimiter implements media.InputLimiter with the node's frame buffers.
type inputLimiter struct {
	// currentConnection changes when the session regains its lease.
	currentConnection atomic.Pointer[publish.Connection]
	buffer            *publish.Buffer
	reservedBytes     int
	largeInputs       *largeInputList
	// largeInput is nil while reservedBytes is within the session's allowance.
	largeInput *largeInput
	// queuedInput is nil while the queue has at most interleavedBytes.
	queuedInput *largeInput
	disconnect  func(error)
}

func (l *inputLimiter) ReserveInput(byteCount int) {
	if byteCount <= l.reservedBytes+interleavedBytes {
		return
	}
	l.ReleaseInput() // Waiting with a reservation could deadlock.
	// The encoder cannot resend, so the frame is read even if the connection has closed.
	buffer, err := l.currentConnection.Load().ReserveBuffer(byteCount)
	l.buffer, l.reservedBytes = buffer, byteCount
	if buffer != nil || err != nil {
		l.largeInput = &largeInput{byteCount, l.disconnect}
		l.largeInputs.addInput(l.largeInput)
	}
}

func (l *inputLimiter) MarkInputComplete() { l.buffer.MarkFilled() }

func (l *inputLimiter) ReleaseInput() {
	l.buffer.Release()
	if l.largeInput != nil {
		l.largeInputs.removeInput(l.largeInput)
	}
	l.buffer, l.largeInput, l.reservedBytes = nil, nil, 0
}

func (l *inputLimiter) SetQueuedBytes(byteCount int) {
	if l.queuedInput != nil {
		l.largeInputs.removeInput(l.queuedInput)
	}
	l.queuedInput = nil
	if byteCount > interleavedBytes {
		l.queuedInput = &largeInput{byteCount, l.disconnect}
		l.largeInputs.addInput(l.queuedInput)
	}
}
