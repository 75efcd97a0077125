package connlimit

import (
	"container/list"
	"io"
	"sync"
)

const (
	// maxIdleInputBytes bounds the memory of requests that are not yet authorized. net/http holds
	// up to 20 bytes for each byte of short header lines, and has no limit on their number.
	maxIdleInputBytes = 16 << 20
	// maxChargedBytes is the most that a parser retains of one request. Later input is discarded.
	maxChargedBytes = 20 << 10
)

// idleInputList counts the bytes that idle connections have sent. Its zero value is empty.
type idleInputList struct {
	mutex sync.Mutex
	// inputs holds *idleInput values, in the order of their first bytes.
	inputs    list.List
	byteCount int
}

// idleInput is the entry of one connection. The list's mutex guards it.
type idleInput struct {
	conn      io.Closer
	element   *list.Element
	byteCount int
}

// addBytes returns the connections that the caller must close, which have the oldest input.
func (l *idleInputList) addBytes(input *idleInput, byteCount int) (evicted []io.Closer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if input.element == nil {
		input.element = l.inputs.PushBack(input)
	}
	byteCount = min(byteCount, maxChargedBytes-input.byteCount)
	input.byteCount, l.byteCount = input.byteCount+byteCount, l.byteCount+byteCount
	for l.byteCount > maxIdleInputBytes {
		oldest := l.inputs.Front().Value.(*idleInput)
		l.unlinkInput(oldest)
		evicted = append(evicted, oldest.conn)
	}
	return evicted
}

func (l *idleInputList) removeInput(input *idleInput) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unlinkInput(input)
}

// unlinkInput requires the mutex.
func (l *idleInputList) unlinkInput(input *idleInput) {
	if input.element != nil {
		l.inputs.Remove(input.element)
		l.byteCount -= input.byteCount
		input.element, input.byteCount = nil, 0
	}
}

// chargeInput counts byteCount received bytes, if the connection is idle.
func (c *connection) chargeInput(byteCount int) {
	var evicted []io.Closer
	c.mutex.Lock()
	if c.state == stateIdle && byteCount > 0 {
		evicted = c.limiter.idleInputs.addBytes(&c.input, byteCount)
	}
	c.mutex.Unlock()
	for _, conn := range evicted {
		c.limiter.drops.WithLabelValues(reasonIdleLimit).Inc()
		conn.Close()
	}
}
