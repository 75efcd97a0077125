package media

import "github.com/covey-live/baton/protocol"

// MaxLargeInputBytes is three times a node's frame buffers.
const MaxLargeInputBytes = 192 << 20

// ErrInputLimit is the cause with which an InputLimiter disconnects an encoder.
var ErrInputLimit = protocol.Errorf(protocol.CodeOverloaded, "the node holds %d bytes of large incomplete or queued RTMP messages, which is its limit, and those of this connection are the oldest", MaxLargeInputBytes)

// InputLimiter is implemented by a Sink that limits the memory of frames under assembly. Calls of
// its methods never overlap each other, but may overlap WriteChunk.
type InputLimiter interface {
	// ReserveInput blocks until the connection may hold byteCount bytes of incomplete frames.
	ReserveInput(byteCount int)
	// MarkInputComplete reports that no frame is incomplete.
	MarkInputComplete()
	// ReleaseInput ends the reservation, once the frames are written. Sink.Close does so too.
	ReleaseInput()
	// SetQueuedBytes reports the size of the complete frames that are not written yet.
	SetQueuedBytes(byteCount int)
}

// NoInputLimit is an InputLimiter that never blocks.
type NoInputLimit struct{}

// ReserveInput implements InputLimiter.
func (NoInputLimit) ReserveInput(int) {}

// MarkInputComplete implements InputLimiter.
func (NoInputLimit) MarkInputComplete() {}

// ReleaseInput implements InputLimiter.
func (NoInputLimit) ReleaseInput() {}

// SetQueuedBytes implements InputLimiter.
func (NoInputLimit) SetQueuedBytes(int) {}
