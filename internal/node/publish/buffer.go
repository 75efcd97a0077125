package publish

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// maxBufferBytes is shared by the chunks that exceed their session's allowance.
	maxBufferBytes = 64 << 20
	// A session's allowance is minBufferAllowance plus allowanceSeconds of its bitrate. Once the session is
	// established it is at least establishedBufferAllowance, which holds a keyframe of 10 Mbps.
	minBufferAllowance         = 64 << 10
	allowanceSeconds           = 2
	establishedBufferAllowance = 512 << 10
	// While others wait, a sender has fillGraceTicks to fill its buffer. Unless its rank is
	// preemptionFactor times the first waiter's, it also has the time of a transfer at 1 Mbit/s.
	fillGraceTicks      = 5
	preemptionFactor    = 2
	minFillBytesPerTick = 12_500
)

// Buffer is the permission to allocate memory for one chunk. A nil Buffer is valid: the chunk is
// within its session's allowance.
type Buffer struct {
	connection *Connection
	byteCount  int
	// rank is the size in multiples of the allowance, so it is high for a sender with few acked bytes.
	rank       float64
	reservedAt tick
	release    func()
}

// ReserveBuffer blocks until the caller may allocate byteCount bytes for input, or the connection
// closes. The caller calls MarkFilled once it has read them, and Release once Write has returned.
func (c *Connection) ReserveBuffer(byteCount int) (*Buffer, error) {
	return c.ReserveFurtherBuffer(byteCount, 0)
}

// ReserveFurtherBuffer is ReserveBuffer for a caller that has other buffers of heldBytes, which
// count against the allowance. Calls may be concurrent.
func (c *Connection) ReserveFurtherBuffer(byteCount, heldBytes int) (buffer *Buffer, err error) {
	totalBytes := byteCount + heldBytes
	if totalBytes <= minBufferAllowance {
		return buffer, nil
	}
	s := c.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bytesPerSecond := int(c.status.State.BytesPerSecond)
	allowance := minBufferAllowance + allowanceSeconds*bytesPerSecond
	if totalBytes <= allowance || bytesPerSecond > 0 && totalBytes <= establishedBufferAllowance {
		return buffer, nil
	}
	buffer = &Buffer{connection: c, byteCount: byteCount, rank: float64(totalBytes) / float64(allowance)}
	s.mutex.Unlock()
	buffer.release, err = s.bufferBudget.AcquireUnits(c.ctx, byteCount, buffer.rank)
	s.mutex.Lock()
	if err != nil {
		return nil, err
	}
	buffer.reservedAt, s.unfilledBuffers[buffer] = s.now, struct{}{}
	return buffer, nil
}

// MarkFilled records that the buffer no longer waits for its sender.
func (b *Buffer) MarkFilled() {
	if b != nil {
		s := b.connection.service
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.unfilledBuffers, b)
	}
}

// Release returns the buffer's bytes to the node's budget.
func (b *Buffer) Release() {
	if b != nil {
		b.MarkFilled()
		b.release()
	}
}

// preemptSlowSenders runs at each tick, and requires the mutex.
func (s *Service) preemptSlowSenders() {
	for b := range s.unfilledBuffers {
		waiterRank, hasWaiter := s.bufferBudget.GetFirstWaiterRank()
		if !hasWaiter {
			return
		}
		timeout := tick(fillGraceTicks)
		if b.rank < preemptionFactor*waiterRank {
			timeout += tick(b.byteCount / minFillBytesPerTick)
		}
		if elapsed := s.now - b.reservedAt; elapsed > timeout {
			err := protocol.Errorf(protocol.CodeOverloaded, "a chunk of %d bytes is incomplete after %v, and other streams wait for the node's %d bytes of frame buffers; send smaller chunks",
				b.byteCount, time.Duration(elapsed)*tickInterval, maxBufferBytes)
			delete(s.unfilledBuffers, b)
			b.release()
			s.workers.Go(func() { b.connection.Close(err) })
		}
	}
}
