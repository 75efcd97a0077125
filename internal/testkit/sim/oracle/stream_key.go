package oracle

// keyHistory is what clients know about the key of a stream.
type keyHistory struct {
	// confirmedGeneration is the highest that a reset has returned.
	confirmedGeneration uint64
	// revocationCount counts the requests that may each have raised the generation by 1.
	revocationCount uint64
}

// ObserveKeyReset must be called before a request to reset the key. The caller calls confirm if the
// request succeeds.
func (s *Stream) ObserveKeyReset() (confirm func(generation uint64)) {
	s.isEndRequested = true
	s.keys.revocationCount++
	return func(generation uint64) { s.keys.confirmedGeneration = max(s.keys.confirmedGeneration, generation) }
}

// GetKeyGeneration returns the highest generation that a reset has returned, or 0.
func (s *Stream) GetKeyGeneration() uint64 { return s.keys.confirmedGeneration }
