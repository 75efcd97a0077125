package media

// InputLimiter is implemented by a Sink that limits the memory of frames under assembly. Calls of
// its methods never overlap each other, but may overlap WriteChunk.
type InputLimiter interface {
	// ReserveInput blocks until the connection may hold byteCount bytes of incomplete frames.
	ReserveInput(byteCount int)
	// MarkInputComplete reports that no frame is incomplete.
	MarkInputComplete()
	// ReleaseInput ends the reservation, once the frames are written. Sink.Close does so too.
	ReleaseInput()
}

// NoInputLimit is an InputLimiter that never blocks.
type NoInputLimit struct{}

// ReserveInput implements InputLimiter.
func (NoInputLimit) ReserveInput(int) {}

// MarkInputComplete implements InputLimiter.
func (NoInputLimit) MarkInputComplete() {}

// ReleaseInput implements InputLimiter.
func (NoInputLimit) ReleaseInput() {}
