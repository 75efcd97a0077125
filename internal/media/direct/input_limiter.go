package direct

import (
	"sync/atomic"

	"github.com/covey-live/baton/internal/node/publish"
)

// interleavedBytes may exceed a reservation, so that audio inside a video frame does not wait again.
const interleavedBytes = 64 << 10

// inputLimiter implements media.InputLimiter with the node's frame buffers.
type inputLimiter struct {
	// currentConnection changes when the session regains its lease.
	currentConnection atomic.Pointer[publish.Connection]
	buffer            *publish.Buffer
	reservedBytes     int
}

func (l *inputLimiter) ReserveInput(byteCount int) {
	if byteCount <= l.reservedBytes+interleavedBytes {
		return
	}
	l.ReleaseInput() // Waiting with a reservation could deadlock.
	// The encoder cannot resend, so the frame is read even if the connection has closed.
	l.buffer, _ = l.currentConnection.Load().ReserveBuffer(byteCount)
	l.reservedBytes = byteCount
}

func (l *inputLimiter) MarkInputComplete() { l.buffer.MarkFilled() }

func (l *inputLimiter) ReleaseInput() {
	l.buffer.Release()
	l.buffer, l.reservedBytes = nil, 0
}
